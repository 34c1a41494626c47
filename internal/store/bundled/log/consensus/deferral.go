package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A deferred entry is in the leader's log at once, but its append message and its write wait for the next entry that
// is not deferred, or for the next tick. They then share one message and one sync on each replica. Raft allows any
// delay of either. See journal/message-count.md.

// maxDeferredBytes limits the data that the next entry waits for.
const maxDeferredBytes = 64 << 10

// deferral is the part of a leader that holds deferred entries back.
type deferral struct {
	// isProposing says that Raft's output is that of a proposal.
	isProposing bool
	// deferredAppends has at most one message per follower.
	deferredAppends []*raftpb.Message
	deferredBytes   int
}

// proposeDeferred is propose for a deferred entry.
func (r *replica) proposeDeferred(data []byte) (position, error) {
	if r.deferredBytes+len(data) > maxDeferredBytes {
		return r.propose(data, false)
	}
	isWriteDue := r.open.isDirty && !r.open.isDeferred
	appended, err := r.appendProposal(data, false)
	if err == nil {
		r.deferredBytes += len(data)
		r.open.isDeferred = !isWriteDue
	}
	return appended, err
}

// deferAppend reports whether it has taken message. Otherwise the caller sends it, and it follows the earlier
// messages of its link.
func (r *replica) deferAppend(message *raftpb.Message, isCommitOnly bool) bool {
	if message.GetType() != raftpb.MsgApp && message.GetType() != raftpb.MsgSnap {
		return false
	}
	isDeferrable := r.isProposing && len(message.Entries) > 0
	index := slices.IndexFunc(r.deferredAppends, func(deferred *raftpb.Message) bool {
		return deferred.GetTo() == message.GetTo()
	})
	if index < 0 {
		if isDeferrable {
			message.Entries = slices.Clip(message.Entries)
			r.deferredAppends = append(r.deferredAppends, message)
		}
		return isDeferrable
	}
	switch deferred := r.deferredAppends[index]; {
	case isCommitOnly:
		// Reads wait for the commit index, so it passes the deferred entries.
		message.Index, message.LogTerm = deferred.Index, deferred.LogTerm
	case isDeferrable && message.GetIndex() == deferred.GetIndex()+uint64(len(deferred.Entries)):
		deferred.Entries, deferred.Commit = append(deferred.Entries, message.Entries...), message.Commit
		return true
	default:
		r.releaseDeferred()
	}
	return false
}

// releaseDeferred sends and writes the deferred entries.
func (r *replica) releaseDeferred() {
	for _, message := range r.deferredAppends {
		r.sendRaftMessage(message, false)
	}
	clear(r.deferredAppends)
	r.deferredAppends, r.deferredBytes, r.open.isDeferred = r.deferredAppends[:0], 0, false
}
