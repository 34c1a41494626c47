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
	maxWriters = 8
	// There are up to partsPerWriter times as many parts, so that a writer that waits for a core delays few writes.
	partsPerWriter = 4
	maxParts       = maxWriters * partsPerWriter
	// minWritesPerWriter makes the work of a goroutine several times the cost of waking it.
	// Without a backlog nothing needs the throughput, and waking threads only delays other work.
	minWritesPerWriter               = 128
	minWritesPerWriterWithoutBacklog = 512
	// minPartitionBlocks is the directory size from which blocks spread writes evenly enough.
	minPartitionBlocks = 2 * maxParts
)

// writerGroup applies consecutive batches with several writers.
type writerGroup struct {
	writers    [maxWriters]writer
	parts      [maxParts][]stampedWrite
	isCaughtUp atomic.Bool
}

// stampedWrite is a write with the stamp of its batch.
type stampedWrite struct {
	*store.Write
	stamp Stamp
}

// countWorkers returns the number of writers and of parts that batches are worth.
func (g *writerGroup) countWorkers(batches []*store.Changes) (writerCount, partCount int) {
	minWrites, writeCount := minWritesPerWriter, 0
	if g.isCaughtUp.Load() {
		minWrites = minWritesPerWriterWithoutBacklog
	}
	for _, changes := range batches {
		writeCount += len(changes.Writes)
	}
	if writeCount < 2*minWrites {
		return 1, 1
	}
	for _, changes := range batches {
		for index := range changes.Writes {
			if changes.Writes[index].Kind == txn.MutationDeleteRange {
				return 1, 1
			}
		}
	}
	return min(writeCount/minWrites, maxWriters, runtime.GOMAXPROCS(0)), min(writeCount/minWrites, maxParts)
}

// partition divides the writes of batches into parts by key range, so that writes to one key stay in order and writers
// rarely share a segment.
func (g *writerGroup) partition(batches []*store.Changes, parts [][]stampedWrite) {
	root, stamp := g.writers[0].rows.table.root.Load(), g.writers[0].Stamp
	for _, changes := range batches {
		for index := range changes.Writes {
			write, partIndex := &changes.Writes[index], 0
			if len(parts) > 1 {
				partIndex = root.search(write.Key, false)
				if len(root.items) < minPartitionBlocks {
					partIndex += root.items[partIndex].search(write.Key, false)
				}
				partIndex %= len(parts)
			}
			parts[partIndex] = append(parts[partIndex], stampedWrite{write, stamp})
		}
		stamp++
	}
}

// applyChanges applies each batch with its own stamp. A writer does not wait for the others between two batches.
func (g *writerGroup) applyChanges(batches []*store.Changes) {
	writerCount, partCount := g.countWorkers(batches)
	parts, firstStamp := g.parts[:partCount], g.writers[0].Stamp
	g.partition(batches, parts)
	// The first task is the outcomes and deadlines, which take longer than a part.
	runTask := func(w *writer, taskIndex int) {
		if taskIndex > 0 {
			part := &parts[taskIndex-1]
			w.applyWrites(*part)
			clear(*part)
			*part = (*part)[:0]
			return
		}
		for index, changes := range batches {
			w.Stamp = firstStamp + Stamp(index)
			w.applyOutcomes(changes.Outcomes)
			w.applyDeadlines(changes.Writes)
		}
	}
	if writerCount == 1 {
		for taskIndex := range 1 + partCount {
			runTask(&g.writers[0], taskIndex)
		}
		return
	}
	runInParallel(g.writers[:writerCount], 1+partCount, runTask)
}

// runInParallel runs each task with one of writers. The caller takes tasks too, so it never waits for a goroutine that
// has not started.
func runInParallel(writers []writer, taskCount int, runTask func(w *writer, taskIndex int)) {
	var startedCount atomic.Int32
	var done sync.WaitGroup
	done.Add(taskCount)
	work := func(w *writer) {
		for taskIndex := int(startedCount.Add(1)) - 1; taskIndex < taskCount; taskIndex = int(startedCount.Add(1)) - 1 {
			runTask(w, taskIndex)
			done.Done()
		}
	}
	for index := 1; index < len(writers); index++ {
		go work(&writers[index])
	}
	work(&writers[0])
	done.Wait()
}
