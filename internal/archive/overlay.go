package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// overlayTableBytes of keys and values make one table of an overlay.
	overlayTableBytes = 16 << 20
	// maxOverlaySublevels lets the compactions of an overlay keep up, which bounds its disk space.
	maxOverlaySublevels = 8
)

// overlay is the net effect of the log after a base, in key order. A restore lays it over the rows of the base, so that
// no row passes through the log of the new cluster. See journal/parallel-backup.md.
type overlay struct {
	// db is nil before the first write. Each value is a packed row without its key. A delete has version zero.
	db         *pebble.DB
	fileSystem vfs.FS
	// directory is empty unless openDatabase has created it.
	directory  string
	tableCount int
	// deleted has the keys of all range deletes.
	deleted       txn.RangeSet
	maxExpireTime int64
}

// quietLogger drops Pebble's routine messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openDatabase uses a temporary directory, unless the log has only one fold.
func (o *overlay) openDatabase(isInMemory bool) (err error) {
	if isInMemory {
		o.fileSystem = vfs.NewMem()
	} else if o.fileSystem == nil {
		o.fileSystem = vfs.Default
		if o.directory, err = os.MkdirTemp("", "seqkv-restore-"); err != nil {
			return err
		}
	}
	options := &pebble.Options{
		FS: o.fileSystem, Logger: quietLogger{pebble.DefaultLogger}, DisableWAL: true, FormatMajorVersion: pebble.FormatVirtualSSTables,
		L0CompactionThreshold: maxOverlaySublevels, L0StopWritesThreshold: 1000, LBaseMaxBytes: 8 << 30,
		CompactionConcurrencyRange: func() (int, int) { return 1, runtime.GOMAXPROCS(0) },
	}
	for level := range options.Levels {
		options.TargetFileSizes[level], options.Levels[level].BlockSize = overlayTableBytes/2, 32<<10
	}
	options.Experimental.ReadSamplingMultiplier = -1
	o.db, err = pebble.Open(o.fileSystem.PathJoin(o.directory, "overlay"), options)
	return err
}

func (o *overlay) close() {
	if o.db != nil {
		_ = o.db.Close()
	}
	if o.directory != "" {
		_ = os.RemoveAll(o.directory)
	}
}

// addFold adds the changes of writes, which follow those of o. writes is unusable afterwards.
func (o *overlay) addFold(ctx context.Context, writes *fold, isLast bool) error {
	writes.sortWrites()
	var deleted []txn.Range
	for _, deletion := range writes[0].ranges {
		deleted = append(deleted, txn.Range{Start: deletion.Key, End: deletion.End})
	}
	o.deleted = o.deleted.Add(deleted...)
	for index := range writes {
		o.maxExpireTime = max(o.maxExpireTime, writes[index].maxExpireTime)
	}
	if o.db == nil {
		if err := o.openDatabase(isLast); err != nil {
			return err
		}
		deleted = nil
	}
	for _, keyRange := range txn.NewRangeSet(deleted...) {
		if err := o.db.DeleteRange(keyRange.Start, keyRange.End, pebble.NoSync); err != nil {
			return err
		}
	}
	for o.db.Metrics().Levels[0].Sublevels > maxOverlaySublevels {
		if !wakeup.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	var paths []string
	var tables errgroup.Group
	tables.SetLimit(runtime.GOMAXPROCS(0))
	for _, share := range writes.divideWrites(overlayTableBytes) {
		o.tableCount++
		path := o.fileSystem.PathJoin(o.directory, fmt.Sprintf("%d.sst", o.tableCount))
		paths = append(paths, path)
		tables.Go(func() error { return cmp.Or(ctx.Err(), o.writeTable(path, writes, share)) })
	}
	if err := tables.Wait(); err != nil || len(paths) == 0 {
		return err
	}
	return o.db.Ingest(ctx, paths)
}

// foldShare is the sorted writes of each part of a fold within one key range.
type foldShare [foldPartCount][]foldedWrite

// divideWrites returns shares of about shareBytes, none of which is empty. It requires sortWrites.
func (f *fold) divideWrites(shareBytes int) (shares []foldShare) {
	var rest foldShare
	largest, writeCount, byteCount := 0, 0, 0
	for index := range f {
		if rest[index] = f[index].writes; len(rest[index]) > len(rest[largest]) {
			largest = index
		}
		writeCount += len(rest[index])
	}
	// The parts share the keys by hash, so each is a sample of all.
	for index := range f[largest].writes {
		write := &f[largest].writes[index]
		if byteCount*foldPartCount >= shareBytes {
			var share foldShare
			for partIndex, writes := range rest {
				count := sort.Search(len(writes), func(position int) bool {
					return bytes.Compare(f[partIndex].getKey(&writes[position]), f[largest].getKey(write)) >= 0
				})
				share[partIndex], rest[partIndex] = writes[:count], writes[count:]
			}
			shares, byteCount = append(shares, share), 0
		}
		byteCount += int(write.keyLength + write.valueLength)
	}
	if writeCount > 0 {
		shares = append(shares, rest)
	}
	return shares
}

// writeTable merges share, which is of writes, into a table.
func (o *overlay) writeTable(path string, writes *fold, share foldShare) error {
	file, err := o.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4, BlockSize: 32 << 10})
	var firstKeys [foldPartCount][]byte
	loadFirstKey := func(index int) {
		if firstKeys[index] = nil; len(share[index]) > 0 {
			firstKeys[index] = writes[index].getKey(&share[index][0])
		}
	}
	for index := range share {
		loadFirstKey(index)
	}
	var row pb.Row
	for packed := []byte(nil); err == nil; {
		next := -1
		for index, key := range &firstKeys {
			if key != nil && (next < 0 || bytes.Compare(key, firstKeys[next]) < 0) {
				next = index
			}
		}
		if next < 0 {
			break
		}
		write := &share[next][0]
		row.Version, row.ExpireTime, row.Value = write.version, write.expireTime, writes[next].getValue(write)
		packed = store.AppendPackedRow(packed[:0], &row)
		err, share[next] = table.Set(firstKeys[next], packed), share[next][1:]
		loadFirstKey(next)
	}
	return errors.Join(err, table.Close())
}

// divideCells returns cells with the sizes of o added, and further cells where that makes one too large.
func (o *overlay) divideCells(cells []bulkload.Cell) (divided []bulkload.Cell, err error) {
	levels, err := o.db.SSTables(pebble.WithProperties())
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for index, cell := range cells {
		divided = append(divided, cell)
		var addedBytes int64
		for ; len(tables) > 0 && (index+1 == len(cells) || bytes.Compare(tables[0].Smallest.UserKey, cells[index+1].Start) < 0); tables = tables[1:] {
			if key := tables[0].Smallest.UserKey; addedBytes >= overlayTableBytes && bytes.Compare(key, divided[len(divided)-1].Start) > 0 {
				divided, addedBytes = append(divided, bulkload.Cell{Start: bytes.Clone(key)}), 0
			}
			byteCount := int64(tables[0].Properties.RawKeySize + tables[0].Properties.RawValueSize)
			divided[len(divided)-1].ByteCount += byteCount
			addedBytes += byteCount
		}
	}
	return divided, err
}

// mergeRows passes the rows of keyRange after the log to emit, in key order. readBase provides those before it.
func (o *overlay) mergeRows(keyRange txn.Range, readBase func(emit func(*pb.Row) error) error, emit func(*pb.Row) error) error {
	options := &pebble.IterOptions{LowerBound: keyRange.Start}
	if len(keyRange.End) > 0 {
		options.UpperBound = keyRange.End
	}
	changes, err := o.db.NewIter(options)
	if err != nil {
		return err
	}
	var changed pb.Row
	isValid := changes.First()
	// emitChanges emits the changes through lastKey, or all if that is nil, and reports whether lastKey has one.
	emitChanges := func(lastKey []byte) (isChanged bool, err error) {
		for ; isValid && err == nil; isValid = changes.Next() {
			order := bytes.Compare(changes.Key(), lastKey)
			if order > 0 && lastKey != nil {
				return isChanged, nil
			}
			reader := txn.NewReader(changes.Value())
			changed.Version, changed.ExpireTime = reader.ReadUvarint(), int64(reader.ReadUvarint())
			reader.ReadBytes()
			if changed.Key, changed.Value, isChanged = changes.Key(), reader.ReadBytes(), order == 0; changed.Version != 0 {
				err = emit(&changed)
			}
		}
		return isChanged, cmp.Or(err, changes.Error())
	}
	err = readBase(func(row *pb.Row) error {
		if isChanged, err := emitChanges(row.Key); err != nil || isChanged || o.deleted.Contains(row.Key) {
			return err
		}
		return emit(row)
	})
	if err == nil {
		_, err = emitChanges(nil)
	}
	return errors.Join(err, changes.Close())
}
