package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// pollInterval is how long a call waits for changes.
	pollInterval = txn.ProgressInterval
	// maxRenewalAge is the age of a lease from which it is renewed before changes are returned.
	maxRenewalAge = pollInterval * 3 / 2
	// minRoundWait also separates the reads of a member that waits for partitions.
	minRoundWait = 100 * time.Millisecond
	// A member that waits for the others at a range delete reads their positions at intervals that double between these.
	minBarrierInterval, maxBarrierInterval = time.Millisecond, 64 * time.Millisecond
	// minCatchUpLag is the number of versions from which a member gets a reader of its own.
	minCatchUpLag = 1 << 18
	// maxIdleLag exceeds the longest interval between the progress marks of a watch.
	maxIdleLag = 6 * txn.ProgressInterval
)

// Consume returns the changes that follow the stored position of a member, or none after about pollInterval. It returns
// the same changes again until their checkpoint is committed, so it can be repeated on any node.
func (c *Coordinator) Consume(ctx context.Context, request txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	request.MaxChanges = cmp.Or(request.MaxChanges, txn.DefaultConsumeChanges)
	request.Lease = cmp.Or(request.Lease, txn.DefaultConsumerLease)
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	p := &poll{Coordinator: c, request: &request, deadline: time.Now().Add(pollInterval), barrierInterval: minBarrierInterval}
	for {
		if response, err := p.runRound(ctx); response != nil || err != nil {
			return response, err
		}
	}
}

// poll is one call of Consume.
type poll struct {
	*Coordinator
	request         *txn.ConsumeRequest
	deadline        time.Time
	barrierInterval time.Duration
	// wasMember says that this call has read or written the record of its member.
	wasMember bool
}

// runRound acts on one snapshot of the consumer. It returns neither a response nor an error if it needs another.
func (p *poll) runRound(ctx context.Context) (*txn.ConsumeResponse, error) {
	states, _, err := loadStates(ctx, p.database.Scan, p.request.Name)
	if err != nil {
		return nil, err
	} else if len(states) == 0 {
		return nil, txn.ErrInvalidArgument.Withf("consumer %q does not exist", p.request.Name)
	}
	s := states[0]
	if err := s.checkPartitions(); err != nil {
		return nil, err
	}
	isMember := slices.ContainsFunc(s.members, func(member *record) bool { return member.member == p.request.Member })
	if p.wasMember && !isMember && !p.request.Leave {
		// The caller may have abandoned this call and left. A new record would hold partitions for a whole lease.
		return &txn.ConsumeResponse{}, nil
	}
	p.wasMember = isMember
	plan, err := s.planAssignment(p.request)
	switch {
	case err != nil:
		return nil, err
	case len(plan.writes) > 0:
		version, err := p.commitCheckpoints(ctx, plan.writes...)
		p.wasMember = isMember || version != 0
		return nil, err
	case p.request.Leave:
		p.streams.closeStream(newStreamKey(s, p.request.Member))
		return &txn.ConsumeResponse{}, nil
	}
	if err := p.requestRecording(ctx, s.name, s.definition); err != nil {
		return nil, err
	}
	// A call whose reads have used up its wait must still return changes.
	waitTime := max(time.Until(p.deadline), minRoundWait)
	if plan.isIncomplete {
		waitTime = minRoundWait
	}
	selected := newSelection(s, plan.own.partitions, p.request.MaxChanges)
	if plan.own.partitions == 0 {
		wakeup.Sleep(ctx, waitTime)
	} else if err := p.selectChanges(ctx, s, selected, waitTime); err != nil {
		return nil, err
	}
	return p.finishRound(ctx, s, plan.own, selected)
}

func (p *poll) selectChanges(ctx context.Context, s *state, selected *selection, waitTime time.Duration) error {
	key, oldest := newStreamKey(s, p.request.Member), s.positions.findMinimum(selected.partitions)
	if s.head.Version-oldest.Version > minCatchUpLag {
		ctx = txn.WithCatchUp(ctx)
	}
	isBehind := s.head.Time-oldest.Time > maxIdleLag.Microseconds()
	source, err := p.streams.takeStream(ctx, p.database, key, selected.partitions, oldest.Version, isBehind)
	if err != nil {
		return err
	}
	source.addHead(s.head)
	if err := source.fillSelection(ctx, selected, waitTime); err != nil {
		source.watcher.Close()
		if len(selected.events) == 0 && errors.Is(err, txn.ErrHistoryTruncated) {
			return newGapError(s.name, &selected.positions, err)
		} else if len(selected.events) == 0 {
			return err
		}
		// The next call gets the error again, once these changes are committed.
		return nil
	}
	if selected.isFull {
		source.startReadAhead()
	}
	p.streams.returnStream(key, source)
	return nil
}

// newGapError names the lowest position of the consumer, because a higher one would skip the changes of some keys.
func newGapError(name string, positions *positionTable, cause error) error {
	lowest := positions.findMinimum(allPartitions).Version
	highest := slices.MaxFunc(positions[:], func(a, b position) int { return cmp.Compare(a.Version, b.Version) }).Version
	description := fmt.Sprintf("consumer %q cannot continue after version %d", name, lowest)
	if highest > lowest {
		description += fmt.Sprintf(", and has consumed some keys through version %d", highest)
	}
	return txn.ErrHistoryTruncated.Withf("%s: %v; to skip the gap, delete it and create it with a later after_version", description, cause)
}

// finishRound returns the selected changes. Without any, it stores the progress of own itself.
func (p *poll) finishRound(ctx context.Context, s *state, own *record, selected *selection) (*txn.ConsumeResponse, error) {
	now, hasChanges := p.getTime(), len(selected.events) > 0
	isLeaseOld := now-own.RenewTime > maxRenewalAge.Microseconds()
	own.renewLease(now, p.request.Lease)
	own.IsIdle = false
	if hasChanges {
		if isLeaseOld {
			var err error
			if own.version, err = p.commitCheckpoints(ctx, own.newCheckpoint(&s.positions)); own.version == 0 {
				return nil, err
			}
		}
		return &txn.ConsumeResponse{Events: selected.events, Checkpoint: own.newCheckpoint(&selected.positions)}, nil
	}
	isOver, reached := !time.Now().Before(p.deadline), selected.positions.findMinimum(own.partitions)
	isAwaited := selected.isFull && reached.Version > s.positions.findMinimum(own.partitions).Version
	if isOver || isAwaited {
		own.IsIdle = !selected.isFull && selected.hasTime && now-reached.Time < maxIdleLag.Microseconds()
		if _, err := p.commitCheckpoints(ctx, own.newCheckpoint(&selected.positions)); err != nil {
			return nil, err
		}
	} else if selected.isFull {
		wakeup.Sleep(ctx, p.barrierInterval)
		p.barrierInterval = min(2*p.barrierInterval, maxBarrierInterval)
	}
	if isOver {
		return &txn.ConsumeResponse{}, nil
	}
	return nil, nil
}
