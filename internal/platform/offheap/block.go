// Package offheap allocates large, pointer-free memory outside the Go heap. The garbage collector lets
// the heap grow to twice its live size, which would double the cost of such memory.
package offheap

// minMappedBytes is the size from which an allocation bypasses the Go heap.
const minMappedBytes = 1 << 20

// Block is zeroed memory that must not contain pointers, and must be freed explicitly.
type Block struct {
	Bytes    []byte
	isMapped bool
}

// Allocate returns a block of size bytes. It is on the Go heap if it is small, if IsSupported is false,
// or if the kernel refuses the mapping.
func Allocate(size int) Block {
	if size >= minMappedBytes {
		if mapped := mapMemory(size); mapped != nil {
			return Block{Bytes: mapped, isMapped: true}
		}
	}
	return Block{Bytes: make([]byte, size)}
}

// Prefault makes the block resident without changing its content. Other goroutines may use it meanwhile.
func (b Block) Prefault() {
	if b.isMapped {
		prefaultMemory(b.Bytes)
	}
}

// Free releases the block and makes it empty. No copy of Bytes may be used afterwards.
func (b *Block) Free() {
	if b.isMapped {
		unmapMemory(b.Bytes)
	}
	*b = Block{}
}
