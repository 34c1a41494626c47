package resolver

import (
	"unsafe"

	"github.com/seqkv/seqkv/internal/platform/offheap"
)

// table is an array of uint64 whose length is a power of two.
type table struct {
	block offheap.Block
	slots []uint64
}

func allocateTable(bits int) table {
	memory := offheap.Allocate(8 << bits)
	return table{block: memory, slots: unsafe.Slice((*uint64)(unsafe.Pointer(&memory.Bytes[0])), 1<<bits)}
}

// getSlot returns the element at index modulo the length.
func (t *table) getSlot(index uint64) *uint64 { return &t.slots[index&uint64(len(t.slots)-1)] }

func (t *table) free() {
	t.slots = nil
	t.block.Free()
}
