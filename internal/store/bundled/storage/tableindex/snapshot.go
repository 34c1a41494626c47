package tableindex

import (
	"reflect"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble exports neither the sequence number of a snapshot nor a way to resume compactions, so this file uses
// reflection. TestReadsEqualThoseOfPebble and TestRestoredSnapshotKeepsItsRows fail if a new version breaks that.

// Snapshot is a snapshot of the database.
type Snapshot struct {
	*pebble.Snapshot
	index    *Index
	sequence pebble.SeqNum
}

// getField returns the address of the field of *owner with the path of names.
func getField[T any](owner any, names ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range names {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

func lockDatabase(db *pebble.DB) (unlock func()) {
	mutex := getField[sync.Mutex](db, "mu", "Mutex")
	mutex.Lock()
	return mutex.Unlock
}

// NewSnapshot returns a snapshot of db, which the caller closes.
func (x *Index) NewSnapshot(db *pebble.DB) *Snapshot {
	data := db.NewSnapshot()
	x.Refresh(db)
	return &Snapshot{Snapshot: data, index: x, sequence: *getField[pebble.SeqNum](data, "seqNum")}
}

// RestoreSnapshot returns the snapshot with sequence, which was open when the previous Pebble closed. db must not have
// compacted anything, and must have no later snapshot.
func (x *Index) RestoreSnapshot(db *pebble.DB, sequence pebble.SeqNum) *Snapshot {
	restored := x.NewSnapshot(db)
	defer lockDatabase(db)()
	restored.sequence, *getField[pebble.SeqNum](restored.Snapshot, "seqNum") = sequence, sequence
	return restored
}

// EnableCompactions clears pebble.Options.DisableAutomaticCompactions. Compactions start with the next change of tables.
func EnableCompactions(db *pebble.DB) {
	defer lockDatabase(db)()
	(*getField[*pebble.Options](db, "opts")).DisableAutomaticCompactions = false
}

// GetSequence returns the argument for RestoreSnapshot.
func (s *Snapshot) GetSequence() pebble.SeqNum { return s.sequence }

// GetView requires that s is open. Compactions keep the rows of open snapshots, so the tables that the index has
// now contain all of s, and do so even after s is closed.
func (s *Snapshot) GetView() View { return View{runs: s.index.runs.Load(), sequence: s.sequence} }
