package wal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

const (
	segmentFileSuffix = ".segment"
	lockFileName      = "LOCK"
	// minSpareBytes is the size of the first zero-filled file. Later ones grow with the bytes
	// written, up to maxSegmentBytes, so that an idle log stays small.
	minSpareBytes = 1 << 20
	// zeroFillStepBytes is synced at a time, and zeroFillPause follows each step. That keeps the
	// log's own syncs short and caps the extra writes at 25 MiB/s. A busier log recycles its files.
	zeroFillStepBytes = 256 << 10
	zeroFillPause     = 10 * time.Millisecond
	// spareRetention is how long unused files beyond the first are kept for recycling.
	spareRetention = 2 * time.Minute
	// MaxReserveBytes, or a share of a smaller file system, is the free space below which the disk counts as full.
	MaxReserveBytes = datadir.MaxLogReserveBytes
)

type spareFile struct {
	*segmentFile
	releaseTime time.Time
}

// filePool owns the log's directory and the files that hold no needed segment.
type filePool struct {
	lossState
	fs           vfs.FS
	path         string
	lock         io.Closer
	lastNumber   atomic.Uint64
	writtenBytes atomic.Int64
	// quarantined are the paths of the files that are set aside.
	quarantined []string

	// generation is that of new files. Files of an earlier one are retired.
	generation atomic.Uint64

	mutex sync.Mutex
	// fileCounts has the number of files of each generation that has any.
	fileCounts map[uint64]int
	// spares is a stack, so that surplus files stay at its bottom and age.
	spares []spareFile
	// undeleted are closed files whose deletion has failed.
	undeleted []*segmentFile
}

// openFilePool locks the directory and opens its files as spares.
func openFilePool(fs vfs.FS, path string) (*filePool, error) {
	if err := dirsync.Create(fs, path); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock directory, which another process may be using: %w", err)
	}
	pool := &filePool{fs: fs, path: path, lock: lock, fileCounts: map[uint64]int{}}
	if err := pool.openExistingFiles(); err != nil {
		return nil, errors.Join(err, pool.close())
	}
	return pool, nil
}

func (p *filePool) openExistingFiles() error {
	names, err := p.fs.List(p.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		name, isQuarantined := p.adoptQuarantinedFile(name)
		var number uint64
		if _, err := fmt.Sscanf(name, "%d", &number); err != nil || name != formatFileName(number) {
			continue
		}
		p.lastNumber.Store(max(p.lastNumber.Load(), number))
		if isQuarantined {
			continue
		}
		file, err := p.openFile(number)
		if err != nil {
			return err
		}
		p.addSpare(file)
		info, err := file.handle.Stat()
		if err != nil {
			return err
		}
		file.size = info.Size()
	}
	// An earlier process may have ended between creating a file and syncing the directory.
	return dirsync.Sync(p.fs, p.path)
}

func formatFileName(number uint64) string { return fmt.Sprintf("%06d%s", number, segmentFileSuffix) }

func (p *filePool) openFile(number uint64) (*segmentFile, error) {
	path := p.fs.PathJoin(p.path, formatFileName(number))
	handle, err := p.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file := &segmentFile{path: path, generation: p.generation.Load(), handle: handle}
	p.fileCounts[file.generation]++
	return file, nil
}

func (p *filePool) createFile() (*segmentFile, error) {
	file, err := p.openFile(p.lastNumber.Add(1))
	if err != nil {
		return nil, err
	}
	if err := dirsync.Sync(p.fs, p.path); err != nil {
		return nil, errors.Join(err, p.deleteFile(file))
	}
	return file, nil
}

func (p *filePool) deleteFile(file *segmentFile) error {
	return errors.Join(file.close(), p.deleteClosedFile(file))
}

// deleteClosedFile adds file to p.undeleted if it fails.
func (p *filePool) deleteClosedFile(file *segmentFile) error {
	err := p.fs.Remove(file.path)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	if err == nil && p.isRetired(file) {
		err = dirsync.Sync(p.fs, p.path)
	}
	if err == nil {
		p.forgetFile(file)
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.undeleted = append(p.undeleted, file)
	return err
}

// repeatDeletions makes one attempt for each file of p.undeleted. An erasure may be waiting for them.
func (p *filePool) repeatDeletions() (err error) {
	p.mutex.Lock()
	files := p.undeleted
	p.undeleted = nil
	p.mutex.Unlock()
	for _, file := range files {
		err = errors.Join(err, p.deleteClosedFile(file))
	}
	return err
}

func (p *filePool) addSpare(file *segmentFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spares = append(p.spares, spareFile{segmentFile: file, releaseTime: time.Now()})
}

// takeSpare returns the newest spare that is not retired, or nil.
func (p *filePool) takeSpare() *segmentFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, spare := range slices.Backward(p.spares) {
		if !p.isRetired(spare.segmentFile) {
			p.spares = slices.Delete(p.spares, index, index+1)
			return spare.segmentFile
		}
	}
	return nil
}

// GetOccupiedBytes returns the disk space of the segments and of the files that await recycling. It is
// safe for concurrent use.
func (w *WAL) GetOccupiedBytes() int64 {
	w.pool.mutex.Lock()
	defer w.pool.mutex.Unlock()
	byteCount := w.liveBytes.Load()
	for _, spare := range w.pool.spares {
		byteCount += spare.size
	}
	return byteCount
}

// isDiskFull reports whether the free space is below the reserve. A file system that does not
// report its usage is full only when a write fails.
func (p *filePool) isDiskFull() bool {
	usage, err := p.fs.GetDiskUsage(p.path)
	return err == nil && usage.AvailBytes < datadir.GetLogReserveBytes(usage.TotalBytes)
}

// maintainSpares deletes one retired or surplus file, or prepares one if there is none.
func (p *filePool) maintainSpares(ctx context.Context, isDiskFull bool) error {
	p.mutex.Lock()
	count := len(p.spares)
	var surplus *segmentFile
	index := slices.IndexFunc(p.spares, func(spare spareFile) bool { return p.isRetired(spare.segmentFile) })
	if index < 0 && count > 1 && (isDiskFull || time.Since(p.spares[0].releaseTime) > spareRetention) {
		index = 0
	}
	if index >= 0 {
		surplus = p.spares[index].segmentFile
		p.spares = slices.Delete(p.spares, index, index+1)
	}
	p.mutex.Unlock()
	if surplus != nil {
		return p.deleteFile(surplus)
	}
	if count > 0 || isDiskFull || p.writtenBytes.Load() == 0 {
		return nil
	}
	file, err := p.createFile()
	if err != nil {
		return err
	}
	zeros := make([]byte, zeroFillStepBytes)
	for size := min(max(p.writtenBytes.Load(), minSpareBytes), maxSegmentBytes); file.size < size && ctx.Err() == nil; {
		if err := file.writeAndSync(zeros, file.size); err != nil {
			return errors.Join(err, p.deleteFile(file))
		}
		time.Sleep(zeroFillPause)
	}
	p.addSpare(file)
	return nil
}

func (p *filePool) close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, spare := range p.spares {
		err = errors.Join(err, spare.close())
	}
	p.spares = nil
	return errors.Join(err, p.lock.Close())
}
