package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestAvoidedProcessDelaysOnlyNewClientsOfVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureDelay := func(isAvoided bool, version uint8, candidate *pb.Candidate) time.Duration {
			s, start := &Server{}, time.Now()
			s.isAvoided.Store(isAvoided)
			s.delayNewClient(t.Context(), &session{conn: &wire.Conn{Version: version}, candidate: candidate})
			return time.Since(start)
		}
		require.Equal(t, store.AvoidanceDelay, measureDelay(true, 1, nil))
		require.Zero(t, measureDelay(false, 1, nil))
		require.Zero(t, measureDelay(true, 2, nil))
		require.Zero(t, measureDelay(true, 1, &pb.Candidate{}))
	})
}
