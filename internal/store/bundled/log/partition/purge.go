package partition

import (
	"context"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// LogPurge removes the batches through a sequence, and their entries, from the files of the local replicas. It only
// adds truncation points. RunTruncation decides as always whether the copies of shards can do without the records.
type LogPurge struct {
	set         *Set
	sequence    uint64
	retirements map[*Replica]*consensus.Retirement
}

// NewLogPurge returns the purge of the batches through sequence.
func (s *Set) NewLogPurge(sequence uint64) *LogPurge {
	return &LogPurge{set: s, sequence: sequence, retirements: map[*Replica]*consensus.Retirement{}}
}

// Advance returns nil if no local replica has any of the records, and store.ErrLogRetained while a truncation is due.
func (p *LogPurge) Advance(ctx context.Context) (pending error) {
	for _, local := range p.set.GetReplicas() {
		if err := p.advanceReplica(ctx, local); err != nil && !errors.Is(pending, store.ErrLogRetained) {
			pending = fmt.Errorf("partition %d: %w", local.partition, err)
		}
	}
	return pending
}

func (p *LogPurge) advanceReplica(ctx context.Context, local *Replica) (err error) {
	retirement := p.retirements[local]
	if retirement == nil {
		if retirement, err = p.retireFiles(ctx, local); err != nil {
			return err
		}
		p.retirements[local] = retirement
	}
	if err := local.applied.WaitFor(ctx, retirement.LastIndex, timing.ResponseTimeout); err != nil {
		return err
	} else if local.prepareTruncation(retirement.LastIndex) {
		return store.ErrLogRetained
	} else if !retirement.IsComplete() {
		return txn.ErrUnavailable.Withf("old log files are not deleted yet")
	}
	return nil
}

// retireFiles first waits for the records, which would otherwise reach a new file.
func (p *LogPurge) retireFiles(ctx context.Context, local *Replica) (*consensus.Retirement, error) {
	state := p.set.config.Cluster.GetState()
	if state.GetSequence() < p.sequence {
		return nil, txn.ErrUnavailable.Withf("batch %d is not known yet", p.sequence)
	}
	err := local.entries.published.WaitFor(ctx, store.GetCursor(state, local.partition), timing.ResponseTimeout)
	if err == nil && local.partition == 0 {
		err = local.batches.published.WaitFor(ctx, p.sequence, timing.ResponseTimeout)
	}
	if err != nil {
		return nil, err
	}
	return local.Log.RetireFiles()
}

// prepareTruncation adds a truncation point at or after logIndex, which is applied, unless there is one. It reports
// whether the log still has that index.
func (r *Replica) prepareTruncation(logIndex uint64) (isRetained bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isInSeries := r.openSeriesTerm != 0 && r.openSeriesTerm >= r.appliedTerm.Load()
	if r.truncationPoints[len(r.truncationPoints)-1].logIndex < logIndex && !isInSeries {
		r.truncationPoints = append(r.truncationPoints, r.newTruncationPoint(r.lastApplied))
	}
	return r.truncationPoints[0].logIndex < logIndex
}
