package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// linkRaftTypes are the Raft messages that replicas exchange.
var linkRaftTypes = []raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
}

// decodeMessage parses and validates a frame body. The result aliases body.
func decodeMessage(body []byte) (*logpb.Message, error) {
	message := &logpb.Message{}
	if err := message.UnmarshalVTUnsafe(body); err != nil {
		return nil, err
	}
	if _, isKnown := logpb.Kind_name[int32(message.Kind)]; !isKnown || message.Kind == logpb.Kind_KIND_UNSPECIFIED {
		return nil, fmt.Errorf("unknown message kind %d", message.Kind)
	}
	if message.Kind == logpb.Kind_KIND_RAFT &&
		(!slices.Contains(linkRaftTypes, getRaftType(message)) || message.Term == 0) {
		return nil, fmt.Errorf("invalid Raft message of type %d and term %d", message.RaftType, message.Term)
	}
	needsSnapshot := message.Kind == logpb.Kind_KIND_BOOTSTRAP || getRaftType(message) == raftpb.MsgSnap
	if (needsSnapshot || message.Snapshot != nil) && message.Snapshot.GetMembership() == nil {
		return nil, fmt.Errorf("message of kind %v lacks a snapshot with a membership", message.Kind)
	}
	for _, entry := range message.Entries {
		if len(entry.Data) > MaxEntryBytes {
			return nil, fmt.Errorf("entry has %d bytes, limit is %d", len(entry.Data), MaxEntryBytes)
		}
		if block := entry.Block; block != nil && (!isAppend(message) || entry.IsMembership ||
			len(block.Header) != BlockHeaderBytes || len(block.Digest) != len(blockDigest{})) {
			return nil, fmt.Errorf("message of kind %v has an invalid block reference", message.Kind)
		}
	}
	return message, nil
}

func getRaftType(message *logpb.Message) raftpb.MessageType {
	return raftpb.MessageType(message.RaftType)
}

// isBulkMessage selects the link. Log contents use their own, so that heartbeats, votes,
// acknowledgements and read rounds never queue behind them.
func isBulkMessage(message *logpb.Message) bool {
	raftType := getRaftType(message)
	return raftType == raftpb.MsgApp || raftType == raftpb.MsgSnap || message.Kind == logpb.Kind_KIND_FETCH_REPLY ||
		message.Kind == logpb.Kind_KIND_SYNCED || message.Kind == logpb.Kind_KIND_BLOCK
}

func isAppend(message *logpb.Message) bool {
	return message.Kind == logpb.Kind_KIND_RAFT && getRaftType(message) == raftpb.MsgApp
}

func hasPlaceholders(message *logpb.Message) bool {
	return slices.ContainsFunc(message.Entries, func(entry *logpb.Entry) bool { return isPlaceholder(entry.Data) })
}

func isMembershipEntry(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

// newRaftEntry makes one allocation for the entry and the fields that it points to.
func newRaftEntry(index, term uint64, isMembership bool, data []byte) *raftpb.Entry {
	block := &struct {
		entry       raftpb.Entry
		index, term uint64
	}{index: index, term: term}
	block.entry.Index, block.entry.Term, block.entry.Data = &block.index, &block.term, data
	if isMembership {
		block.entry.Type = raftpb.EntryConfChange.Enum()
	}
	return &block.entry
}

func encodeEntries(entries []*raftpb.Entry) []*logpb.Entry {
	encoded := make([]*logpb.Entry, len(entries))
	for offset, entry := range entries {
		encoded[offset] = &logpb.Entry{Term: entry.GetTerm(), IsMembership: isMembershipEntry(entry), Data: entry.Data}
	}
	return encoded
}

func decodeEntries(message *logpb.Message) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(message.Entries))
	for offset, entry := range message.Entries {
		entries[offset] = newRaftEntry(message.Index+1+uint64(offset), entry.Term, entry.IsMembership, entry.Data)
	}
	return entries
}

func newRaftSnapshot(snapshot *logpb.Snapshot) *raftpb.Snapshot {
	// Marshalling fails only for proto2 required fields, which no message has.
	data, _ := snapshot.MarshalVT()
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
		Index: new(snapshot.Index), Term: new(snapshot.Term), ConfState: newConfState(snapshot.Membership),
	}}
}

// unwrapRaftSnapshot is the inverse of newRaftSnapshot, which produced every snapshot that Raft has.
func unwrapRaftSnapshot(wrapped *raftpb.Snapshot) *logpb.Snapshot {
	snapshot := &logpb.Snapshot{}
	_ = snapshot.UnmarshalVTUnsafe(wrapped.Data)
	return snapshot
}

func encodeRaftMessage(message *raftpb.Message) *logpb.Message {
	encoded := &logpb.Message{
		Kind: logpb.Kind_KIND_RAFT, RaftType: int32(message.GetType()), From: message.GetFrom(), To: message.GetTo(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Entries: encodeEntries(message.Entries), Reject: message.GetReject(), RejectHint: message.GetRejectHint(),
		Context: message.Context,
	}
	if message.Snapshot != nil {
		encoded.Snapshot = unwrapRaftSnapshot(message.Snapshot)
	}
	return encoded
}

func decodeRaftMessage(message *logpb.Message) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.RaftType), From: &message.From, To: &message.To,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Entries: decodeEntries(message), Reject: &message.Reject, RejectHint: &message.RejectHint,
		Context: message.Context,
	}
	if message.Snapshot != nil {
		decoded.Snapshot = newRaftSnapshot(message.Snapshot)
	}
	return decoded
}
