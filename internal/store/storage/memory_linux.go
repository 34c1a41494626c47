//go:build !race

package storage

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	isPoolOffHeap = true
	chunkPages    = 4096
	hugePageBytes = 2 << 20
)

func getChunkBytes(chunk *[chunkPages]page) []byte { return unsafe.Slice(&chunk[0][0], chunkBytes) }

// mapChunk reserves a chunk. Like any allocation in Go, it is fatal if the system has no memory.
func mapChunk() *[chunkPages]page {
	memory, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Sprintf("storage: mmap of %d bytes failed: %v", chunkBytes, err))
	}
	// Huge pages save a TLB miss per leaf. The call fails harmlessly on a kernel without them.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return (*[chunkPages]page)(unsafe.Pointer(&memory[0]))
}

// prefaultChunk makes chunk resident without changing its content. Each call holds the process's
// address space lock, so it covers only one huge page.
func prefaultChunk(chunk *[chunkPages]page) {
	for memory := getChunkBytes(chunk); len(memory) > 0; memory = memory[hugePageBytes:] {
		_ = unix.Madvise(memory[:hugePageBytes], unix.MADV_POPULATE_WRITE)
	}
}

func unmapChunk(chunk *[chunkPages]page) { _ = unix.Munmap(getChunkBytes(chunk)) }
