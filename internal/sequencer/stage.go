package sequencer

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store"
)

// maxStageTasks exceeds the batches in flight, so only a stage without CPU makes the serial stage wait.
const maxStageTasks = 16

// stage runs tasks in order on its own goroutine. Commits and verdicts each have one, because they need an order
// but not the state of the machine. See journal/serial-stage.md.
type stage chan func()

func newStage() stage { return make(stage, maxStageTasks) }

// runTasks returns once s is closed.
func (s stage) runTasks() {
	for task := range s {
		task()
	}
}

// waitForTasks returns when the tasks that were sent before have finished.
func (s stage) waitForTasks() {
	finished := make(chan struct{})
	s <- func() { close(finished) }
	<-finished
}

func cloneVerdicts(verdicts []store.Verdict) []store.Verdict {
	byteCount := 0
	for _, verdict := range verdicts {
		byteCount += len(verdict.Record)
	}
	clones, records := slices.Clone(verdicts), make([]byte, 0, byteCount)
	for index, verdict := range verdicts {
		records = append(records, verdict.Record...)
		clones[index].Record = records[len(records)-len(verdict.Record):]
	}
	return clones
}
