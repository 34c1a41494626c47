package resolver

import "golang.org/x/sys/unix"

// mapMemory returns anonymous memory, or nil if the kernel refuses.
func mapMemory(size int) []byte {
	mapped, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	// Huge pages save a TLB miss on each random access. The advice is optional.
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE)
	return mapped
}

func unmapMemory(mapped []byte) {
	if err := unix.Munmap(mapped); err != nil {
		panic("resolver: munmap: " + err.Error())
	}
}
