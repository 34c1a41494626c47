package barrier

import (
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ServeProbe answers a peer's transport.TypeProbeTerm request.
func (b *Quorum) ServeProbe(conn *wire.Conn, frame wire.Frame) error {
	if len(frame.Body) > maxProbeBytes {
		return txn.ErrMalformed.Withf("probe has %d bytes, limit is %d", len(frame.Body), maxProbeBytes)
	}
	var request clusterpb.Probe
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if request.Mode > uint32(consensus.ReadUnconfirmed) {
		return txn.ErrMalformed.Withf("probe has unknown mode %d", request.Mode)
	}
	b.castVote(consensus.ReadMode(request.Mode), request.Queries, true, func(reply *clusterpb.ProbeReply, err error) {
		conn.Reply(frame, reply, err)
	})
	return nil
}

// castVote calls done, possibly on the calling goroutine, with the vote of the local replica of partition 0, once the
// index of that vote is applied. isPaced says that the probe counts toward maxProbeRate.
func (b *Quorum) castVote(
	mode consensus.ReadMode, queries [][]byte, isPaced bool, done func(*clusterpb.ProbeReply, error),
) {
	local, err := b.replicas.RequireReplica(0)
	if err != nil {
		done(nil, err)
		return
	}
	vote, isValid := local.Log.GetReadVote(mode)
	if !isValid || (vote.IsLeader && local.GetAppliedTerm() != vote.Term) {
		done(nil, membership.ErrNoLeader)
		return
	}
	reply, start, voteWait := encodeVote(&vote), time.Now(), followerVoteWait
	if vote.IsLeader {
		voteWait = leaderVoteWait
	}
	if isPaced {
		reply.Interval = uint32(b.intervals.addProbe(start).Microseconds())
	}
	if vote.Index == 0 {
		done(reply, nil)
		return
	}
	local.NotifyHead(vote.Index, func(committed partition.Head, err error) {
		appliedTime := time.Now()
		voteWait.Observe(appliedTime.Sub(start).Seconds())
		reply.Head = &clusterpb.Head{Sequence: committed.Sequence, Version: committed.Version, RoleGeneration: local.GetRoleGeneration()}
		switch {
		case err != nil:
			done(nil, err)
		case len(queries) == 0:
			done(reply, nil)
		default:
			b.index.Answer(committed, queries, func(writes *clusterpb.RecentWrites) {
				recentWritesWait.Observe(time.Since(appliedTime).Seconds())
				reply.Writes = writes
				done(reply, nil)
			})
		}
	})
}

func encodeVote(vote *consensus.ReadVote) *clusterpb.ProbeReply {
	return &clusterpb.ProbeReply{
		Term: vote.Term, IsFollower: !vote.IsLeader, Index: vote.Index, Voters: vote.Voters,
		PairedName: vote.PairedName, PairedIndex: vote.PairedIndex,
		AcknowledgedIndex: vote.AcknowledgedIndex, MembershipIndex: vote.MembershipIndex,
	}
}

func decodeVote(name string, reply *clusterpb.ProbeReply) consensus.ReadVote {
	if reply.Head == nil {
		return consensus.ReadVote{Name: name, Term: reply.Term}
	}
	return consensus.ReadVote{
		Name: name, Term: reply.Term, IsLeader: !reply.IsFollower, Index: reply.Index, Voters: reply.Voters,
		PairedName: reply.PairedName, PairedIndex: reply.PairedIndex,
		AcknowledgedIndex: reply.AcknowledgedIndex, MembershipIndex: reply.MembershipIndex,
	}
}
