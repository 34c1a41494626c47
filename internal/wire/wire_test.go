package wire

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

var sampleFrame = Frame{Type: FirstServiceType, Version: 1, RequestID: 7, IDs: []txn.ID{{1}, {2}}, Body: []byte("body")}

func startEndpoint(t *testing.T, endpoint *Endpoint, handler func(*Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint.Handle("test", handler)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		endpoint.Serve(t.Context(), listener)
	}()
	t.Cleanup(func() { <-stopped })
	return listener.Addr().String()
}

func echoFrames(conn *Conn) {
	for {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		frame.Type = TypeReply
		conn.Send(frame, nil)
	}
}

func TestEnvelopeIsFrozen(t *testing.T) {
	encoded := AppendFrame(nil, sampleFrame, nil)
	golden.Check(t, "frame", encoded)
	actual, err := ReadFrame(bufio.NewReader(bytes.NewReader(encoded)), MaxFrameBytes)
	require.NoError(t, err)
	require.Equal(t, sampleFrame, actual)
	hello := &pb.Hello{ClusterId: "c", MinVersion: 1, MaxVersion: 2, Service: "s", Name: "n", Build: "b"}
	golden.Check(t, "hello", AppendFrame(nil, Frame{Type: TypeHello}, hello))
	golden.Check(t, "error",
		AppendFrame(nil, Frame{Type: TypeError, RequestID: 7}, EncodeError(txn.ErrOverloaded.Withf("m"))))
}

func TestNegotiateVersion(t *testing.T) {
	newHello := func(name string, minVersion, maxVersion uint32) *pb.Hello {
		return &pb.Hello{Name: name, MinVersion: minVersion, MaxVersion: maxVersion}
	}
	version, err := negotiateVersion(newHello("a", 1, 2), newHello("b", 2, 3))
	require.NoError(t, err)
	require.Equal(t, uint8(2), version)
	_, err = negotiateVersion(newHello("a", 1, 2), newHello("b", 3, 4))
	require.ErrorIs(t, err, txn.ErrIncompatible)
	require.EqualError(t, err, `"b" speaks protocol versions 3 to 4, but "a" speaks 1 to 2`+upgradeAdvice)
}

func TestHandshakeRefusesOtherCluster(t *testing.T) {
	server, client := &Endpoint{Name: "server"}, &Endpoint{Name: "client"}
	server.SetClusterID("one")
	client.SetClusterID("two")
	_, err := client.Dial(t.Context(), startEndpoint(t, server, echoFrames), "test")
	require.ErrorIs(t, err, txn.ErrIncompatible)
	require.ErrorContains(t, err, `cluster "two"`)
}

func TestCallsKeepLargeAndSmallFramesIntact(t *testing.T) {
	conn, err := new(Endpoint).Dial(t.Context(), startEndpoint(t, &Endpoint{}, echoFrames), "test")
	require.NoError(t, err)
	caller := NewCaller(conn, nil)
	defer caller.Close()
	results := make(chan bool)
	for size := 1; size <= 16<<20; size *= 4 {
		go func() {
			expected, actual := &pb.Row{Value: bytes.Repeat([]byte{byte(size % 251)}, size)}, &pb.Row{}
			results <- caller.Call(t.Context(), FirstServiceType, expected, actual) == nil && expected.EqualVT(actual)
		}()
	}
	for size := 1; size <= 16<<20; size *= 4 {
		require.True(t, <-results)
	}
	require.NoError(t, caller.Call(t.Context(), TypePing, nil, nil))
	caller.Close()
	require.ErrorIs(t, caller.Call(t.Context(), TypePing, nil, nil), txn.ErrUnavailable)
}

func TestSendToPausedPeerClosesInsteadOfBlocking(t *testing.T) {
	address := startEndpoint(t, &Endpoint{}, func(conn *Conn) { <-conn.Context().Done() })
	conn, err := new(Endpoint).Dial(t.Context(), address, "test")
	require.NoError(t, err)
	body := make([]byte, 8<<20)
	for range 2 * maxBacklogBytes / len(body) {
		conn.Send(Frame{Type: FirstServiceType, Body: body}, nil)
	}
	require.ErrorIs(t, context.Cause(conn.Context()), errBacklogFull)
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	raw, err := net.Dial("tcp", startEndpoint(t, &Endpoint{}, echoFrames))
	require.NoError(t, err)
	defer raw.Close()
	_, err = raw.Write(AppendFrame(nil, Frame{Type: TypeHello, Body: make([]byte, maxHelloBytes+1)}, nil)[:headerBytes])
	require.NoError(t, err)
	frame, err := ReadFrame(bufio.NewReader(raw), MaxFrameBytes)
	require.NoError(t, err)
	require.ErrorContains(t, frame.GetError(), "limit is 4096 bytes")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(AppendFrame(nil, sampleFrame, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := ReadFrame(bufio.NewReader(bytes.NewReader(data)), MaxFrameBytes)
		if err == nil {
			require.True(t, bytes.HasPrefix(data, AppendFrame(nil, frame, nil)))
			_ = frame.GetError()
		}
	})
}

func TestRaisedClusterVersionClosesOlderConnections(t *testing.T) {
	client := &Endpoint{}
	conn, err := client.Dial(t.Context(), startEndpoint(t, &Endpoint{}, echoFrames), "test")
	require.NoError(t, err)
	defer conn.Close()
	client.SetClusterVersion(MaxVersion)
	require.NoError(t, conn.Context().Err())
	client.SetClusterVersion(MaxVersion + 1)
	require.Error(t, conn.Context().Err())
}
