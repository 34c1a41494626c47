package resolver

import "unsafe"

// minMappedBytes is the size from which an allocation bypasses the Go heap. The collector lets the
// heap grow to twice its live size, which would double the cost of the conflict window.
const minMappedBytes = 1 << 20

// block is zeroed, pointer-free memory that must be freed explicitly.
type block struct {
	bytes    []byte
	isMapped bool
}

func allocateBlock(size int) block {
	if size >= minMappedBytes {
		if mapped := mapMemory(size); mapped != nil {
			return block{bytes: mapped, isMapped: true}
		}
	}
	return block{bytes: make([]byte, size)}
}

func (b *block) free() {
	if b.isMapped {
		unmapMemory(b.bytes)
	}
	*b = block{}
}

// table is an array of uint64 whose length is a power of two.
type table struct {
	block block
	slots []uint64
}

func allocateTable(bits int) table {
	memory := allocateBlock(8 << bits)
	return table{block: memory, slots: unsafe.Slice((*uint64)(unsafe.Pointer(&memory.bytes[0])), 1<<bits)}
}

// getSlot returns the element at index modulo the length.
func (t *table) getSlot(index uint64) *uint64 { return &t.slots[index&uint64(len(t.slots)-1)] }

func (t *table) free() {
	t.slots = nil
	t.block.free()
}
