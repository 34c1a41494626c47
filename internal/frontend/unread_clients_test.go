package frontend_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	testBudgetBytes  = 40 << 20
	testToken        = "writer-0123456789"
	conditionTimeout = time.Minute
	// streamsPerConnection is the limit of an HTTP/2 connection.
	streamsPerConnection = 1024
)

// testNode serves every protocol on loopback, with a small budget.
type testNode struct {
	t                             *testing.T
	gateway                       *frontend.Gateway
	apiAddress, respAddress       string
	budgetBytes, initialHeapBytes int
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func startNode(t *testing.T, database frontend.Database, budgetBytes int) *testNode {
	policy, _ := frontendtest.NewPolicy(t, "read-write "+testToken)
	gateway := frontend.NewGateway(policy)
	gateway.Budget, gateway.RefusalDelay = budget.New(int64(budgetBytes)), 0
	gateway.UnauthenticatedBudget = budget.New(min(int64(budgetBytes), budget.UnauthenticatedBytes))
	gateway.SetDatabase(database)
	// Cleanups run in reverse order, so the clients have closed their connections by then.
	apiListener, respListener := listenOnLoopback(t), listenOnLoopback(t)
	t.Cleanup(grpc.StartServer(apiListener, gateway).Close)
	t.Cleanup(resp.StartServer(respListener, gateway).Close)
	t.Cleanup(func() {
		waitUntil(t, "everything is released", func() bool {
			return gateway.Budget.GetUsedBytes()+gateway.UnauthenticatedBudget.GetUsedBytes() == 0
		})
	})
	return &testNode{t, gateway, apiListener.Addr().String(), respListener.Addr().String(), budgetBytes, getLiveBytes()}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, conditionTimeout, 10*time.Millisecond, description)
}

// getLiveBytes returns the reachable heap and the stacks of this process. The second collection empties the pools.
func getLiveBytes() int {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc + statistics.StackInuse)
}

// requireBoundedMemory allows the evicted calls a moment to return, which is less than any timeout that would end them.
func (n *testNode) requireBoundedMemory() {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		require.Less(t, (getLiveBytes()-n.initialHeapBytes)>>20, 3*n.budgetBytes>>20, "growth of memory in MiB")
	}, 5*time.Second, 10*time.Millisecond)
}

// requireSmallCallsSucceed allows no refusal.
func (n *testNode) requireSmallCallsSucceed() {
	n.t.Helper()
	for _, newLink := range []func(string, client.Config) client.Link{nil, client.NewGRPCLink} {
		remote := n.dialAPI(newLink)
		_, err := remote.Read(n.t.Context(), txn.ReadRequest{})
		require.NoError(n.t, err)
		_, err = remote.Commit(n.t.Context(), &txn.Transaction{ID: remote.NewID()})
		require.NoError(n.t, err)
	}
	conn := n.sendBytes(n.respAddress, "AUTH "+testToken+"\r\n")
	requirePrefix(n.t, conn, "+OK\r\n")
	_, _ = io.WriteString(conn, "SEQKV.ASYNC 1 SEQKV.READ 0\r\n")
	requirePrefix(n.t, conn, "*2\r\n$1\r\n1\r\n*3\r\n")
	conn = n.sendBytes(n.apiAddress, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requirePrefix(n.t, conn, "HTTP/1.1 200")
}

func (n *testNode) dialAPI(newLink func(string, client.Config) client.Link) *client.Client {
	config := client.Config{Endpoints: []string{n.apiAddress}, Token: testToken, NewLink: newLink}
	remote, err := client.Dial(n.t.Context(), config)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = remote.Close() })
	return remote
}

// sendBytes opens a connection and writes data. The node may close it meanwhile.
func (n *testNode) sendBytes(address, data string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(n.t, conn.SetDeadline(time.Now().Add(conditionTimeout)))
	_, _ = io.WriteString(conn, data)
	return conn
}

func requirePrefix(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(conn, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

// streamRequest is a call that an HTTP/2 connection repeats.
type streamRequest struct {
	path, token, contentType string
	body                     []byte
}

func newGRPCRequest(path, token string, message convert.Message) streamRequest {
	encoded, _ := message.MarshalVT()
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	return streamRequest{path, token, "application/grpc", body}
}

// openStreams sends request streamCount times on a new HTTP/2 connection with a window of windowBytes.
func (n *testNode) openStreams(request streamRequest, streamCount int, windowBytes uint32) net.Conn {
	var data, block bytes.Buffer
	framer, encoder := http2.NewFramer(&data, nil), hpack.NewEncoder(&block)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
	_ = framer.WriteWindowUpdate(0, 1<<30)
	for index := range uint32(streamCount) {
		block.Reset()
		for _, field := range [][2]string{
			{":method", http.MethodPost}, {":scheme", "http"}, {":path", request.path}, {":authority", "localhost"},
			{"content-type", request.contentType}, {"authorization", "Bearer " + request.token},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(
			http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(2*index+1, true, request.body)
	}
	return n.sendBytes(n.apiAddress, http2.ClientPreface+data.String())
}

// openZeroWindowStreams returns once the node has begun to answer, or has reset, every stream.
func (n *testNode) openZeroWindowStreams(request streamRequest, streamCount int) {
	conn := n.openStreams(request, streamCount, 0)
	framer, answered := http2.NewFramer(nil, bufio.NewReader(conn)), map[uint32]bool{0: true}
	for len(answered) <= streamCount {
		frame, err := framer.ReadFrame()
		if err != nil {
			require.NotErrorIs(n.t, err, os.ErrDeadlineExceeded)
			return
		}
		answered[frame.Header().StreamID] = true
	}
}
