package grpc

import (
	"bytes"
	"compress/zlib"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	grpcgo "google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func openChannel(t *testing.T, server testServer, options ...grpcgo.DialOption) *grpcgo.ClientConn {
	options = append(options, grpcgo.WithTransportCredentials(insecure.NewCredentials()), grpcgo.WithNoProxy())
	channel, err := grpcgo.NewClient("passthrough:///"+server.address, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return channel
}

// callRead returns the reason of the error too.
func callRead(
	ctx context.Context, channel *grpcgo.ClientConn, keys [][]byte, options ...grpcgo.CallOption,
) (response *seqkvv1.ReadResponse, reason string, err error) {
	var trailer metadata.MD
	response = &seqkvv1.ReadResponse{}
	options = append(options, grpcgo.Trailer(&trailer))
	err = channel.Invoke(ctx, frontend.MethodRead.GetPath(), &seqkvv1.ReadRequest{Keys: keys}, response, options...)
	return response, strings.Join(trailer.Get("seqkv-reason"), ""), err
}

func TestStockClientCompressesAndGetsReasonForOversizedRequest(t *testing.T) {
	channel := openChannel(t, startServer(t, security.Policy{}, &frontendtest.Database{}))
	for _, options := range [][]grpcgo.CallOption{nil, {grpcgo.UseCompressor(gzip.Name)}} {
		_, reason, err := callRead(t.Context(), channel, [][]byte{make([]byte, 20_000_000)}, options...)
		require.Equal(t, codes.InvalidArgument, status.Code(err), err)
		require.Equal(t, "INVALID_ARGUMENT", reason)
		require.ErrorContains(t, err, "exceeds the limit")

		response, _, err := callRead(t.Context(), channel, [][]byte{[]byte("a")}, options...)
		require.NoError(t, err)
		require.Equal(t, []byte("a"), response.Entries[0].Key)
	}
}

func TestMalformedGRPCBodiesNameTheCause(t *testing.T) {
	server, httpClient := startServer(t, security.Policy{}, &frontendtest.Database{}), newHTTP2Client(t)
	for _, test := range []struct{ expected, encoding, body string }{
		{"cannot read", "", ""},
		{"not one gRPC message", "", "\x00\x00\x00\x00\x03\x0a"},
		{"not one gRPC message", "", "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"},
		{"expected gzip or deflate", "snappy", "\x01\x00\x00\x00\x01a"},
		{"cannot read", "gzip", "\x01\x00\x00\x00\x01a"},
		{"cannot decode", "", "\x00\x00\x00\x00\x01\x0a"},
	} {
		url := "http://" + server.address + frontend.MethodRead.GetPath()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {test.encoding}}
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, response.Header.Get("Grpc-Message"), test.expected)
		require.Equal(t, "INVALID_ARGUMENT", response.Header.Get("Seqkv-Reason"))
	}
	require.Equal(
		t,
		"INVALID_ARGUMENT",
		server.postJSON(t, "Read", "{}", "Content-Encoding", "gzip").header.Get("Seqkv-Reason"),
	)
}

// deflateCompressor is what the C core of gRPC calls deflate.
type deflateCompressor struct{}

func (deflateCompressor) Name() string { return "deflate" }

func (deflateCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	return zlib.NewWriter(output), nil
}

func (deflateCompressor) Decompress(input io.Reader) (io.Reader, error) { return zlib.NewReader(input) }

func init() { encoding.RegisterCompressor(deflateCompressor{}) }

func receiveFirstEvent(ctx context.Context, channel *grpcgo.ClientConn, request *seqkvv1.WatchRequest) (uint64, error) {
	stream, err := channel.NewStream(ctx, &grpcgo.StreamDesc{ServerStreams: true}, frontend.MethodWatch.GetPath())
	if err != nil {
		return 0, err
	}
	_ = stream.SendMsg(request)
	var event seqkvv1.WatchResponse
	err = stream.RecvMsg(&event)
	return event.Version, err
}

func TestWatchAndHealthAcceptCompressedRequests(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	for _, name := range []string{gzip.Name, "deflate"} {
		channel := openChannel(t, server, grpcgo.WithDefaultCallOptions(grpcgo.UseCompressor(name)))
		version, err := receiveFirstEvent(t.Context(), channel, &seqkvv1.WatchRequest{AfterVersion: new(uint64(7))})
		require.NoError(t, err, name)
		require.EqualValues(t, 7, version)
		_, err = receiveFirstEvent(t.Context(), channel, &seqkvv1.WatchRequest{Prefix: make([]byte, 1<<20)})
		require.ErrorContains(t, err, "larger than configured max", name)

		request := &grpc_health_v1.HealthCheckRequest{Service: "seqkv.v1.KVService"}
		response, err := grpc_health_v1.NewHealthClient(channel).Check(t.Context(), request)
		require.NoError(t, err, name)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, response.Status)
	}
}

// A client retries only an error that is Trailers-Only.
func TestRetryPolicyOfStockClientApplies(t *testing.T) {
	var attemptCount atomic.Int32
	channel := openChannel(t, startServer(t, security.Policy{}, nil),
		grpcgo.WithPerRPCCredentials(credentialsFunc(func() { attemptCount.Add(1) })),
		grpcgo.WithDefaultServiceConfig(`{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 3,
			"initialBackoff": "0.001s", "maxBackoff": "0.001s", "backoffMultiplier": 1,
			"retryableStatusCodes": ["UNAVAILABLE"]}}]}`))
	_, reason, err := callRead(t.Context(), channel, nil)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.Equal(t, "UNAVAILABLE", reason)
	require.EqualValues(t, 3, attemptCount.Swap(0))
	_, err = receiveFirstEvent(t.Context(), channel, &seqkvv1.WatchRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.EqualValues(t, 3, attemptCount.Load())
}

// credentialsFunc is called for each attempt of a call.
type credentialsFunc func()

func (f credentialsFunc) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	f()
	return map[string]string{}, nil
}

func (credentialsFunc) RequireTransportSecurity() bool { return false }

func TestAuthorityMayListLoopbackAddresses(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	for authority, expectedReason := range map[string]string{
		"127.0.0.1:1,127.0.0.1:2": "", "127.0.0.1:1%2C127.0.0.1:2": "", "%5B::1%5D:1,[::1]:2": "",
		"127.0.0.1:1,page.example:2": "PERMISSION_DENIED", "localhost,.page.example": "PERMISSION_DENIED",
	} {
		_, reason, err := callRead(t.Context(), openChannel(t, server, grpcgo.WithAuthority(authority)), nil)
		require.Equal(t, expectedReason, reason, authority)
		require.Equal(t, expectedReason == "", err == nil, err)
	}
}

func TestHealthWatchReportsChangesAndDoesNotDelayDrain(t *testing.T) {
	server := startServer(t, security.Policy{}, nil)
	watch, err := grpc_health_v1.NewHealthClient(
		openChannel(t, server),
	).Watch(
		t.Context(),
		&grpc_health_v1.HealthCheckRequest{},
	)
	require.NoError(t, err)
	requireStatus := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		response, err := watch.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
	}
	requireStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	server.gateway.SetDatabase(&frontendtest.Database{})
	requireStatus(grpc_health_v1.HealthCheckResponse_SERVING)
	server.Drain(t.Context())
	response, _ := watch.Recv()
	require.NotEqual(t, grpc_health_v1.HealthCheckResponse_SERVING, response.GetStatus())
}

func TestConcurrentCallsOfAllSizesShareOneChannel(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	channel := openChannel(t, server)
	var group errgroup.Group
	for caller := range 32 {
		group.Go(func() error {
			for _, keyCount := range []int{0, 1, 15, 16, 700, 3, 64} {
				var keys [][]byte
				for index := range keyCount {
					keys = append(keys, bytes.Repeat([]byte{byte(caller), byte(index)}, txn.MaxKeyBytes/2))
				}
				response, _, err := callRead(t.Context(), channel, keys)
				if err != nil {
					return err
				}
				for index, key := range keys {
					if !bytes.Equal(key, response.Entries[index].Key) {
						return fmt.Errorf("entry %d of caller %d has another key", index, caller)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestHealthCheckIsDecompressedOnlyUpToItsLimit(t *testing.T) {
	server := startServer(t, security.Policy{}, &frontendtest.Database{})
	for _, name := range []string{gzip.Name, "deflate"} {
		channel := openChannel(t, server, grpcgo.WithDefaultCallOptions(grpcgo.UseCompressor(name)))
		request := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat(" ", 1<<20)}
		_, err := grpc_health_v1.NewHealthClient(channel).Check(t.Context(), request)
		require.Equal(t, codes.ResourceExhausted, status.Code(err), name)
		require.ErrorContains(t, err, "unable to determine message size", name)
	}
}
