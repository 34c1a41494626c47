// Package h2 serves an http.Handler over HTTP/2, on the frames and HPACK of golang.org/x/net/http2.
//
// The server of net/http passes every frame between three goroutines and sends the headers, the body and
// the trailers of a response separately. Here one goroutine per connection reads, handlers write for
// themselves, and a small response is one system call. See journal/network-api.md.
//
// It has no server push, priorities, 1xx responses, request trailers or automatic response headers.
package h2

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/workerpool"
)

// Limits bounds what a client can hold. Every field is required.
type Limits struct {
	// MaxStreams is per connection. A stream that its client has reset counts until its handler returns.
	MaxStreams     int
	MaxHeaderBytes int
	// ReceiveWindowBytes limits the request bytes that one connection buffers unread. It is at least 64 KiB.
	ReceiveWindowBytes int
	// HandshakeTimeout limits the wait for the preface and the first settings.
	HandshakeTimeout time.Duration
	// RequestTimeout and ResponseTimeout, from the start of a stream, are the default deadlines of reading
	// its body and of writing its response. http.ResponseController changes them.
	RequestTimeout, ResponseTimeout time.Duration
	// WriteStallTimeout closes a connection whose client does not read.
	WriteStallTimeout time.Duration
	// IdleTimeout closes a connection that has had no stream for one to two times as long.
	IdleTimeout time.Duration
	// UnauthenticatedStreamRate limits the streams per second that all connections without a valid token start
	// together, and their burst. The first stream of a connection is exempt.
	UnauthenticatedStreamRate int
}

// Server is the HTTP/2 connections of one listener. Set the exported fields before use.
type Server struct {
	Limits Limits
	// HasValidToken reports whether a request with these headers exempts its connection from
	// Limits.UnauthenticatedStreamRate.
	HasValidToken func(http.Header) bool

	workers     workerpool.Pool
	mutex       sync.Mutex
	connections map[*connection]struct{}
	// slots has an element for each of maxUnadmittedStreams that is in use.
	slots      chan struct{}
	pacer      *rate.Limiter
	isDraining bool
}

// ServeConn serves handler on conn until it closes. input has the bytes of conn, from the preface on.
func (s *Server) ServeConn(conn net.Conn, input io.Reader, handler http.Handler) {
	s.mutex.Lock()
	if s.connections == nil {
		s.connections, s.slots = map[*connection]struct{}{}, make(chan struct{}, maxUnadmittedStreams)
		s.pacer = rate.NewLimiter(rate.Limit(s.Limits.UnauthenticatedStreamRate), s.Limits.UnauthenticatedStreamRate)
	}
	c := newConnection(s, conn, input, handler)
	defer c.close()
	if s.isDraining {
		s.mutex.Unlock()
		return
	}
	s.connections[c] = struct{}{}
	s.mutex.Unlock()

	c.serve()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// Drain tells the clients to start no further stream, and closes each connection when its streams have ended or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	var drains sync.WaitGroup
	s.mutex.Lock()
	s.isDraining = true
	for c := range s.connections {
		drains.Go(func() {
			defer context.AfterFunc(ctx, c.close)()
			if ctx.Err() == nil {
				c.beginDrain()
			}
			<-c.closed
		})
	}
	s.mutex.Unlock()
	drains.Wait()
	s.workers.Close()
}
