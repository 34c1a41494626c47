package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxRunBytes limits the table and the deadlines of one run.
	MaxRunBytes = 256 << 20
	// maxRunReceivers limits the runs in progress, each of which has about 2 MiB of buffers.
	maxRunReceivers = 128
	// maxStagedRanges limits BulkState.Staged, which each checkpoint writes. Adjacent runs count as one.
	maxStagedRanges = 16 << 10
)

// RunReceiver writes one run of a bulk load to a file, and adds that to the engine.
type RunReceiver struct {
	engine *Engine
	// file is nil unless it is open.
	file      vfs.File
	path      string
	hash      xxh3.Hasher
	deadlines deadlineFile
	byteCount int
	// tableBytes is its share of Engine.receivedBytes.
	tableBytes int64
}

// NewRunReceiver keeps the engine open until the receiver is closed.
func (e *Engine) NewRunReceiver() (*RunReceiver, error) {
	if err := e.addUser(); err != nil {
		return nil, err
	}
	receiver := &RunReceiver{engine: e}
	if e.runReceiverCount.Add(1) > maxRunReceivers {
		receiver.Close()
		return nil, txn.ErrOverloaded.Withf("storage is receiving its limit of %d runs", maxRunReceivers)
	}
	return receiver, nil
}

// Close removes what the engine has not taken.
func (r *RunReceiver) Close() {
	_ = r.closeFile()
	if r.path != "" {
		_ = r.engine.fs.Remove(r.path)
	}
	r.deadlines.removeFile(r.engine.options.FS)
	r.engine.receivedBytes.Add(-r.tableBytes)
	r.engine.runReceiverCount.Add(-1)
	r.engine.users.Done()
}

func (r *RunReceiver) closeFile() error {
	file := r.file
	r.file = nil
	if file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}

// AddChunk takes the next chunk of the run, and may modify it. The last one makes the run a part of BulkState.Staged.
func (r *RunReceiver) AddChunk(ctx context.Context, chunk *clusterpb.RunChunk) error {
	keyRange := txn.Range{Start: bytes.Clone(chunk.Range.GetStart()), End: bytes.Clone(chunk.Range.GetEnd())}
	if r.byteCount += chunk.SizeVT(); r.byteCount > MaxRunBytes {
		return txn.ErrInvalidArgument.Withf("run has more than %d bytes", MaxRunBytes)
	}
	if err := r.deadlines.appendEntries(r.engine, chunk.Deadlines); err != nil {
		return classifyError(err)
	}
	if err := r.writeTable(chunk.Table); err != nil || !chunk.IsLast {
		return classifyError(err)
	}
	if actual := r.hash.Sum64(); actual != chunk.Checksum {
		return txn.ErrUnavailable.Withf("run has checksum %x, expected %x", actual, chunk.Checksum)
	}
	if err := cmp.Or(keyRange.Validate(), r.closeFile()); err != nil {
		return classifyError(err)
	}
	if err := r.checkTable(keyRange); err != nil {
		return txn.ErrMalformed.Withf("table of the run from %.64q is invalid: %v", keyRange.Start, err)
	}
	return r.ingest(ctx, chunk.LoadNumber, keyRange)
}

func (r *RunReceiver) writeTable(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if e := r.engine; r.file == nil {
		r.path = e.fs.PathJoin(e.getStagingDirectory(), fmt.Sprintf("%06d%s", e.stagedFileCount.Add(1), tableFileSuffix))
		file, err := e.fs.Create(r.path, bulkCategory)
		if err != nil {
			return err
		}
		r.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	}
	r.tableBytes += int64(len(data))
	r.engine.receivedBytes.Add(int64(len(data)))
	_, _ = r.hash.Write(data)
	_, err := r.file.Write(data)
	return err
}

// checkTable returns an error if the table could change a key outside keyRange.
func (r *RunReceiver) checkTable(keyRange txn.Range) error {
	if r.path == "" {
		return nil
	}
	file, err := r.engine.fs.Open(r.path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(r.engine.lifetime, readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer table.Close()
	if table.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeRangeKeySets |
		sstable.AttributeRangeKeyUnsets | sstable.AttributeRangeKeyDels) {
		return errors.New("it has range operations")
	}
	rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer rows.Close()
	isInRange := func(key []byte) bool {
		return len(key) > 1 && keyspace(key[0]) == rowKeyspace && keyRange.Contains(key[1:])
	}
	if first := rows.First(); first == nil || !isInRange(first.K.UserKey) {
		return cmp.Or(rows.Error(), errors.New("its first key is outside the run"))
	}
	if last := rows.Last(); last == nil || !isInRange(last.K.UserKey) {
		return cmp.Or(rows.Error(), errors.New("its last key is outside the run"))
	}
	return nil
}

// ingest waits until the table would be above every delete of its range, and hidden also after a crash.
func (r *RunReceiver) ingest(ctx context.Context, number uint64, keyRange txn.Range) (err error) {
	e := r.engine
	if !e.GetDurable().Bulk.IsStaging(number) {
		if _, err := e.Checkpoint(ctx); err != nil {
			return err
		}
	}
	if latest := e.GetApplied().Bulk; !latest.IsStaging(number) {
		return txn.ErrFenced.Withf("bulk load %d takes no runs", number)
	} else if err := r.deadlines.addToIndex(ctx, e); err != nil {
		return err
	}
	if err := e.waitForMemory(ctx); err != nil {
		return err
	}
	stamp, _ := e.history.getStamps()
	pollErr := e.pollUntil(ctx, func() bool {
		e.bulkMutex.Lock()
		defer e.bulkMutex.Unlock()
		latest := e.GetApplied().Bulk
		switch {
		case !latest.IsStaging(number) || !e.GetDurable().Bulk.IsStaging(number):
			err = txn.ErrFenced.Withf("bulk load %d takes no runs", number)
		case keyRange.IsEmpty() || !(txn.RangeSet{store.GetBulkRange(latest.Load)}).Covers(keyRange):
			err = txn.ErrInvalidArgument.Withf("run from %.64q to %.64q is not within its load", keyRange.Start, keyRange.End)
		case latest.Staged.Covers(keyRange):
		case len(latest.Staged.Add(keyRange)) > maxStagedRanges:
			err = txn.ErrOverloaded.Withf("the runs have more than %d gaps", maxStagedRanges)
		case !e.rows.ForgetAbsence(keyRange.Start, rowcache.NormalizeEnd(keyRange.End)):
			e.requestCheckpointFrom(stamp)
			return false
		default:
			err = r.addToEngine(keyRange)
		}
		return true
	})
	return cmp.Or(err, pollErr)
}

// addToEngine requires bulkMutex.
func (r *RunReceiver) addToEngine(keyRange txn.Range) error {
	e := r.engine
	if r.path != "" {
		if err := e.db.Ingest(e.lifetime, []string{r.path}); err != nil {
			return e.reportError(err)
		} else if e.isAbandoned.Load() {
			return ErrClosed
		}
		bulkTableCounter.Inc()
		e.tableBytes.Store(e.db.Metrics().Total().TablesSize)
	}
	return e.write(writeOptions{}, func(position *Position) error {
		previous := position.Bulk
		position.Bulk = &BulkState{Load: previous.Load, Staged: previous.Staged.Add(keyRange), Missing: previous.Missing}
		return nil
	})
}
