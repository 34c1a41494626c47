package wal

import "golang.org/x/sys/unix"

// dropCachedPages is advice to the kernel, which ignores it for a file without a descriptor.
func (f *segmentFile) dropCachedPages() {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle != nil {
		_ = unix.Fadvise(int(f.handle.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}
