package grpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/frames"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// startProxy forwards gRPC to server and counts the calls. It answers an upgrade with 404, as a node
// without the framed protocol does, unless it speaks only HTTP/2.
func startProxy(t *testing.T, server testServer, hasHTTP1 bool) (testServer, *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.address})
	proxy.Transport = newHTTP2Client(t).Transport
	var callCount atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("/seqkv.v1.KVService/", func(writer http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		proxy.ServeHTTP(writer, request)
	})
	httpServer := &http.Server{Handler: mux, Protocols: &http.Protocols{}}
	httpServer.Protocols.SetHTTP1(hasHTTP1)
	httpServer.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = httpServer.Serve(listener) }()
	t.Cleanup(func() { _ = httpServer.Close() })
	return testServer{address: listener.Addr().String()}, &callCount
}

func upgradeConnection(t *testing.T, server testServer, token string) (*frames.Client, error) {
	conn, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return frames.Upgrade(t.Context(), conn, server.address, token)
}

func TestDialFallsBackToGRPC(t *testing.T) {
	for _, hasHTTP1 := range []bool{true, false} {
		proxy, callCount := startProxy(t, startServer(t, security.Policy{}, &frontendtest.Database{}), hasHTTP1)
		remote := dialServers(t, proxy)
		outcome, err := remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID()})
		require.NoError(t, err)
		require.Equal(t, txn.StatusCommitted, outcome.Status)
		undecided, err := remote.LookupOutcome(t.Context(), remote.NewID())
		require.NoError(t, err)
		require.Nil(t, undecided)
		require.EqualValues(t, 3, callCount.Load())
	}
}

func TestDialCarriesLargeRequestsAndResponses(t *testing.T) {
	database := &frontendtest.Database{Value: make([]byte, txn.MaxValueBytes)}
	directory := t.TempDir()
	_, err := security.GenerateCertificates(directory, nil, time.Hour)
	require.NoError(t, err)
	identity, err := security.LoadIdentity(directory)
	require.NoError(t, err)
	authority, err := security.LoadAuthority(directory)
	require.NoError(t, err)
	endpoints := []string{startServer(t, security.Policy{Identity: identity}, database).address}
	secured, err := client.Dial(
		t.Context(),
		client.Config{Endpoints: endpoints, NewTLSConfig: authority.NewAPIClientConfig},
	)
	require.NoError(t, err)
	defer secured.Close()
	checkLargeCalls(t, secured, database)
	checkLargeCalls(t, dialServers(t, startServer(t, security.Policy{}, database)), database)
}

func checkLargeCalls(t *testing.T, remote *client.Client, database *frontendtest.Database) {
	for _, size := range []int{frames.MaxRequestBytes - 100, frames.MaxRequestBytes, txn.MaxValueBytes} {
		mutations := []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("a"), Value: make([]byte, size)}}
		_, err := remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID(), Mutations: mutations})
		require.NoError(t, err)
	}
	response, err := remote.Read(t.Context(), newReadRequest(txn.MaxReadBytes/txn.MaxValueBytes))
	require.NoError(t, err)
	require.Equal(t, database.Value, response.Entries[len(response.Entries)-1].Value)
}

func newReadRequest(keyCount int) (request txn.ReadRequest) {
	for range keyCount {
		request.Keys = append(request.Keys, []byte("a"))
	}
	return request
}

func TestFramedCallsAreAuthorized(t *testing.T) {
	token, line := security.GenerateToken(security.RoleReadOnly, "a")
	policy, _ := frontendtest.NewPolicy(t, line)
	server := startServer(t, policy, &frontendtest.Database{})
	_, err := upgradeConnection(t, server, token+"x")
	require.ErrorIs(t, err, frames.ErrNotUpgraded)
	_, err = client.Dial(t.Context(), client.Config{Endpoints: []string{server.address}})
	require.ErrorIs(t, err, txn.ErrUnauthenticated)

	conn, err := upgradeConnection(t, server, token)
	require.NoError(t, err)
	call := func(method frontend.Method, key string) error {
		return conn.Call(
			t.Context(),
			new(frontend.Activity).NewDeadline(time.Minute, time.Minute),
			method,
			&seqkvv1.ReadRequest{Keys: [][]byte{[]byte(key)}},
			&seqkvv1.ReadResponse{},
		)
	}
	require.NoError(t, call(frontend.MethodRead, "a"))
	require.ErrorIs(t, call(frontend.MethodRead, "b"), txn.ErrPermissionDenied)
	require.ErrorIs(t, call(frontend.MethodCommit, "a"), txn.ErrPermissionDenied)
	require.ErrorIs(t, call(frontend.MethodCount, "a"), txn.ErrIncompatible)

	conn.Send(wire.Frame{Type: wire.FirstServiceType, Body: make([]byte, frames.MaxRequestBytes+1)}, nil)
	<-conn.Context().Done()
}

func TestUnreadFramedResponsesHoldBoundedMemory(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{Value: make([]byte, txn.MaxValueBytes)})
	conn, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(
		[]byte("GET " + frames.Path + " HTTP/1.1\r\nHost: localhost\r\nUpgrade: seqkv-frames/1\r\n\r\n"),
	)
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	request := &seqkvv1.ReadRequest{Keys: newReadRequest(txn.MaxReadBytes / txn.MaxValueBytes).Keys}
	_, err = conn.Write(wire.AppendFrame(nil, wire.Frame{Type: wire.FirstServiceType, RequestID: 1}, request))
	require.NoError(t, err)
	isCharged := func() bool { return server.gateway.Budget.GetUsedBytes() > txn.MaxReadBytes/2 }
	require.Eventually(t, isCharged, 10*time.Second, time.Millisecond)
	require.NoError(t, conn.Close())
	require.Eventually(
		t,
		func() bool { return server.gateway.Budget.GetUsedBytes() == 0 },
		10*time.Second,
		time.Millisecond,
	)
}

func TestDrainAnswersCallsInProgress(t *testing.T) {
	links := map[string]func(string, client.Config) client.Link{"frames": nil, "gRPC": client.NewGRPCLink}
	for name, newLink := range links {
		t.Run(name, func(t *testing.T) {
			started, released := make(chan struct{}), make(chan struct{})
			database := &frontendtest.Database{
				OnCommit: func(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
					close(started)
					<-released
					return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted}, ctx.Err()
				},
			}
			server := startServer(t, security.Policy{}, database)
			remote, err := client.Dial(
				t.Context(),
				client.Config{Endpoints: []string{server.address}, NewLink: newLink},
			)
			require.NoError(t, err)
			defer remote.Close()
			drained := make(chan struct{})
			go func() {
				<-started
				server.Drain(t.Context())
				close(drained)
			}()
			go func() {
				defer close(released)
				// Reads succeed until the drain has begun.
				for err := error(nil); err == nil; {
					ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
					<-started
					_, err = remote.Read(ctx, txn.ReadRequest{})
					cancel()
				}
			}()
			_, err = remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID()})
			require.NoError(t, err)
			<-drained
		})
	}
}
