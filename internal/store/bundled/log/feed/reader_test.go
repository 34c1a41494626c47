package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestReaderTriesTheBestSourceThatHasNotFailed(t *testing.T) {
	follower, standby, leader := &membership.Peer{}, &membership.Peer{}, &membership.Peer{}
	reader := &Reader{source: follower}
	reader.recordFailure()
	require.Same(t, standby, reader.selectCandidate([]*membership.Peer{standby, leader}), "the view has lost the follower")
	for _, expected := range []*membership.Peer{standby, leader, follower, standby} {
		reader.source = reader.selectCandidate([]*membership.Peer{follower, standby, leader})
		require.Same(t, expected, reader.source)
		reader.recordFailure()
	}
}
