package rowcache

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxWriters is the number of goroutines that may apply batches at once.
	maxWriters = 6
	// minWritesPerWriter makes the work of a goroutine several times the cost of waking it.
	// Without a backlog nothing needs the throughput, and waking threads only delays other work.
	minWritesPerWriter               = 128
	minWritesPerWriterWithoutBacklog = 512
	// minPartitionBlocks is the directory size from which blocks spread writes evenly enough.
	minPartitionBlocks = 16
)

// writerGroup applies consecutive batches with several writers.
type writerGroup struct {
	writers    [maxWriters]writer
	parts      [maxWriters]part
	isCaughtUp atomic.Bool
}

// part is the writes of one writer.
type part struct {
	writes []*store.Write
	// batchEnds has, for each batch, the index in writes after its last write.
	batchEnds []int
}

// countParts returns the number of writers that batches are worth.
func (g *writerGroup) countParts(batches []*store.Changes) int {
	partSize, writeCount := minWritesPerWriter, 0
	if g.isCaughtUp.Load() {
		partSize = minWritesPerWriterWithoutBacklog
	}
	for _, changes := range batches {
		writeCount += len(changes.Writes)
	}
	partCount := min(max(writeCount/partSize, 1), maxWriters)
	for _, changes := range batches {
		for index := 0; index < len(changes.Writes) && partCount > 1; index++ {
			if changes.Writes[index].Kind == txn.MutationDeleteRange {
				return 1
			}
		}
	}
	return partCount
}

// partition divides the writes of batches by key range, so that writes to one key stay in order and writers
// rarely share a segment. It returns the number of parts.
func (g *writerGroup) partition(batches []*store.Changes) int {
	partCount, root := g.countParts(batches), g.writers[0].rows.table.root.Load()
	parts := g.parts[:partCount]
	for index := range parts {
		parts[index].batchEnds = parts[index].batchEnds[:0]
	}
	for _, changes := range batches {
		for index := range changes.Writes {
			write, partIndex := &changes.Writes[index], 0
			if partCount > 1 {
				partIndex = root.search(write.Key, false)
				if len(root.items) < minPartitionBlocks {
					partIndex += root.items[partIndex].search(write.Key, false)
				}
				partIndex %= partCount
			}
			parts[partIndex].writes = append(parts[partIndex].writes, write)
		}
		for index := range parts {
			parts[index].batchEnds = append(parts[index].batchEnds, len(parts[index].writes))
		}
	}
	// Empty parts move to the end.
	usedCount := 0
	for index := range parts {
		if len(parts[index].writes) > 0 {
			parts[usedCount], parts[index] = parts[index], parts[usedCount]
			usedCount++
		}
	}
	return max(usedCount, 1)
}

func (g *writerGroup) applyChanges(batches []*store.Changes) {
	partCount := g.partition(batches)
	if partCount == 1 {
		g.applyPart(0, batches)
		return
	}
	// The caller takes parts too, so it never waits for a goroutine that has not started.
	var nextPart atomic.Int32
	var done sync.WaitGroup
	done.Add(partCount)
	work := func() {
		for partIndex := int(nextPart.Add(1)) - 1; partIndex < partCount; partIndex = int(nextPart.Add(1)) - 1 {
			g.applyPart(partIndex, batches)
			done.Done()
		}
	}
	for range min(partCount, runtime.GOMAXPROCS(0)) - 1 {
		go work()
	}
	work()
	done.Wait()
}

// applyPart applies one part, each batch with its own stamp. A writer does not wait for the others between
// two batches. The first part, which starts earliest, includes the outcomes and deadlines.
func (g *writerGroup) applyPart(partIndex int, batches []*store.Changes) {
	w, p := &g.writers[partIndex], &g.parts[partIndex]
	firstStamp, start := w.Stamp, 0
	for index, changes := range batches {
		w.Stamp = firstStamp + Stamp(index)
		w.applyWrites(p.writes[start:p.batchEnds[index]])
		start = p.batchEnds[index]
		if partIndex == 0 {
			w.applyOutcomes(changes.Outcomes)
			w.applyDeadlines(changes.Writes)
		}
	}
	clear(p.writes)
	p.writes = p.writes[:0]
}
