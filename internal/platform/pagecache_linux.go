package platform

import "golang.org/x/sys/unix"

// DropCachedPages advises the kernel to evict a file from the page cache. It ignores an invalid descriptor.
func DropCachedPages(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) }
