//go:build !race

package offheap

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether large blocks are outside the Go heap in this build.
const IsSupported = true

const hugePageBytes = 2 << 20

// mapMemory returns anonymous memory, or nil if the kernel refuses.
func mapMemory(size int) []byte {
	mapped, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	// Huge pages save a TLB miss on each random access. The call fails harmlessly on a kernel without them.
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE)
	return mapped
}

// prefaultMemory covers one huge page per call, because each holds the process's address space lock.
func prefaultMemory(mapped []byte) {
	for part := range slices.Chunk(mapped, hugePageBytes) {
		_ = unix.Madvise(part, unix.MADV_POPULATE_WRITE)
	}
}

func unmapMemory(mapped []byte) {
	if err := unix.Munmap(mapped); err != nil {
		panic(fmt.Sprintf("offheap: munmap of %d bytes failed: %v", len(mapped), err))
	}
}
