package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// Imported tables are ingested above everything in Pebble, while batches keep writing to their range. Three rules
// make that equal to a write of their rows to the cache:
//
//   - A checkpoint first ingests the rows that have been added. So a write that came after a row's filter is in a
//     newer table than the row.
//   - The cache does not know any key in the range to be absent unless a batch deleted it. It would otherwise hide
//     the row, and ignore its delete. So it forgets what it knew, and until Close nothing in the range is cached
//     from the base or merged with tombstones.
//   - Close waits for a base that has all tables, and the cache then forgets the batches' deletes too. A table can
//     have a later row of a deleted key, whose batch an abandoned import never applies. DropRange would skip that row.

// importedTables is the rows and outcomes that an Importer has added and Pebble does not have yet.
type importedTables struct {
	// mutex orders the Importer with checkpoints.
	mutex sync.Mutex
	files runWriter
	// space is that of the open file.
	space keyspace
	// err is the first failure since the last Flush. Nothing is written while it is set.
	err error

	// The remaining fields belong to the Importer. isDirty is set while there is something to flush.
	isDirty bool
	// completeStamp is the first snapshot whose checkpoint has everything that was flushed.
	completeStamp rowcache.Stamp
}

// startTables requires a base from after the beginning of the import, which has every delete that preceded it.
func (i *Importer) startTables() {
	i.engine.rows.ForgetAbsence(i.start, i.end)
	i.engine.outcomes.ForgetAbsence(nil, rowcache.MaxKey)
	i.usesTables = true
}

func (i *Importer) addToTables(ctx context.Context, changes *store.Changes, isWritten IsWrittenFunc) error {
	t := &i.tables
	t.mutex.Lock()
	t.isDirty = true
	if t.err == nil {
		t.err = t.writeChanges(changes, isWritten)
	}
	t.mutex.Unlock()
	// The expiry index is in another order.
	expiring := slices.DeleteFunc(changes.Writes, func(write store.Write) bool { return write.ExpireTime == 0 })
	if len(expiring) == 0 {
		return nil
	}
	chunk := importedChunk{byteCount: getWriteBytes(expiring)}
	return i.writeChunk(ctx, chunk, func() { i.engine.cache.AddDeadlines(expiring) })
}

func (t *importedTables) writeChanges(changes *store.Changes, isWritten IsWrittenFunc) error {
	var packed, stored []byte
	for index := range changes.Writes {
		if write := &changes.Writes[index]; !isWritten(write.Key) {
			version, value := store.PackValue(&packed, write.Version, write.Value, write.ExpireTime)
			stored = appendStoredValue(stored[:0], version, value)
			if err := t.set(rowKeyspace, write.Key, stored); err != nil {
				return err
			}
		}
	}
	for _, record := range changes.Outcomes {
		stored = appendStoredValue(stored[:0], rowcache.OutcomeVersion, record[idBytes:])
		if err := t.set(outcomeKeyspace, record[:idBytes], stored); err != nil {
			return err
		}
	}
	return t.files.finishFullFile()
}

func (t *importedTables) set(space keyspace, key, value []byte) error {
	if space != t.space {
		if err := t.files.finishFile(); err != nil {
			return err
		}
		t.space, t.files.getFileLimit = space, nil
		if space == outcomeKeyspace {
			t.files.getFileLimit = func(start []byte) []byte { return getPartitionStart(getPartition(start[1:]) + 1) }
		}
	}
	return t.files.set(space, key, value)
}

// ingest gives Pebble the tables. After a failure it discards them.
func (t *importedTables) ingest() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.files.removeFiles()
	if t.err = cmp.Or(t.err, t.files.finishFile()); t.err == nil && len(t.files.paths) > 0 {
		e := t.files.engine
		if t.err = e.discardSavedRows(); t.err != nil {
			return
		}
		if t.err = e.db.Ingest(e.lifetime, t.files.paths); t.err == nil {
			importTableCounter.Add(float64(len(t.files.paths)))
		}
	}
}

// Flush makes sure that a checkpoint of any later write has all that was added. After an error, any part of what was
// added since the previous Flush is missing, and may be added again.
func (i *Importer) Flush() error {
	e, t := i.engine, &i.tables
	if !t.isDirty {
		return nil
	}
	t.ingest()
	t.mutex.Lock()
	err := t.err
	t.err, t.isDirty = nil, false
	t.mutex.Unlock()
	if writeErr := e.write(writeOptions{}, func(*Position) error { return nil }); writeErr != nil {
		return writeErr
	}
	t.completeStamp, _ = e.history.getStamps()
	return e.reportError(err)
}

// Close returns once what was flushed can be read from the latest snapshot on. If the import has written tables, that
// takes a checkpoint after the last Flush, and txn.SnapshotAge. After an error the engine must be closed.
func (i *Importer) Close(ctx context.Context) error {
	e := i.engine
	// The caller has given up what it did not flush, but a checkpoint may have ingested a part of it.
	_ = i.Flush()
	if err := e.pollUntil(ctx, func() bool {
		e.requestCheckpointFrom(i.tables.completeStamp)
		return e.base.Load().stamp >= i.tables.completeStamp
	}); err != nil {
		return err
	}
	if i.usesTables {
		e.rows.ForgetAbsence(i.start, i.end)
	}
	e.mergeMutex.Lock()
	defer e.mergeMutex.Unlock()
	e.importer.CompareAndSwap(i, nil)
	return nil
}
