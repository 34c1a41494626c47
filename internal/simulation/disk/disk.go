// Package disk simulates the disk of one machine on Pebble's in-memory file system.
package disk

import (
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/simulation/trace"
)

const (
	// operationLatency lets other goroutines, and faults, come between any two file operations.
	operationLatency  = 5 * time.Microsecond
	stallPollInterval = 5 * time.Millisecond
	capacityBytes     = 1 << 40
)

// Disk outlives the processes that use it. Change its content only while none is running.
type Disk struct {
	// SyncLatency is the mean duration of a sync. SyncDelay is added to it, and also shortens or
	// extends the syncs in progress.
	SyncLatency, SyncDelay time.Duration
	// IsFull makes every write fail with ENOSPC, and FailsSyncs every sync with EIO.
	IsFull, FailsSyncs bool

	trace   *trace.Trace
	content *vfs.MemFS
}

// Image is the content of a disk at one moment.
type Image struct{ content *vfs.MemFS }

// New returns an empty disk.
func New(events *trace.Trace, syncLatency time.Duration) *Disk {
	return &Disk{SyncLatency: syncLatency, trace: events, content: vfs.NewCrashableMem()}
}

// cloneContent keeps the given percentage of the unsynced blocks and directory entries.
func cloneContent(content *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return content.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
}

// DropUnsynced loses all unsynced blocks and directory entries, or a random half of them.
func (d *Disk) DropUnsynced() { d.content = cloneContent(d.content, 50*rand.N(2)) }

// Erase empties the disk.
func (d *Disk) Erase() { d.content = vfs.NewCrashableMem() }

// SaveImage may be called while a process is running.
func (d *Disk) SaveImage() *Image { return &Image{cloneContent(d.content, 100)} }

// RestoreImage rolls the disk back to image.
func (d *Disk) RestoreImage(image *Image) { d.content = cloneContent(image.content, 0) }

// Mount returns the file system for one process.
func (d *Disk) Mount() vfs.FS {
	return &mount{FS: errorfs.Wrap(d.content, errorfs.InjectorFunc(d.startOperation)), disk: d}
}

// startOperation runs before each file operation.
func (d *Disk) startOperation(operation errorfs.Op) error {
	d.trace.Record("file", operation.Path, []byte{byte(operation.Kind)})
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		time.Sleep(process.DrawLatency(d.SyncLatency))
		for start := time.Now(); time.Since(start) < d.SyncDelay; {
			time.Sleep(stallPollInterval)
		}
		if d.FailsSyncs {
			return syscall.EIO
		}
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		time.Sleep(operationLatency)
		if d.IsFull {
			return syscall.ENOSPC
		}
	default:
		time.Sleep(operationLatency)
	}
	return nil
}

type mount struct {
	vfs.FS
	disk *Disk
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// Lock returns a lock that the exit of the process releases.
func (m *mount) Lock(name string) (io.Closer, error) {
	lock, err := m.disk.content.Lock(name)
	if err != nil {
		return nil, err
	}
	release := sync.OnceValue(lock.Close)
	process.GetCurrent().AddCleanup(func() { _ = release() })
	return closerFunc(release), nil
}

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if m.disk.IsFull {
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}
