package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// scriptedBackend reports the values of describe for the whole seconds since start.
type scriptedBackend struct {
	store.Backend
	start    time.Time
	describe func(second uint64) (sequence, cursor, queueDepth uint64)
}

func (b *scriptedBackend) GetStatus(context.Context) *pb.StoreStatus {
	sequence, cursor, queueDepth := b.describe(uint64(time.Since(b.start) / time.Second))
	return &pb.StoreStatus{State: &pb.State{Sequence: sequence, Cursors: []uint64{7, cursor}}, QueueDepth: queueDepth}
}

func TestStatusWarnsOfAQueueWithoutProgress(t *testing.T) {
	const statusSecond = 10
	for name, c := range map[string]struct {
		describe  func(second uint64) (sequence, cursor, queueDepth uint64)
		isStalled bool
	}{
		"no batch":           {func(uint64) (uint64, uint64, uint64) { return 1, 1, 5 }, true},
		"only empty batches": {func(second uint64) (uint64, uint64, uint64) { return second, 1, 5 }, true},
		"empty queue":        {func(uint64) (uint64, uint64, uint64) { return 1, 1, 0 }, false},
		"backlog that moves": {func(second uint64) (uint64, uint64, uint64) { return second, second, 5 }, false},
		"first entry after an idle period": {
			func(second uint64) (uint64, uint64, uint64) { return second, second / (statusSecond + 1), 1 }, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &Server{store: &scriptedBackend{start: time.Now(), describe: c.describe}}
				require.Empty(t, s.getStatus(t.Context()).Warnings)
				time.Sleep(statusSecond * time.Second)
				warnings := s.getStatus(t.Context()).Warnings
				require.Equal(t, c.isStalled, len(warnings) > 0, "warnings are %q", warnings)
			})
		})
	}
}
