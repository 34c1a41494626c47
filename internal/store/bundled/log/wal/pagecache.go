package wal

import "github.com/seqkv/seqkv/internal/platform"

// dropCachedPages is advice to the kernel, which ignores it for a file without a descriptor.
func (f *segmentFile) dropCachedPages() {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle != nil {
		platform.DropCachedPages(f.handle.Fd())
	}
}
