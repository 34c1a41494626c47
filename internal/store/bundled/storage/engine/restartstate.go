package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// After PrepareRestart, Close leaves a restart state: the exports that are retained (retainedexports.go) and a dump of
// the cache with its dirty rows (cachedump.go). The next Open continues from it, without a load and without a replay.
// Whatever is wrong with it, that Open is like one after a crash. See journal/restart-state.md.
//
//   - The state has a hash of Pebble's manifests. Each pebble.Open changes those, so it is used once at most, and never
//     after a repair, after another release has run, or with other tables.
//   - Open deletes it, so it does not exist while an erasure runs. Earlier releases empty the staging directory too.

const (
	restartDirectoryName = "restart"
	restartStateName     = "state"
	restartStateFormat   = 1
	// maxRestartStateBytes limits what is read of that file.
	maxRestartStateBytes = 64 << 20
	// A cache below defaultMinDumpBytes loads from the tables within 0.2 s.
	defaultMinDumpBytes = 64 << 20
	// maxRestoredPercent of the pool allows for the last batch, which may exceed it.
	maxRestoredPercent = 110
	// minRestoredCheckpointDelay keeps the first checkpoint away from the catch-up.
	minRestoredCheckpointDelay = 5 * time.Second
)

type restartState struct {
	manifestHash uint64
	exports      []retainedExport

	// dump is nil if the cache was not saved. The remaining fields then have no meaning.
	dump *cacheDump
	// durable is the encoded position of the checkpoint, and latest is that of the dump.
	durable, latest           []byte
	epoch                     uint64
	isDirty                   bool
	batchTime, expiredThrough int64
	checkpointAge             time.Duration
	usedBytes                 int64
}

func (s *restartState) encode() []byte {
	buffer := []byte{restartStateFormat, rowcache.DumpFormat}
	appendNumbers := func(numbers ...uint64) {
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	appendNumbers(s.manifestHash, uint64(len(s.exports)))
	for _, export := range s.exports {
		appendNumbers(uint64(export.sequence), encodeFlag(export.hasOutcomes))
		buffer = txn.AppendBytes(txn.AppendBytes(buffer, export.position.encode()), export.metadata)
	}
	if s.dump != nil {
		buffer = txn.AppendBytes(txn.AppendBytes(buffer, s.durable), s.latest)
		appendNumbers(encodeFlag(s.isDirty), uint64(s.batchTime), uint64(s.expiredThrough), uint64(s.checkpointAge),
			uint64(s.usedBytes), s.epoch, s.dump.seed, encodeFlag(s.dump.isComplete))
		for _, blockCounts := range s.dump.blockCounts {
			appendNumbers(uint64(len(blockCounts)))
			appendNumbers(blockCounts...)
		}
	}
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer))
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func decodeRestartState(stored []byte) (*restartState, error) {
	length := len(stored) - 8
	if length < 0 || xxh3.Hash(stored[:length]) != binary.LittleEndian.Uint64(stored[length:]) {
		return nil, errors.New("it has a wrong checksum")
	}
	reader := txn.NewReader(stored[:length])
	if reader.ReadUint8() != restartStateFormat || reader.ReadUint8() != rowcache.DumpFormat {
		return nil, errors.New("it has the format of another release")
	}
	s := &restartState{manifestHash: reader.ReadUvarint()}
	for count := reader.ReadUvarint(); count > 0; count-- {
		export := retainedExport{sequence: pebble.SeqNum(reader.ReadUvarint()), hasOutcomes: reader.ReadUvarint() == 1}
		var err error
		if export.position, err = decodePosition(reader.ReadBytes()); err != nil {
			return nil, err
		}
		export.metadata = reader.ReadBytes()
		s.exports = append(s.exports, export)
	}
	if reader.Len() > 0 {
		s.durable, s.latest, s.isDirty = reader.ReadBytes(), reader.ReadBytes(), reader.ReadUvarint() == 1
		s.batchTime, s.expiredThrough = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
		s.checkpointAge, s.usedBytes, s.epoch = time.Duration(reader.ReadUvarint()), int64(reader.ReadUvarint()), reader.ReadUvarint()
		s.dump = &cacheDump{seed: reader.ReadUvarint(), isComplete: reader.ReadUvarint() == 1}
		for index := range s.dump.blockCounts {
			for count := reader.ReadUvarint(); count > 0 && !reader.Failed(); count-- {
				s.dump.blockCounts[index] = append(s.dump.blockCounts[index], reader.ReadUvarint())
			}
		}
	}
	if reader.Failed() || reader.Len() > 0 {
		return nil, errors.New("it is malformed")
	}
	return s, nil
}

func (e *Engine) getRestartPath(name string) string {
	return e.options.FS.PathJoin(e.getStagingDirectory(), restartDirectoryName, name)
}

// PrepareRestart makes Close leave a restart state, with a dump of the cache if that is within maxDumpBytes. It reports
// whether the dump is expected to make a checkpoint unnecessary.
func (e *Engine) PrepareRestart(maxDumpBytes int64) (replacesCheckpoint bool) {
	e.maxDumpBytes.Store(&maxDumpBytes)
	// Frequent restarts must not postpone every checkpoint.
	return e.canDumpCache(maxDumpBytes) && e.history.getCheckpointAge() < 2*e.options.CheckpointInterval
}

// canDumpCache reports whether the cache is worth a dump, and only ordinary batches follow the last checkpoint. Pebble
// then has no row that this checkpoint lacks.
func (e *Engine) canDumpCache(maxDumpBytes int64) bool {
	usedBytes, latest, durable := e.cache.GetUsedBytes(), e.GetApplied(), e.GetDurable()
	return e.updatePeakUsage() >= cmp.Or(e.options.MinDumpBytes, defaultMinDumpBytes) && usedBytes <= maxDumpBytes &&
		e.importer.Load() == nil && !latest.Bulk.hasHiddenRange() && latest.Bulk == durable.Bulk &&
		latest.RestoreTime == durable.RestoreTime && bytes.Equal(latest.Metadata, durable.Metadata)
}

// updatePeakUsage returns the highest usage of the pool that a call has seen. The current usage does not show whether
// a dump is useful: it falls when snapshots expire, also between PrepareRestart and Close.
func (e *Engine) updatePeakUsage() int64 {
	for {
		peak, usedBytes := e.peakUsedBytes.Load(), e.cache.GetUsedBytes()
		if usedBytes <= peak || e.peakUsedBytes.CompareAndSwap(peak, usedBytes) {
			return max(peak, usedBytes)
		}
	}
}

// saveRestartState follows the close of Pebble.
func (e *Engine) saveRestartState(maxDumpBytes int64) {
	state, start := &restartState{exports: e.retainedExports}, time.Now()
	if latest := e.history.getLatest(); e.canDumpCache(maxDumpBytes) {
		state.dump = &cacheDump{seed: rand.Uint64(), isComplete: !e.isLoadIncomplete}
		state.durable, state.latest, state.isDirty = e.GetDurable().encode(), latest.encode(), latest.stamp > e.durableStamp
		state.epoch, state.batchTime, state.expiredThrough = latest.Epoch, latest.batchTime, latest.expiredThrough
		state.checkpointAge, state.usedBytes = e.history.getCheckpointAge(), e.cache.GetUsedBytes()
	}
	if (state.dump == nil && len(state.exports) == 0) || e.isAbandoned.Load() || e.corruption.Load() != nil {
		return
	}
	err := e.options.FS.MkdirAll(e.getRestartPath(""), 0o700)
	if err == nil && state.dump != nil {
		if err := e.writeDump(state.dump, start.Add(cmp.Or(e.options.cleanRowTimeout, cleanRowTimeout))); err != nil {
			e.options.Logger.Warn("storage could not save its cache; the next start replays the log", "error", err)
			state.dump = nil
			e.removeRestartState()
		}
		err = e.options.FS.MkdirAll(e.getRestartPath(""), 0o700)
	}
	if err == nil {
		err = e.writeRestartState(state)
	}
	if err != nil {
		e.options.Logger.Warn("storage could not save its state; the next start replays the log", "error", err)
		e.removeRestartState()
		return
	}
	e.options.Logger.Info("storage has saved its state for the next start", "has_cache", state.dump != nil,
		"snapshot_count", len(state.exports), "duration", time.Since(start))
}

func (e *Engine) writeRestartState(state *restartState) (err error) {
	if state.manifestHash, err = e.hashManifests(); err != nil {
		return err
	}
	file, err := e.options.FS.Create(e.getRestartPath(restartStateName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(state.encode())
	return errors.Join(err, file.Close())
}

// removeRestartState leaves a failure to the next clearStagingDirectory.
func (e *Engine) removeRestartState() { _ = e.options.FS.RemoveAll(e.getRestartPath("")) }

// hashManifests returns a hash of the names and contents of Pebble's manifests.
func (e *Engine) hashManifests() (uint64, error) {
	names, err := e.options.FS.List(e.options.Dir)
	slices.Sort(names)
	hash := xxh3.New()
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) && err == nil {
			_, _ = hash.WriteString(name)
			err = copyFileTo(hash, e.options.FS, e.options.FS.PathJoin(e.options.Dir, name))
		}
	}
	return hash.Sum64(), err
}

// copyFileTo copies at most maxRestartStateBytes.
func copyFileTo(target io.Writer, fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, io.LimitReader(file, maxRestartStateBytes))
	return errors.Join(err, file.Close())
}

// readRestartState precedes pebble.Open. It returns an empty state unless the stored one is that of Pebble's files.
func (e *Engine) readRestartState() *restartState {
	var stored bytes.Buffer
	err := copyFileTo(&stored, e.options.FS, e.getRestartPath(restartStateName))
	if errors.Is(err, fs.ErrNotExist) {
		return &restartState{}
	}
	state, decodeErr := decodeRestartState(stored.Bytes())
	manifestHash, hashErr := e.hashManifests()
	if err = cmp.Or(err, decodeErr, hashErr); err == nil && state.manifestHash == manifestHash {
		return state
	}
	e.options.Logger.Warn("storage ignores the state from its last stop", "error",
		cmp.Or(err, errors.New("the tables have changed since")))
	return &restartState{}
}

// restoreCache sets the cache and the first snapshot, from state if possible and otherwise from the checkpoint at
// durable. It reports whether the rows in use are cached.
func (e *Engine) restoreCache(state *restartState, durable Position, hasCheckpoint bool) (isWarm bool) {
	getBaseStamp := func() rowcache.Stamp { return e.base.Load().stamp }
	if state.dump != nil {
		start := time.Now()
		e.cache = rowcache.New(false, getBaseStamp)
		latest, err := decodePosition(state.latest)
		if !bytes.Equal(state.durable, durable.encode()) {
			err = errors.New("it follows another checkpoint")
		} else if e.isAbove(state.usedBytes, maxRestoredPercent) {
			err = errors.New("it exceeds the memory of storage")
		} else if err == nil {
			err = e.readDump(state.dump, e.cache)
		}
		if err == nil {
			e.adoptDump(state, latest, durable)
			e.options.Logger.Info("storage has restored its cache", "bytes", e.cache.GetUsedBytes(),
				"is_complete", state.dump.isComplete, "duration", time.Since(start))
			return state.dump.isComplete
		}
		e.options.Logger.Warn("storage ignores the cache from its last stop", "error", err)
		e.cache.Close()
	}
	e.cache, e.history.snapshots = rowcache.New(!hasCheckpoint, getBaseStamp), []*snapshot{{Position: durable}}
	return !hasCheckpoint
}

// adoptDump makes the restored cache the first snapshot.
func (e *Engine) adoptDump(state *restartState, latest, durable Position) {
	// canDumpCache compares the pointers.
	latest.Bulk, latest.Epoch = durable.Bulk, state.epoch
	first := &snapshot{
		Position: latest, batchTime: state.batchTime, expiredThrough: state.expiredThrough,
		dirtiedBytes: e.cache.GetDirtiedBytes(),
	}
	if state.isDirty {
		first.stamp, e.history.dirtySince = rowcache.RestoredStamp, time.Now().Add(-state.checkpointAge)
		e.restoredAge = min(state.checkpointAge, max(e.options.CheckpointInterval*2/3-minRestoredCheckpointDelay, 0))
	}
	e.history.snapshots, e.hasRestoredCache = []*snapshot{first}, true
}
