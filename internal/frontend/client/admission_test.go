package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// nodeCapacity is in reads per second.
const nodeCapacity = 500

// limitedNode serves nodeCapacity reads per second, each after latency, and refuses like a real node.
type limitedNode struct {
	latency      time.Duration
	server       chan struct{}
	refusalCount atomic.Int64
}

func (n *limitedNode) Close() {}

func (n *limitedNode) Call(
	_ context.Context, _ frontend.Deadline, _ frontend.Method, _, response convert.Message,
) error {
	id := txn.NewID(time.Now().UnixMicro()).String()
	if message, isID := response.(*seqkvv1.NewTransactionIDResponse); isID {
		message.TransactionId = id
		return nil
	}
	select {
	case n.server <- struct{}{}:
	case <-time.After(frontend.AdmissionTimeout):
		n.refusalCount.Add(1)
		return txn.ErrOverloaded
	}
	time.Sleep(time.Second / nodeCapacity)
	<-n.server
	time.Sleep(n.latency)
	response.(*seqkvv1.ReadResponse).TransactionId = id
	return nil
}

// offerReads returns the number of reads that succeeded, of rate per second for 10 s.
func offerReads(t *testing.T, node *limitedNode, rate int) int {
	node.server = make(chan struct{}, 1)
	client, err := Dial(t.Context(), Config{
		Endpoints: []string{"127.0.0.1:1"}, NewLink: func(string, Config) Link { return node },
	})
	require.NoError(t, err)
	defer client.Close()
	var successCount atomic.Int64
	var callers sync.WaitGroup
	for range 10 * rate {
		time.Sleep(time.Second / time.Duration(rate))
		callers.Go(func() {
			start := time.Now()
			if _, err := client.Read(t.Context(), txn.ReadRequest{}); err == nil {
				successCount.Add(1)
			} else if assert.ErrorIs(t, err, txn.ErrOverloaded) {
				assert.GreaterOrEqual(t, time.Since(start), txn.RefusalDelay)
			}
		})
	}
	callers.Wait()
	return int(successCount.Load())
}

func TestExcessOfOverloadIsRefusedBeforeItReachesTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &limitedNode{}
		require.GreaterOrEqual(t, offerReads(t, node, 3*nodeCapacity), 9*nodeCapacity)
		require.Less(t, int(node.refusalCount.Load()), 5*nodeCapacity, "a quarter of the excess")
	})
}

func TestSlowNodeWithSpareCapacityLimitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 4000, offerReads(t, &limitedNode{latency: 700 * time.Millisecond}, 400))
	})
}
