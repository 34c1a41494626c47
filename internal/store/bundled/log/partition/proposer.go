package partition

import (
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/resend"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// recordQueue sends records to a leader in order.
type recordQueue = resend.Queue[record, membership.Leader]

// proposer is the resend.Route of a recordQueue.
type proposer struct {
	link         membership.LinkKind
	selectLeader func() membership.Leader
	getReplica   func(partition uint32) *Replica
	// multicaster is nil unless the records also go to the followers.
	multicaster *multicaster
}

func (p *proposer) SelectTarget() membership.Leader { return p.selectLeader() }

func (p *proposer) IsReachable(leader membership.Leader) bool {
	return (leader.IsLocal && p.getReplica(leader.Partition) != nil) || leader.Peer.GetLink(p.link) != nil
}

func (p *proposer) Flush(leader membership.Leader) {
	if caller := leader.Peer.GetLink(p.link); caller != nil {
		caller.Flush()
	}
}

func (p *proposer) Send(leader membership.Leader, data record, sendCount int, done resend.DoneFunc) error {
	switch local, caller := p.getReplica(leader.Partition), leader.Peer.GetLink(p.link); {
	case leader.IsLocal && local != nil:
		// The log owns the bytes of an earlier attempt.
		if sendCount > 0 {
			data = slices.Clone(data)
		}
		return local.propose(data, nil, nil, done)
	case caller != nil:
		request := &clusterpb.ProposeRequest{Partition: leader.Partition, Record: data}
		if p.multicaster != nil {
			request.Holders = p.multicaster.sendToFollowers(leader, data)
		}
		start := caller.Start
		if data.isLarge() {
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

// ServePropose appends a record that a peer forwarded. followsProbe says that frame has arrived together with a probe.
func (s *Set) ServePropose(conn *wire.Conn, frame wire.Frame, followsProbe bool) error {
	var request clusterpb.ProposeRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if len(request.Holders) > maxHolders {
		return txn.ErrMalformed.Withf("proposal has %d holders, limit is %d", len(request.Holders), maxHolders)
	}
	var expanded record
	if conn.Peer.Service == transport.RelayServiceName {
		var err error
		if expanded, err = expandRelayedRecord(request.Record); err != nil {
			return err
		}
		s.relayedBytes.Add(uint64(len(expanded)))
	}
	local, err := s.RequireReplica(request.Partition)
	if err != nil {
		return err
	}
	copies := local.Log.NewCopies(request.Record, crc32.ChecksumIEEE([]byte(conn.Peer.Name)), request.Holders)
	// No verdict waits for the reply to entries.
	start, mayDelayReply := time.Now(), followsProbe && len(request.Record) >= recordHeaderBytes && record(request.Record).hasEntries()
	err = local.propose(request.Record, expanded, copies, func(state *pb.State, err error) {
		frame.Release()
		result := &clusterpb.ProposeResult{State: state, Error: wire.EncodeError(err)}
		if err == nil {
			s.proposalCount.Add(1)
			s.proposalNanoseconds.Add(int64(time.Since(start)))
			isReferenced := func(address string) bool { return local.Log.IsReferenced(copies, address) }
			result.RedundantHolders = slices.DeleteFunc(request.Holders, isReferenced)
		}
		if err == nil && mayDelayReply {
			conn.SendWithin(wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}, result, maxSharedReplyDelay)
		} else {
			conn.Reply(frame, result, nil)
		}
	})
	if errors.Is(err, txn.ErrMalformed) {
		return conn.ReportMalformed(frame, err)
	}
	return err
}

// TakeProposalDuration returns the mean time in which peers' records have committed since the previous call, or zero.
func (s *Set) TakeProposalDuration() time.Duration {
	return time.Duration(s.proposalNanoseconds.Swap(0) / max(s.proposalCount.Swap(0), 1))
}

// GetRelayedBytes returns what this process adds to its Report.EnqueuedBytes for the relays of hosts, which send no
// reports.
func (s *Set) GetRelayedBytes() uint64 { return s.relayedBytes.Load() }
