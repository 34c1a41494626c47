package bench

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// stockLink is a client.Link of unary calls on one grpc-go channel, as a program with generated stubs
// makes them.
type stockLink struct {
	channel *grpc.ClientConn
	err     error
	token   string
}

func newStockLink(address string, config client.Config) client.Link {
	transportCredentials := insecure.NewCredentials()
	if config.NewTLSConfig != nil {
		transportCredentials = credentials.NewTLS(config.NewTLSConfig())
	}
	channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transportCredentials),
		grpc.WithNoProxy(), grpc.WithDefaultCallOptions(
			grpc.ForceCodec(convert.ProtoCodec{}), grpc.MaxCallRecvMsgSize(client.MaxResponseBytes)))
	return &stockLink{channel: channel, err: err, token: config.Token}
}

func (l *stockLink) Call(
	ctx context.Context, timeout time.Duration, method frontend.Method, request, response convert.Message,
) error {
	if l.err != nil {
		return l.err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if l.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+l.token)
	}
	var trailer metadata.MD
	err := l.channel.Invoke(ctx, method.GetPath(), request, response, grpc.Trailer(&trailer))
	if err == nil {
		return nil
	}
	answer := status.Convert(err)
	getMetadata := func(name string) string { return strings.Join(trailer.Get(name), "") }
	if decoded := convert.DecodeStatus(txn.Code(answer.Code()), answer.Message(), getMetadata); decoded != nil {
		return decoded
	}
	return err
}

func (l *stockLink) Close() {
	if l.err == nil {
		_ = l.channel.Close()
	}
}
