package engine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction keeps the rows of every snapshot that was open at its start, however long it runs. One tombstone can
// make it copy any amount of deleted rows that way, beyond EstimateCompactionBytes. So the engine interrupts such a
// compaction once those snapshots are closed, and Pebble's next attempt drops the rows.
// See journal/bugs/compaction-copied-deleted-rows.md.

const (
	// A compaction is interrupted if it reads at least minStaleTables tables, and one table's tombstones delete
	// 1/staleGarbageDivisor of that. Pebble's estimate for single keys can be half of their size.
	minStaleTables      = 4
	staleGarbageDivisor = 3
)

var errStaleCompaction = errors.New("the compaction copies rows that no snapshot needs any more")

// staleCompactionFinder belongs to runForcedCompactions.
type staleCompactionFinder struct {
	engine *Engine
	// jobIDs has the compaction that each existing table has interrupted. It interrupts no other, so there is progress.
	jobIDs map[pebble.TableNum]int
}

// interruptIfDue makes the open outputs of all compactions fail if one is stale, since a file does not tell its job.
func (f *staleCompactionFinder) interruptIfDue(sample *pebble.Metrics) error {
	e := f.engine
	large := e.compactions.listLarge(minStaleTables * e.options.getTableBytes())
	if len(large) == 0 {
		return nil
	}
	levels, err := e.db.SSTables()
	jobIDs := map[pebble.TableNum]int{}
	for _, level := range levels {
		for _, table := range level {
			jobID, hasInterrupted := f.jobIDs[table.FileNum]
			if hasInterrupted {
				jobIDs[table.FileNum] = jobID
			}
			job, isInput := large[table.FileNum]
			if isInput && (!hasInterrupted || jobID == job.id) && table.LargestSeqNum < sample.Snapshots.EarliestSeqNum &&
				getGarbageBytes(table)*staleGarbageDivisor >= job.inputBytes {
				jobIDs[table.FileNum] = job.id
				e.compactionGeneration.Add(1)
			}
		}
	}
	f.jobIDs = jobIDs
	return err
}

// compactionJob is a compaction in progress.
type compactionJob struct {
	id         int
	inputBytes uint64
}

// listLarge returns the compactions in progress that read at least minBytes, by each of their input tables.
func (t *compactionTracker) listLarge(minBytes uint64) map[pebble.TableNum]compactionJob {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	jobs := map[pebble.TableNum]compactionJob{}
	for _, info := range t.running {
		job, numbers := compactionJob{id: info.JobID}, []pebble.TableNum(nil)
		for _, level := range info.Input {
			for _, table := range level.Tables {
				job.inputBytes, numbers = job.inputBytes+table.Size, append(numbers, table.FileNum)
			}
		}
		for index := 0; index < len(numbers) && job.inputBytes >= minBytes; index++ {
			jobs[numbers[index]] = job
		}
	}
	return jobs
}
