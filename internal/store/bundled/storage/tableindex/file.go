package tableindex

import (
	"bytes"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Shares of Options.MemoryBytes, in percent. What lies above maxOptionalPercent is kept for the filters of the upper
// levels, each of which saves a read in almost every lookup.
const (
	maxOptionalPercent  = 85
	maxPartitionPercent = 50
)

// minEmptyReads reads that find no key make the filter of a table in the last level worth its memory. Reads of rows
// that exist nearly always end there.
const minEmptyReads = 2

// file is a table file, which several virtual tables may share.
type file struct {
	index *Index
	path  string
	// metadata and filter are nil until they are loaded. loadMutex is held while metadata is read.
	metadata  atomic.Pointer[metadata]
	filter    atomic.Pointer[filter]
	loadMutex sync.Mutex
	// emptyReadCount counts the reads of blocks that have found no key.
	emptyReadCount atomic.Int64

	mutex sync.Mutex
	// descriptor is nil unless the file stays open between reads. readerCount is the reads that use it.
	descriptor  vfs.File
	readerCount int
	isReleased  bool
	usage       memoryUsage
}

// memoryUsage is in bytes. total includes partitions.
type memoryUsage struct{ total, partitions int64 }

// useDescriptor calls use with the open file. Beyond Options.MaxOpenFiles, it opens the file for that call alone.
func (f *file) useDescriptor(use func(vfs.File) error) (err error) {
	f.mutex.Lock()
	descriptor, isReleased := f.descriptor, f.isReleased
	f.readerCount++
	f.mutex.Unlock()
	defer f.finishRead()
	if isReleased {
		return fs.ErrNotExist
	}
	if descriptor == nil {
		if descriptor, err = f.index.options.FS.Open(f.path, vfs.RandomReadsOption); err != nil {
			return err
		}
		if !f.keepDescriptor(descriptor) {
			defer descriptor.Close()
		}
	}
	return use(descriptor)
}

func (f *file) keepDescriptor(descriptor vfs.File) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.descriptor != nil {
		return false
	}
	if f.index.openFileCount.Add(1) > int64(f.index.options.MaxOpenFiles) {
		f.index.openFileCount.Add(-1)
		return false
	}
	f.descriptor = descriptor
	return true
}

// finishRead closes a released file after its last read.
func (f *file) finishRead() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readerCount--; f.readerCount == 0 && f.isReleased && f.descriptor != nil {
		_ = f.descriptor.Close()
		f.descriptor = nil
		f.index.openFileCount.Add(-1)
	}
}

// release makes further reads of the file fail, and returns its share of the limits. It waits for no read.
func (f *file) release() {
	f.mutex.Lock()
	f.index.totalBytes.Add(-f.usage.total)
	f.index.partitionBytes.Add(-f.usage.partitions)
	f.isReleased, f.usage = true, memoryUsage{}
	f.readerCount++
	f.mutex.Unlock()
	f.finishRead()
}

func (f *file) addUsage(usage memoryUsage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isReleased {
		f.usage.total, f.usage.partitions = f.usage.total+usage.total, f.usage.partitions+usage.partitions
		f.index.totalBytes.Add(usage.total)
		f.index.partitionBytes.Add(usage.partitions)
	}
}

func (f *file) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.useDescriptor(func(descriptor vfs.File) (err error) {
		length, err = descriptor.ReadAt(data, offset)
		return err
	})
	return length, err
}

func (f *file) loadMetadata() (m *metadata, err error) {
	if m = f.metadata.Load(); m != nil {
		return m, nil
	}
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	if m = f.metadata.Load(); m != nil {
		return m, nil
	}
	if err := f.useDescriptor(func(descriptor vfs.File) error {
		info, err := descriptor.Stat()
		if err == nil {
			m, err = readMetadata(descriptor, info.Size())
		}
		return err
	}); err != nil {
		return nil, err
	}
	f.addUsage(memoryUsage{total: int64(m.getByteCount())})
	f.metadata.Store(m)
	return m, nil
}

// loadFilter keeps the filter in memory if that leaves the usage within maxPercent. Only one goroutine may call it.
func (f *file) loadFilter(r *blockReader, maxPercent int64) error {
	m, err := f.loadMetadata()
	if err != nil || f.filter.Load() != nil || m.filterHandle.Length == 0 ||
		!f.index.isWithin(f.index.totalBytes.Load()+int64(m.filterHandle.Length), maxPercent) {
		return err
	}
	content, err := r.readBlock(f, m.filterHandle)
	if err != nil || len(content) < lineBytes {
		return errors.Join(errMalformed, err)
	}
	f.addUsage(memoryUsage{total: int64(len(content))})
	f.filter.Store(new(filter(bytes.Clone(content))))
	return nil
}

// loadBlockList returns the blocks of p, and keeps them in memory if there is room.
func (f *file) loadBlockList(r *blockReader, p *partition) (*blockList, error) {
	if blocks := p.blocks.Load(); blocks != nil {
		return blocks, nil
	}
	blocks, err := r.readBlockList(f, p.handle)
	if err == nil && f.index.hasRoomForPartition() && p.blocks.CompareAndSwap(nil, blocks) {
		f.addUsage(memoryUsage{total: int64(blocks.getByteCount()), partitions: int64(blocks.getByteCount())})
	}
	return blocks, err
}

// prefetchBlocks is View.Prefetch for one file. The read that follows reports any error.
func (f *file) prefetchBlocks(start, end []byte) {
	var blocks *blockList
	if m := f.metadata.Load(); m != nil {
		if partitions := m.findPartitions(start); len(partitions) > 0 {
			blocks = partitions[0].blocks.Load()
		}
	}
	if blocks == nil {
		return
	}
	if index := blocks.search(start); index < blocks.getBlockCount() {
		first, last := blocks.getHandle(index), blocks.findLastOfRead(index, end, shortReadLimit)
		_ = f.useDescriptor(func(descriptor vfs.File) error {
			return descriptor.Prefetch(int64(first.Offset), getSpanBytes(first, last))
		})
	}
}

// mayMatch reports whether the file may have a key of q, from what is in memory.
func (f *file) mayMatch(q *query) bool {
	if loaded := f.filter.Load(); loaded != nil {
		return loaded.mayMatch(q)
	}
	m := f.metadata.Load()
	return m == nil || m.prefixFilter.mayMatch(q)
}
