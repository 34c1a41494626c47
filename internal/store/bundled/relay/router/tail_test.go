package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestFewReadsAreLate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	countLateReads := func(drawLatency func() time.Duration) (lateCount int) {
		var meter tailMeter
		for range 100_000 {
			latency := drawLatency()
			if latency > meter.getLateDelay() {
				lateCount++
			}
			meter.observe(latency)
		}
		return lateCount
	}
	require.InDelta(t, 4000, countLateReads(func() time.Duration { return time.Duration(random.ExpFloat64() * 4e6) }), 500)
	require.Equal(t, 1, countLateReads(func() time.Duration { return time.Duration(4e6 + random.IntN(1e6)) }), "no tail")
}

func TestLateCallIsHedgedWithinHalfOfTheBudget(t *testing.T) {
	const lateDelay = 5 * time.Millisecond
	for _, test := range []struct {
		age              time.Duration
		missingPartCount int64
		expected         bool
	}{
		{age: 2 * lateDelay, expected: true},
		{age: -time.Minute},
		{age: 2 * lateDelay, missingPartCount: maxSavedHedges * partsPerHedge / 2},
	} {
		first := &membership.Peer{}
		part := &readPart{request: &pb.ReadRequest{}, triedCopies: 1, pendingCount: 1}
		call := &partCall{target: first, parts: []*readPart{part}, start: time.Now().Add(-test.age), isPaced: true}
		e := &partExecution{
			shards: damagedShards{}, budget: &hedgeBudget{}, ctx: t.Context(), calls: []*partCall{call},
			table: &routingTable{copies: [][]*membership.Peer{{first, nil}}}, returned: make(chan *partCall, 2),
		}
		e.budget.missingPartCount.Store(test.missingPartCount)
		e.hedgeLateCalls(lateDelay)
		require.Equal(t, test.expected, part.triedCopies == 3, "%+v", test)
	}
}
