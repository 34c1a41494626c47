package platform

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Below minHugeHeapBytes a heap is freed quickly anyway, and huge pages would waste a notable share of it.
	minHugeHeapBytes = 512 << 20
	// maxHugeHeapBytes and hugeHeapDivisor, for the memory of the machine, limit the address space that is committed.
	maxHugeHeapBytes = 4 << 30
	hugeHeapDivisor  = 8
)

// AdviseHugeHeap asks for huge pages for the Go heap, up to its memory limit. The kernel frees the memory of a killed
// process before it closes the sockets, which takes its peers 170 ms per GB in small pages. Call it before the heap has
// grown. See journal/restarts.md.
func AdviseHugeHeap() {
	byteCount := min(debug.SetMemoryLimit(-1), GetMemoryBytes()/hugeHeapDivisor, maxHugeHeapBytes)
	if byteCount < minHugeHeapBytes {
		return
	}
	// The runtime later reuses the lowest free addresses. The advice stays with them.
	_ = unix.Madvise(allocateUntouched(int(byteCount)), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

// allocateUntouched returns heap memory that is not zeroed. make would zero all of it, for seconds, whenever it begins
// with a page that was used before.
func allocateUntouched(byteCount int) []byte {
	var buffer strings.Builder
	buffer.Grow(byteCount)
	buffer.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(buffer.String()), byteCount)
}
