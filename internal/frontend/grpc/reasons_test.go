package grpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestOversizedWatchRequestIsAnInvalidArgument(t *testing.T) {
	url := "http://" + startServer(t, security.Policy{}, &frontendtest.Database{}).address + frontend.MethodWatch.GetPath()
	for _, options := range [][]connect.ClientOption{{connect.WithGRPCWeb()}, {connect.WithSendGzip()}} {
		for _, byteCount := range []int{maxWatchRequestBytes, maxDecompressedBytes} {
			request := connect.NewRequest(&seqkvv1.WatchRequest{Prefix: make([]byte, byteCount)})
			stream, err := connect.NewClient[seqkvv1.WatchRequest, seqkvv1.WatchResponse](http.DefaultClient, url, options...).
				CallServerStream(t.Context(), request)
			require.NoError(t, err)
			require.False(t, stream.Receive())
			require.ErrorIs(t, convert.DecodeError(stream.Err()), txn.ErrInvalidArgument)
			require.NoError(t, stream.Close())
		}
	}
}

func TestSnapshotOnNodeWithoutThatMethodIsIncompatible(t *testing.T) {
	mux, path := http.NewServeMux(), frontend.MethodNewTransactionID.GetPath()
	mux.Handle(path, connect.NewUnaryHandlerSimple(path,
		func(context.Context, *seqkvv1.NewTransactionIDRequest) (*seqkvv1.NewTransactionIDResponse, error) {
			return &seqkvv1.NewTransactionIDResponse{TransactionId: testID}, nil
		}))
	oldNode := httptest.NewUnstartedServer(mux)
	oldNode.Config.Protocols = new(http.Protocols)
	oldNode.Config.Protocols.SetUnencryptedHTTP2(true)
	oldNode.Start()
	defer oldNode.Close()
	config := client.Config{Endpoints: []string{oldNode.Listener.Addr().String()}, NewLink: client.NewGRPCLink}
	remote, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	defer remote.Close()
	_, err = remote.CreateSnapshot(t.Context())
	require.ErrorIs(t, err, txn.ErrIncompatible)
}
