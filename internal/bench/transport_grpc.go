package bench

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// stockLink is a client.Link of unary calls on one grpc-go channel, as a program with generated stubs
// makes them.
type stockLink struct {
	channel *grpc.ClientConn
	err     error
	token   string
}

// windowBytes is a fixed flow control window. To tune it, grpc-go would send a ping after each response.
const windowBytes = 1 << 20

// reconnectParameters are those that docs/api.md recommends. By default, a channel that has found its node restarting
// fails all calls for 1 s.
var reconnectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: timing.MinResponseTimeout, Multiplier: 1.6, Jitter: 0.2, MaxDelay: timing.MaxRetryDelay},
	MinConnectTimeout: timing.CallTimeout,
}

// dialRaw gives the load generator the system calls that it has with the other transports. Ordinary ones
// wake the runtime's monitor thread in a process that is otherwise idle; see journal/wake-ups.md.
func dialRaw(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	return wire.NewRawConn(conn), err
}

// generatedCodec is protobuf with generated code, and one copy of each message.
type generatedCodec struct{}

func (generatedCodec) Name() string { return "proto" }

func (generatedCodec) Marshal(message any) (mem.BufferSlice, error) {
	data, err := message.(convert.Message).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (generatedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return message.(convert.Message).UnmarshalVTUnsafe(data.Materialize())
}

func newStockLink(address string, config client.Config) client.Link {
	transportCredentials := insecure.NewCredentials()
	if config.NewTLSConfig != nil {
		transportCredentials = credentials.NewTLS(config.NewTLSConfig())
	}
	channel, err := grpc.NewClient(
		"passthrough:///"+address,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithContextDialer(dialRaw),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithNoProxy(),
		grpc.WithConnectParams(reconnectParameters),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(generatedCodec{}), grpc.MaxCallRecvMsgSize(client.MaxResponseBytes)),
	)
	return &stockLink{channel: channel, err: err, token: config.Token}
}

func (l *stockLink) Call(
	ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
) error {
	if l.err != nil {
		return l.err
	}
	return deadline.Run(ctx, func(ctx context.Context) error { return l.invoke(ctx, method, request, response) })
}

func (l *stockLink) invoke(ctx context.Context, method frontend.Method, request, response convert.Message) error {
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
