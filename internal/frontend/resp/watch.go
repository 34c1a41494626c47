package resp

import (
	"math"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

// watchedKey is the state of a key when it was first watched.
type watchedKey struct {
	// version is 0 if the key was absent.
	version, readVersion uint64
}

// watchedKeyBytes is the memory of an entry of watchSet.keys besides its key, with the map's spare capacity.
const watchedKeyBytes = 80

// watchSet has the watched keys of a connection.
type watchSet struct {
	keys   map[string]watchedKey
	charge budget.Charge
	// isInvalid is set after a WATCH that failed, so that a pipelined EXEC does not run unguarded.
	isInvalid bool
	// isTooOld is set once the sequencer's conflict window no longer reaches back to the WATCH.
	isTooOld bool
}

func (w *watchSet) reset() {
	w.charge.Release()
	*w = watchSet{charge: w.charge}
}

// applyOperations applies the WATCH and UNWATCH commands of a script that has run.
func (w *watchSet) applyOperations(s *script) {
	for index := range s.operations {
		switch o := &s.operations[index]; o.Kind {
		case rediscommand.KindUnwatch:
			w.reset()
		case rediscommand.KindWatch:
			if w.keys == nil {
				w.keys = make(map[string]watchedKey, len(o.Keys))
			}
			for _, key := range o.Keys {
				// A script with WATCH has no writes, so it has read all its keys.
				version := s.snapshot.Entries[s.stateIndexes[string(key)]].Version
				w.addKey(key, watchedKey{version: version, readVersion: s.snapshot.ReadVersion})
			}
		}
	}
}

func (w *watchSet) addKey(key []byte, state watchedKey) {
	if _, isWatched := w.keys[string(key)]; isWatched || len(w.keys) > txn.MaxOperations || w.isInvalid {
		return
	}
	// With more than txn.MaxOperations keys, EXEC is refused for its size.
	w.keys[string(key)], w.isInvalid = state, w.charge.Add(len(key)+watchedKeyBytes) != nil
}

// addChecks makes transaction fail if a watched key has been written.
//
// A read key is cheaper for the sequencer than a condition, and is the only check that notices an
// absent key that was created and deleted again. A condition has no age limit, and needs no read
// version, of which a transaction has only one.
func (w *watchSet) addChecks(transaction *txn.Transaction) {
	oldestVersion, oldestAbsentVersion := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, state := range w.keys {
		oldestVersion = min(oldestVersion, state.readVersion)
		if state.version == 0 {
			oldestAbsentVersion = min(oldestAbsentVersion, state.readVersion)
		}
	}
	readVersion := oldestAbsentVersion
	if readVersion == math.MaxUint64 {
		readVersion = oldestVersion
	}
	transaction.ReadKeys = make([][]byte, 0, len(w.keys))
	for key, state := range w.keys {
		if state.version == 0 || !w.isTooOld && state.version <= readVersion && readVersion <= state.readVersion {
			transaction.ReadVersion, transaction.HasReadVersion = readVersion, true
			transaction.ReadKeys = append(transaction.ReadKeys, []byte(key))
		} else {
			condition := txn.Condition{Kind: txn.ConditionVersion, Key: []byte(key), Version: state.version}
			transaction.Conditions = append(transaction.Conditions, condition)
		}
	}
}
