package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// readBehavior is that of a store from the moment at which it receives a read.
type readBehavior struct {
	resultDelay, heartbeatDelay time.Duration
	// err, if not nil, answers the read and the heartbeats.
	err error
}

// runLargeRead returns the duration of a read of 3 MiB and the number of its attempts. Attempt i meets behaviors[i], or
// the last element.
func runLargeRead(t *testing.T, behaviors ...readBehavior) (duration time.Duration, attemptCount int) {
	synctest.Test(t, func(t *testing.T) {
		// The clock stops when this function returns, so the stores must have ended by then.
		defer time.Sleep(time.Hour)
		var readCount atomic.Int32
		serveStore := func(conn *wire.Conn) {
			defer conn.Close()
			var current readBehavior
			for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
				if frame.Type == store.TypeRead {
					current = behaviors[min(int(readCount.Add(1)), len(behaviors))-1]
				}
				switch behavior := current; {
				case frame.RequestID == 0:
				case behavior.err != nil:
					conn.Reply(frame, nil, behavior.err)
				case frame.Type == store.TypeRead:
					time.AfterFunc(behavior.resultDelay, func() {
						conn.SendLarge(wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID},
							&pb.ReadResult{Values: make([]byte, 3<<20)})
					})
				default:
					time.AfterFunc(behavior.heartbeatDelay, func() { conn.Reply(frame, &pb.View{State: &pb.State{}}, nil) })
				}
				if current.heartbeatDelay > timing.CallTimeout {
					// A paused process does not answer pings either.
					time.Sleep(current.heartbeatDelay)
				}
			}
		}
		client, err := Open(t.Context(), Config{
			Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b", "c"},
			dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
				nodeEnd, storeEnd := net.Pipe()
				go serveStore(wire.Adopt(storeEnd, service, "node"))
				conn := wire.Adopt(nodeEnd, service, address)
				conn.Peer.ClusterId = "cluster"
				return conn, nil
			},
		})
		require.NoError(t, err)
		defer client.Close()
		start := time.Now()
		_, err = client.Read(t.Context(), &pb.ReadRequest{MaxBytes: txn.MaxReadBytes})
		duration, attemptCount = time.Since(start), int(readCount.Load())
		require.NoError(t, err, "after %d attempts", attemptCount)
	})
	return duration, attemptCount
}

// The longer delay includes the time at which the node would return to its preferred store.
func TestLateHeartbeatsRestartLargeReadAtMostOnce(t *testing.T) {
	for _, resultDelay := range []time.Duration{time.Second, 3 * time.Second} {
		_, attemptCount := runLargeRead(t, readBehavior{resultDelay: resultDelay, heartbeatDelay: 2 * timing.ResponseTimeout})
		require.LessOrEqual(t, attemptCount, 2)
	}
}

func TestLargeReadLeavesFaultyStores(t *testing.T) {
	paused := readBehavior{resultDelay: time.Minute, heartbeatDelay: time.Minute}
	cutOff, healthy := readBehavior{err: txn.ErrUnavailable}, readBehavior{}
	for _, test := range []struct {
		name        string
		behaviors   []readBehavior
		maxDuration time.Duration
	}{
		{"one paused", []readBehavior{paused, healthy}, timing.ResponseTimeout},
		{"one cut off", []readBehavior{cutOff, healthy}, timing.ResponseTimeout},
		{"second cut off", []readBehavior{paused, cutOff, healthy}, timing.StallTimeout},
		{"second paused", []readBehavior{paused, paused, healthy}, timing.LinkTimeout + timing.AttemptTimeout},
	} {
		duration, _ := runLargeRead(t, test.behaviors...)
		t.Log(test.name, duration)
		require.Less(t, duration, test.maxDuration, test.name)
	}
}
