package relay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// changingBackend learns of nextGeneration in the barrier of its next read.
type changingBackend struct {
	Backend
	generation, nextGeneration uint64
}

func (b *changingBackend) GetRoleGeneration() uint64 { return b.generation }

func (b *changingBackend) Read(_ context.Context, requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	b.generation = b.nextGeneration
	for range requests {
		results = append(results, &pb.ReadResult{})
	}
	return results
}

func TestRelayWithAStaleViewConfirmsFreshReadsOnlyForAPrimary(t *testing.T) {
	backend := &changingBackend{}
	server := &Server{backend: backend}
	server.view.Store(&pb.View{State: &pb.State{}})
	for _, step := range []struct {
		generation uint64
		expected   error
	}{{0, nil}, {1, txn.ErrStandby}, {3, txn.ErrStandby}, {4, txn.ErrUnavailable}, {4, nil}, {8, txn.ErrUnavailable}} {
		backend.nextGeneration = step.generation
		results := server.read(t.Context(), []*pb.ReadRequest{{}, {AcceptsLag: true}, {Version: new(uint64(1))}})
		require.ErrorIs(t, wire.DecodeError(results[0].Error), step.expected, "generation %d", step.generation)
		require.Nil(t, results[1].Error)
		require.Nil(t, results[2].Error)
	}
}
