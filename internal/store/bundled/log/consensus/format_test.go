package consensus

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
)

var isUpdatingGolden = flag.Bool("update", false, "rewrite the golden files")

func newGoldenSnapshot() *logpb.Snapshot {
	return &logpb.Snapshot{GroupId: 7, Index: 1, Term: 1, Data: []byte("state"), Membership: &logpb.Membership{
		Index: 1, LastId: 1, Members: []*logpb.Member{{Id: 1, Name: "store-0", Address: "127.0.0.1:7500"}},
	}}
}

func newGoldenMessage() *logpb.Message {
	return &logpb.Message{
		Kind:       logpb.Kind_KIND_RAFT,
		GroupId:    7,
		Health:     uint32(healthCatchingUp | healthStopping),
		Sequence:   9,
		RaftType:   int32(raftpb.MsgApp),
		From:       1,
		To:         2,
		Term:       3,
		LogTerm:    4,
		Index:      5,
		Commit:     6,
		Entries:    []*logpb.Entry{{Term: 3, IsMembership: true, Data: []byte("data")}},
		Reject:     true,
		RejectHint: 8,
		Context: []byte(
			"context",
		),
		Snapshot:     newGoldenSnapshot(),
		IsCommitOnly: true,
		LastIndex:    10,
		LastTerm:     11,
		Name:         "store-0",
		Memberships: []*logpb.Membership{
			{Index: 12, Members: []*logpb.Member{{IsLearner: true}}},
		},
		IsForced:  true,
		Addresses: []string{"a"},
	}
}

func readGoldenFile(t *testing.T, name string, expected []byte) []byte {
	path := filepath.Join("testdata", name)
	if *isUpdatingGolden {
		require.NoError(t, os.WriteFile(path, expected, 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, stored, expected)
	return stored
}

func FuzzMessage(f *testing.F) {
	encoded, _ := newGoldenMessage().MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, body []byte) {
		if message, err := decodeMessage(body); err == nil && message.Kind == logpb.Kind_KIND_RAFT {
			converted := encodeRaftMessage(decodeRaftMessage(message))
			require.Equal(t, message.Term, converted.Term)
			require.Len(t, converted.Entries, len(message.Entries))
		}
	})
}

func TestGoldenMessage(t *testing.T) {
	encoded, err := newGoldenMessage().MarshalVT()
	require.NoError(t, err)
	decoded, err := decodeMessage(readGoldenFile(t, "message-v1.bin", encoded))
	require.NoError(t, err)
	require.True(t, decoded.EqualVT(newGoldenMessage()))
}

// addLearnerChange is a raftpb.ConfChange that adds learner 2, as in the golden segment of package wal.
const addLearnerChange = "\x10\x03\x18\x02\x22\x02\x18\x02"

func newMembershipContents(change []byte) *wal.Contents {
	return &wal.Contents{
		Snapshot: newGoldenSnapshot(), State: wal.State{Term: 2, Vote: 3, Commit: 1, LastIndex: 2},
		Entries: []wal.StoredEntry{{Term: 2, Size: len(change), IsMembership: true, Data: change}},
	}
}

func TestRestoredLogHasStoredStateAndMemberships(t *testing.T) {
	log, state, err := restoreEntryLog(newMembershipContents([]byte(addLearnerChange)))
	require.NoError(t, err)
	require.Equal(t, hardState{term: 2, vote: 3, commit: 1}, state)
	require.Equal(t, uint64(1), log.getMembership(1).LastId)
	require.Equal(t, uint64(2), log.getMembership(2).LastId)
}

func FuzzMembershipEntry(f *testing.F) {
	f.Add([]byte(addLearnerChange))
	f.Fuzz(func(t *testing.T, change []byte) {
		if log, _, err := restoreEntryLog(newMembershipContents(change)); err == nil {
			require.Equal(t, uint64(2), log.getMembership(2).Index)
		}
	})
}
