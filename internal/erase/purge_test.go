package erase

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestLogIsReleasedOnlyBehindArchivers(t *testing.T) {
	const nextSequence = 10
	behind, current := new(uint64(nextSequence-1)), new(uint64(nextSequence))
	for name, test := range map[string]struct {
		results    [2]*pb.PurgeResult
		isReleased bool
	}{
		"no archiver":     {[2]*pb.PurgeResult{{}, {}}, true},
		"current":         {[2]*pb.PurgeResult{{ArchivedSequence: current}, {}}, true},
		"one of two lags": {[2]*pb.PurgeResult{{ArchivedSequence: current}, {ArchivedSequence: behind}}, false},
		"stopped":         {[2]*pb.PurgeResult{{}, {DisconnectedSequence: behind}}, false},
		"moved":           {[2]*pb.PurgeResult{{ArchivedSequence: current}, {DisconnectedSequence: behind}}, true},
		"moved and ended": {[2]*pb.PurgeResult{{DisconnectedSequence: current}, {DisconnectedSequence: behind}}, true},
		"second archive stopped": {[2]*pb.PurgeResult{
			{ArchivedSequence: current, ArchiveSequences: map[string]uint64{"local": *current}},
			{DisconnectedSequence: behind, ArchiveSequences: map[string]uint64{"remote": *behind}},
		}, false},
		"same archive moved": {[2]*pb.PurgeResult{
			{ArchivedSequence: current, ArchiveSequences: map[string]uint64{"local": *current}},
			{DisconnectedSequence: behind, ArchiveSequences: map[string]uint64{"local": *behind}},
		}, true},
		"store is unknown": {[2]*pb.PurgeResult{{}, nil}, false},
	} {
		p := &purge{nextSequence: nextSequence, peers: map[string]*peer{}}
		members := []*pb.Member{{Address: "a"}, {Address: "b"}}
		for index, result := range test.results {
			answer := &peer{result: result, lastAnswerTime: time.Now(), err: txn.ErrUnavailable}
			if result != nil {
				answer.err, result.NeedsRelease = nil, true
			}
			p.peers[members[index].Address] = answer
		}
		if r := p.combineAnswers(members); r.needsRelease {
			require.Equal(t, test.isReleased, p.releaseLog(t.Context(), r) == nil, name)
		}
		require.Equal(t, test.isReleased, p.releasedSequence == nextSequence, name)
	}
}
