package bench

import (
	"context"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	server "github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/txn"
)

// This file measures alternatives for journal/network-api.md.

type streamLink struct {
	*stockLink
	mutex, sendMutex sync.Mutex
	stream           grpc.ClientStream
	lastID           uint64
	calls            map[uint64]chan []byte
}

func getExperimentOptions() []grpc.DialOption {
	if os.Getenv("SEQKV_EXPERIMENT_WINDOW") == "" {
		return nil
	}
	return []grpc.DialOption{grpc.WithStaticStreamWindowSize(1 << 20), grpc.WithStaticConnWindowSize(1 << 20)}
}

func newExperimentLink(address string, config client.Config) client.Link {
	stock := newStockLink(address, config).(*stockLink)
	if os.Getenv("SEQKV_EXPERIMENT_STREAM") == "" {
		return stock
	}
	return &streamLink{stockLink: stock, calls: map[uint64]chan []byte{}}
}

func (l *streamLink) receive(stream grpc.ClientStream) {
	for {
		var answer server.RawMessage
		err := stream.RecvMsg(&answer)
		l.mutex.Lock()
		if err != nil {
			l.stream = nil
			l.mutex.Unlock()
			return
		}
		id := binary.LittleEndian.Uint64(answer)
		l.calls[id] <- answer[8:]
		delete(l.calls, id)
		l.mutex.Unlock()
	}
}

func (l *streamLink) Call(_ context.Context, timeout time.Duration, method frontend.Method, request, response convert.Message) error {
	answers := make(chan []byte, 1)
	l.mutex.Lock()
	if l.stream == nil {
		stream, err := l.channel.NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, server.ExperimentPath)
		if err != nil {
			l.mutex.Unlock()
			return err
		}
		l.stream = stream
		go l.receive(stream)
	}
	l.lastID++
	id, stream := l.lastID, l.stream
	l.calls[id] = answers
	l.mutex.Unlock()
	data := make(server.RawMessage, 9+request.SizeVT())
	binary.LittleEndian.PutUint64(data, id)
	data[8] = byte(method)
	_, _ = request.MarshalToSizedBufferVT(data[9:])
	l.sendMutex.Lock()
	err := stream.SendMsg(&data)
	l.sendMutex.Unlock()
	if err != nil {
		return err
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case answer := <-answers:
		if answer[0] != 0 {
			return txn.ErrOverloaded
		}
		return response.UnmarshalVTUnsafe(answer[1:])
	case <-timer.C:
		return context.DeadlineExceeded
	}
}
