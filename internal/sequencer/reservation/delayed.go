package reservation

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
)

// A node of protocol 5 does not know txn.StatusRefused, and a node that has enqueued an entry twice cannot report it.
// Such an entry keeps its conflict instead, gets no position in a queue, and learns its verdict as late as a refusal.

// maxDelayedBytes limits the records of Table.delayed.
const maxDelayedBytes = 4 << 20

type delayedVerdict struct {
	store.Verdict
	releaseTime time.Duration
}

// delayedVerdicts is in order of releaseTime.
type delayedVerdicts struct {
	all  []delayedVerdict
	size int
}

// DelayVerdict reports whether t has copied verdict, which FinishBatch returns after MaxQueuedWait.
func (t *Table) DelayVerdict(verdict store.Verdict, now time.Duration) bool {
	d := &t.delayed
	if d.size >= maxDelayedBytes {
		return false
	}
	verdict.Record = slices.Clone(verdict.Record)
	d.all, d.size = append(d.all, delayedVerdict{verdict, now + MaxQueuedWait}), d.size+len(verdict.Record)
	t.Counts.Withheld++
	return true
}

func (d *delayedVerdicts) getDeadline() time.Duration {
	if len(d.all) == 0 {
		return NoDeadline
	}
	return d.all[0].releaseTime
}

// takeDue appends the verdicts that are due at now.
func (d *delayedVerdicts) takeDue(verdicts []store.Verdict, now time.Duration) []store.Verdict {
	for len(d.all) > 0 && d.all[0].releaseTime <= now {
		verdicts, d.size = append(verdicts, d.all[0].Verdict), d.size-len(d.all[0].Record)
		d.all[0], d.all = delayedVerdict{}, d.all[1:]
	}
	return verdicts
}
