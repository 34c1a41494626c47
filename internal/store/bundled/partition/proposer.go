package partition

import (
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var errProposalTimeout = txn.ErrUnavailable.Withf("no store quorum committed the record within %s",
	timing.RequestTimeout)

type proposal struct {
	data      record
	deadline  time.Time
	done      resultFunc
	sendCount int
}

// proposer sends records to a leader in order. When one fails or the leader changes, it sends all
// outstanding records again, in order, so a record may be committed more than once.
type proposer struct {
	link         membership.LinkKind
	selectLeader func() membership.Leader
	getReplica   func(partition uint32) *Replica
	// multicaster is nil unless the records also go to the followers.
	multicaster *multicaster

	mutex       sync.Mutex
	outstanding []*proposal
	// The first sentCount outstanding records were sent to leader in this generation.
	sentCount    int
	leader       membership.Leader
	generation   uint64
	isBackingOff bool
	isClosed     bool
}

// add queues a record for the next dispatch. It does not call done.
func (p *proposer) add(data record, deadline time.Time, done resultFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		go done(nil, waitlist.ErrClosed)
		return
	}
	p.outstanding = append(p.outstanding, &proposal{data: data, deadline: deadline, done: done})
}

func (p *proposer) submit(data record, done resultFunc) {
	p.add(data, time.Now().Add(timing.RequestTimeout), done)
	p.dispatch()
}

// dispatch sends the records that the current leader has not been sent.
func (p *proposer) dispatch() {
	p.mutex.Lock()
	if current := p.selectLeader(); current != p.leader {
		p.leader, p.sentCount, p.isBackingOff = current, 0, false
		p.generation++
	}
	caller := p.leader.Peer.GetLink(p.link)
	for ; !p.isBackingOff && p.sentCount < len(p.outstanding); p.sentCount++ {
		item, generation := p.outstanding[p.sentCount], p.generation
		done := func(state *pb.State, err error) { p.complete(item, generation, state, err) }
		if err := p.send(item, caller, done); transport.IsRetryable(err) {
			p.backOff()
			break
		} else if err != nil {
			go done(nil, err)
		}
	}
	p.mutex.Unlock()
	if caller != nil {
		caller.Flush()
	}
}

func (p *proposer) send(item *proposal, caller *wire.Caller, done resultFunc) error {
	switch local := p.getReplica(p.leader.Partition); {
	case p.leader.IsLocal && local != nil:
		data := item.data
		item.sendCount++
		if item.sendCount > 1 {
			// The log owns the bytes of an earlier attempt.
			data = slices.Clone(data)
		}
		return local.propose(data, nil, done)
	case caller != nil:
		item.sendCount++
		request := &clusterpb.ProposeRequest{Partition: p.leader.Partition, Record: item.data}
		if p.multicaster != nil {
			request.Holders = p.multicaster.sendToFollowers(p.leader, item.data)
		}
		start := caller.Start
		if item.data.isLarge() {
			start = caller.StartLarge
		}
		start(wire.Frame{Type: transport.TypePropose}, request, func(frame wire.Frame, err error) {
			var result clusterpb.ProposeResult
			if err == nil {
				err = caller.Parse(frame, &result)
			}
			if err == nil {
				err = wire.DecodeError(result.Error)
			}
			if len(request.Holders) > 0 && len(result.RedundantHolders) > 0 {
				p.multicaster.suspendFollowers(result.RedundantHolders)
			}
			done(result.State, err)
		})
		return nil
	default:
		return membership.ErrNoLeader
	}
}

// backOff starts a new generation after a delay. It requires p.mutex.
func (p *proposer) backOff() {
	p.generation++
	p.sentCount, p.isBackingOff = 0, true
	time.AfterFunc(timing.MinRetryDelay, func() {
		p.mutex.Lock()
		p.isBackingOff = false
		p.mutex.Unlock()
		p.dispatch()
	})
}

func (p *proposer) complete(item *proposal, generation uint64, state *pb.State, err error) {
	p.mutex.Lock()
	index := slices.Index(p.outstanding, item)
	// A gap is definite only if no earlier record can have been lost.
	mustRetry := transport.IsRetryable(err) ||
		(errors.Is(err, txn.ErrBatchGap) && (index > 0 || generation != p.generation))
	if index < 0 || mustRetry {
		if index >= 0 && generation == p.generation {
			p.backOff()
		}
		p.mutex.Unlock()
		return
	}
	p.outstanding = slices.Delete(p.outstanding, index, index+1)
	if index < p.sentCount {
		p.sentCount--
	}
	if err != nil && item.sendCount > 1 && txn.AsError(err).Code == txn.CodeResourceExhausted {
		// A refusal promises that nothing was appended, which another attempt may have done.
		err = txn.ErrUnavailable.Withf("retry was refused: %v", err)
	}
	p.mutex.Unlock()
	item.done(state, err)
}

// tick follows a change of the leader and fails the records that have timed out.
func (p *proposer) tick(now time.Time) {
	p.dispatch()
	p.expire(now)
}

// expire fails the records whose deadline has passed, including those that their callbacks add.
func (p *proposer) expire(now time.Time) {
	for {
		p.mutex.Lock()
		if len(p.outstanding) == 0 || (!p.isClosed && now.Before(p.outstanding[0].deadline)) {
			p.mutex.Unlock()
			return
		}
		item := p.outstanding[0]
		p.outstanding = slices.Delete(p.outstanding, 0, 1)
		p.sentCount = max(p.sentCount-1, 0)
		p.mutex.Unlock()
		item.done(nil, errProposalTimeout)
	}
}

// close fails all current and future records.
func (p *proposer) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.expire(time.Now())
}

// ServePropose appends a record that a peer forwarded.
func (s *Set) ServePropose(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.ProposeRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if len(request.Holders) > maxHolders {
		return txn.ErrMalformed.Withf("proposal has %d holders, limit is %d", len(request.Holders), maxHolders)
	}
	local, err := s.RequireReplica(request.Partition)
	if err != nil {
		return err
	}
	copies := local.Log.NewCopies(request.Record, crc32.ChecksumIEEE([]byte(conn.Peer.Name)), request.Holders)
	err = local.propose(request.Record, copies, func(state *pb.State, err error) {
		frame.Release()
		result := &clusterpb.ProposeResult{State: state, Error: wire.EncodeError(err)}
		if err == nil {
			isReferenced := func(address string) bool { return local.Log.IsReferenced(copies, address) }
			result.RedundantHolders = slices.DeleteFunc(request.Holders, isReferenced)
		}
		conn.Reply(frame, result, nil)
	})
	if errors.Is(err, txn.ErrMalformed) {
		return conn.ReportMalformed(frame, err)
	}
	return err
}
