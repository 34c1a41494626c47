package rowcache

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/seqkv/seqkv/internal/platform/offheap"
)

const (
	PageBytes  = 4096
	chunkPages = 4096
	// A pool that grows faster than one goroutine faults pages in maps further chunks ahead: one per
	// chunksPerSpare that it has, up to maxSpareChunks.
	chunksPerSpare = 8
	maxSpareChunks = 4
	// chainHeaderBytes is the length of the ID of the next page at the start of an overflow page.
	chainHeaderBytes = 4
)

type page [PageBytes]byte

// pageID is an index into the chunks of a pool. Zero means no page.
type pageID uint32

// pagePool allocates the pages of leaves, undo records and overflow chains. Its memory is outside
// the Go heap, so the garbage collector neither scans it nor doubles it. The pool has no limit of
// its own: the engine compares the usage with its budget.
type pagePool struct {
	chunks    atomic.Pointer[[]*[chunkPages]page]
	usedPages atomic.Int64

	mutex      sync.Mutex
	blocks     []offheap.Block
	freePages  []pageID
	nextID     pageID
	prefaulter sync.WaitGroup
	// prefaultCount is the number of chunks that are being made resident.
	prefaultCount atomic.Int32
}

func newPagePool() *pagePool {
	pool := &pagePool{nextID: 1}
	pool.chunks.Store(new([]*[chunkPages]page))
	pool.addChunk()
	return pool
}

func (p *pagePool) addChunk() offheap.Block {
	block := offheap.Allocate(chunkPages * PageBytes)
	p.blocks = append(p.blocks, block)
	p.chunks.Store(new(append(*p.chunks.Load(), (*[chunkPages]page)(unsafe.Pointer(&block.Bytes[0])))))
	return block
}

// getPage avoids indexing the chunk, whose nil check would be a cache miss.
func (p *pagePool) getPage(id pageID) *page {
	return (*page)(unsafe.Add(unsafe.Pointer((*p.chunks.Load())[id/chunkPages]), id%chunkPages*PageBytes))
}

func (p *pagePool) getLeaf(id pageID) *leaf { return (*leaf)(unsafe.Pointer(p.getPage(id))) }

// allocate returns a page with arbitrary content.
func (p *pagePool) allocate() pageID {
	p.usedPages.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.freePages) - 1; last >= 0 {
		id := p.freePages[last]
		p.freePages = p.freePages[:last]
		return id
	}
	if p.nextID%chunkPages == chunkPages/2 {
		p.mapAhead()
	}
	p.nextID++
	return p.nextID - 1
}

// mapAhead makes sure that the chunk after the current one is mapped, so that its page faults happen in the
// background. It requires p.mutex.
func (p *pagePool) mapAhead() {
	usedCount := int(p.nextID/chunkPages) + 1
	spareCount := 1
	if p.prefaultCount.Load() > 0 {
		spareCount = min(1+usedCount/chunksPerSpare, maxSpareChunks)
	}
	for len(p.blocks) < usedCount+spareCount {
		block := p.addChunk()
		p.prefaultCount.Add(1)
		p.prefaulter.Go(func() {
			block.Prefault()
			p.prefaultCount.Add(-1)
		})
	}
}

func (p *pagePool) free(ids ...pageID) {
	p.mutex.Lock()
	p.freePages = append(p.freePages, ids...)
	p.mutex.Unlock()
	p.usedPages.Add(-int64(len(ids)))
}

// writeChain copies value, which is not empty, into linked pages and returns the first.
func (p *pagePool) writeChain(value []byte) pageID {
	first := p.allocate()
	for id := first; id != 0; {
		content := p.getPage(id)
		value, id = value[copy(content[chainHeaderBytes:], value):], 0
		if len(value) > 0 {
			id = p.allocate()
		}
		binary.LittleEndian.PutUint32(content[:], uint32(id))
	}
	return first
}

func (p *pagePool) getNextInChain(id pageID) pageID {
	return pageID(binary.LittleEndian.Uint32(p.getPage(id)[:]))
}

// appendValue appends the value of r to buffer.
func (p *pagePool) appendValue(buffer []byte, r *row) []byte {
	if !r.hasOverflow() {
		return append(buffer, r.getPayload()...)
	}
	for id, remaining := r.getChain(), r.getValueLength(); id != 0; id = p.getNextInChain(id) {
		length := min(remaining, PageBytes-chainHeaderBytes)
		buffer = append(buffer, p.getPage(id)[chainHeaderBytes:chainHeaderBytes+length]...)
		remaining -= length
	}
	return buffer
}

// appendChain appends the overflow pages of r, if any, to ids.
func (p *pagePool) appendChain(ids []pageID, r *row) []pageID {
	if r.hasOverflow() {
		for id := r.getChain(); id != 0; id = p.getNextInChain(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// close releases all memory. No page may be used afterwards.
func (p *pagePool) close() {
	p.prefaulter.Wait()
	p.chunks.Store(nil)
	for index := range p.blocks {
		p.blocks[index].Free()
	}
	p.blocks = nil
}
