package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

type avoidableBackend struct {
	store.Backend
	isAvoided bool
}

func (b *avoidableBackend) IsAvoided() bool { return b.isAvoided }

func TestProcessStaysPreferredThroughAnElection(t *testing.T) {
	backend, now := &avoidableBackend{}, time.Now()
	s := &Server{backend: backend}
	isAvoidedAfter := func(elapsed time.Duration, isBackendAvoided bool) bool {
		now, backend.isAvoided = now.Add(elapsed), isBackendAvoided
		s.updateAvoidance(now)
		return s.isAvoided.Load()
	}
	require.True(t, isAvoidedAfter(0, true), "a process that has never been ready")
	require.False(t, isAvoidedAfter(0, false))
	require.False(t, isAvoidedAfter(timing.ResponseTimeout/2, true))
	require.True(t, isAvoidedAfter(timing.ResponseTimeout, true))
}
