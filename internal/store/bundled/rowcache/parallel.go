package rowcache

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxWriters is the number of goroutines that may apply one batch.
	maxWriters = 6
	// minWritesPerWriter makes the work of a goroutine several times the cost of waking it.
	// Without a backlog nothing needs the throughput, and waking threads only delays other work.
	minWritesPerWriter               = 128
	minWritesPerWriterWithoutBacklog = 512
	// minPartitionBlocks is the directory size from which blocks spread writes evenly enough.
	minPartitionBlocks = 16
)

// writerGroup applies one batch with several writers.
type writerGroup struct {
	writers [maxWriters]writer
	// parts has the writes of each writer.
	parts      [maxWriters][]*store.Write
	isCaughtUp atomic.Bool
}

// partition divides writes by key range, so that writes to one key stay in order and writers rarely
// share a segment. It returns the number of parts.
func (g *writerGroup) partition(writes []store.Write) int {
	partSize := minWritesPerWriter
	if g.isCaughtUp.Load() {
		partSize = minWritesPerWriterWithoutBacklog
	}
	partCount := min(max(len(writes)/partSize, 1), maxWriters)
	for index := 0; index < len(writes) && partCount > 1; index++ {
		if writes[index].Kind == txn.MutationDeleteRange {
			partCount = 1
		}
	}
	root := g.writers[0].rows.table.root.Load()
	for index := range writes {
		write, part := &writes[index], 0
		if partCount > 1 {
			if part = root.search(write.Key, false); len(root.items) < minPartitionBlocks {
				part += root.items[part].search(write.Key, false)
			}
			part %= partCount
		}
		g.parts[part] = append(g.parts[part], write)
	}
	// Empty parts move to the end.
	usedCount := 0
	for index := range partCount {
		if len(g.parts[index]) > 0 {
			g.parts[usedCount], g.parts[index] = g.parts[index], g.parts[usedCount]
			usedCount++
		}
	}
	return max(usedCount, 1)
}

func (g *writerGroup) applyChanges(changes *store.Changes) {
	partCount := g.partition(changes.Writes)
	if partCount == 1 {
		g.applyPart(0, changes)
		return
	}
	// The caller takes parts too, so it never waits for a goroutine that has not started.
	var nextPart atomic.Int32
	var done sync.WaitGroup
	done.Add(partCount)
	work := func() {
		for part := int(nextPart.Add(1)) - 1; part < partCount; part = int(nextPart.Add(1)) - 1 {
			g.applyPart(part, changes)
			done.Done()
		}
	}
	for range min(partCount, runtime.GOMAXPROCS(0)) - 1 {
		go work()
	}
	work()
	done.Wait()
}

// applyPart applies one part. The first part, which starts earliest, includes the outcomes and deadlines.
func (g *writerGroup) applyPart(part int, changes *store.Changes) {
	g.writers[part].applyWrites(g.parts[part])
	clear(g.parts[part])
	g.parts[part] = g.parts[part][:0]
	if part == 0 {
		g.writers[part].applyOutcomes(changes.Outcomes)
		g.writers[part].applyDeadlines(changes.Writes)
	}
}
