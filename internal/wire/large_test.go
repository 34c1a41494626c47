package wire

import (
	"bufio"
	"bytes"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/txn"
)

const largeBytes = 4 << 20

func dialCaller(t *testing.T, address string) *Caller {
	conn, err := new(Endpoint).Dial(t.Context(), address, "test")
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return NewCaller(conn, nil)
}

// startLargeCall returns a channel that gets the error of the call.
func startLargeCall(caller *Caller, body []byte) <-chan error {
	result := make(chan error, 1)
	caller.StartLarge(Frame{Type: FirstServiceType, Body: body}, nil, func(_ Frame, err error) { result <- err })
	caller.Flush()
	return result
}

func TestSmallFramePassesLargeFrame(t *testing.T) {
	large := Frame{Type: FirstServiceType, Version: MaxVersion, IDs: []txn.ID{{1}}, Body: newRandomBytes(largeBytes)}
	address := startEndpoint(t, &Endpoint{}, func(conn *Conn) {
		go conn.SendLarge(large, nil)
		echoFrames(conn)
	})
	conn, err := new(Endpoint).Dial(t.Context(), address, "test")
	require.NoError(t, err)
	defer conn.Close()
	// The large frame has started, and cannot finish before this side acknowledges its fragments.
	_, err = conn.reader.Peek(1)
	require.NoError(t, err)
	conn.Send(Frame{Type: FirstServiceType, RequestID: 7}, nil)
	actual, err := conn.Receive()
	require.NoError(t, err)
	require.Equal(t, uint64(7), actual.RequestID)
	actual, err = conn.Receive()
	require.NoError(t, err)
	require.True(t, bytes.Equal(AppendFrame(nil, large, nil), AppendFrame(nil, actual, nil)))
}

// startGatedEndpoint returns an endpoint that passes on each request, unanswered and not released.
func startGatedEndpoint(t *testing.T) (address string, requests chan Frame) {
	gate, requests := lane.NewGate(), make(chan Frame, 8)
	return startEndpoint(t, &Endpoint{}, func(conn *Conn) {
		conn.SetGate(gate)
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			requests <- frame
		}
	}), requests
}

func TestGateRefusesRequestBeforeItIsSent(t *testing.T) {
	address, requests := startGatedEndpoint(t)
	caller, body := dialCaller(t, address), make([]byte, lane.MaxMediumBytes+1)
	startLargeCall(caller, body)
	startLargeCall(caller, body)
	first, _ := <-requests, <-requests
	require.ErrorIs(t, <-startLargeCall(caller, body), txn.ErrOverloaded)
	require.Empty(t, requests)

	first.Release()
	select {
	case err := <-startLargeCall(caller, body):
		require.Fail(t, "request was not admitted", "error: %v", err)
	case <-requests:
	}
}

func TestPausedSenderLosesItsSlots(t *testing.T) {
	address, requests := startGatedEndpoint(t)
	paused := dialCaller(t, address)
	for requestID := range uint64(2) {
		granted := make(chan error, 1)
		frame := Frame{Type: TypeReserve, Body: encodeReservation(100+requestID, largeBytes)}
		paused.Start(frame, nil, func(_ Frame, err error) { granted <- err })
		paused.Flush()
		require.NoError(t, <-granted)
	}
	select {
	case err := <-startLargeCall(dialCaller(t, address), make([]byte, largeBytes)):
		require.Fail(t, "request was not admitted", "error: %v", err)
	case <-requests:
	}
}

func FuzzReceiveFragment(f *testing.F) {
	encoded := AppendFrame(nil, sampleFrame, nil)
	f.Add(encoded[:20], encoded[20:])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var l largeLane
		if _, isComplete, err := l.receiveFragment(first); isComplete || err != nil {
			return
		}
		if actual, isComplete, err := l.receiveFragment(second); isComplete && err == nil {
			expected, err := ReadFrame(bufio.NewReader(bytes.NewReader(append(bytes.Clone(first), second...))),
				MaxFrameBytes)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestReceiveWithinMeasuresSilenceNotDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := net.Pipe()
		conn := Adopt(receiver, "test", "peer")
		go func() {
			for part := range slices.Chunk(AppendFrame(nil, Frame{Type: TypeReply, Body: make([]byte, 1000)}, nil),
				100) {
				_, _ = sender.Write(part)
				time.Sleep(time.Second / 2)
			}
		}()
		_, err := conn.ReceiveWithin(time.Second)
		require.NoError(t, err)
		_, err = conn.ReceiveWithin(time.Second)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
