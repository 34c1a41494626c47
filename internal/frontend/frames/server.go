package frames

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/internal/workerpool"
)

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\n" +
	"Connection: Upgrade\r\nUpgrade: " + protocolName + "\r\n\r\n"

var errDraining = txn.ErrUnavailable.Withf("node is shutting down")

// Server is the http.Handler of Path.
type Server struct {
	gateway *frontend.Gateway
	workers workerpool.Pool

	mutex       sync.Mutex
	connections map[*serverConn]struct{}
	isDraining  bool
}

// serverConn is one upgraded connection.
type serverConn struct {
	*wire.Conn
	coalescer
	server  *Server
	session *frontend.Session

	// mutex orders isDraining and the additions to calls.
	mutex      sync.Mutex
	isDraining bool
	calls      sync.WaitGroup

	// backlogMutex guards backlog, and isMonitored, which says that monitorBacklog is running.
	backlogMutex sync.Mutex
	backlog      budget.Backlog
	isMonitored  bool
}

// NewServer returns a Server of gateway.
func NewServer(gateway *frontend.Gateway) *Server {
	return &Server{gateway: gateway, connections: map[*serverConn]struct{}{}}
}

// ServeHTTP upgrades the connection of request, and serves it until it closes.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	token := security.ParseBearerToken(request.Header.Get("Authorization"))
	session := s.gateway.NewSession(token, request.RemoteAddr)
	if _, err := session.GetPrincipal(); err != nil {
		security.WriteRefusal(writer, err)
		return
	}
	if request.Header.Get("Upgrade") != protocolName || request.ProtoMajor != 1 {
		http.Error(writer, "expected HTTP/1.1 with the header 'Upgrade: "+protocolName+"'", http.StatusUpgradeRequired)
		return
	}
	// A client sends no frame before it has the response, so nothing is buffered.
	raw, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	conn := &serverConn{Conn: wire.Adopt(raw, serviceName, request.RemoteAddr), server: s, session: session}
	defer conn.Close()
	conn.backlog.Abort = conn.Close
	_ = raw.SetWriteDeadline(time.Now().Add(writeStallTimeout))
	if !s.addConnection(conn) {
		_, _ = io.WriteString(raw, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\n")
		return
	}
	defer s.removeConnection(conn)
	if _, err := io.WriteString(raw, upgradeResponse); err == nil {
		_ = raw.SetWriteDeadline(time.Time{})
		conn.receiveRequests()
	}
}

func (s *Server) addConnection(conn *serverConn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return false
	}
	s.connections[conn] = struct{}{}
	return true
}

func (s *Server) removeConnection(conn *serverConn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, conn)
}

// Drain refuses new calls, and closes each connection when its calls have been answered or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	var drains sync.WaitGroup
	s.mutex.Lock()
	s.isDraining = true
	for conn := range s.connections {
		drains.Go(func() { conn.drain(ctx) })
	}
	s.mutex.Unlock()
	drains.Wait()
	s.workers.Close()
}

func (c *serverConn) drain(ctx context.Context) {
	defer c.Close()
	// Closing the connection cancels its calls.
	defer context.AfterFunc(ctx, c.Close)()
	c.mutex.Lock()
	c.isDraining = true
	c.mutex.Unlock()
	c.calls.Wait()
	_ = c.WaitUntilSent(ctx)
}

func (c *serverConn) receiveRequests() {
	for {
		frame, err := c.ReceiveLimited(MaxRequestBytes)
		if err != nil {
			return
		}
		switch method := frontend.Method(frame.Type - wire.FirstServiceType); {
		case frame.Type == wire.TypePing:
			c.Reply(wire.Frame{RequestID: frame.RequestID}, nil, nil)
		case method >= frontend.MethodCount:
			c.refuse(frame, txn.ErrIncompatible.Withf("node does not serve frames of type %d", frame.Type))
		default:
			c.startCall(method, frame)
		}
		if c.chargeBacklog(&budget.Charge{}) && c.WaitWritable(c.Context()) != nil {
			return
		}
	}
}

func (c *serverConn) refuse(request wire.Frame, err error) {
	c.Reply(wire.Frame{RequestID: request.RequestID}, nil, err)
}

func (c *serverConn) startCall(method frontend.Method, request wire.Frame) {
	call, err := kvservice.BeginCall(c.server.gateway, method, c.session)
	if err == nil {
		err = c.addCall(&call, len(request.Body))
	}
	if err != nil {
		call.Charge.Release()
		c.refuse(request, err)
		return
	}
	c.server.workers.Start(&serverCall{Call: call, conn: c, requestID: request.RequestID, body: request.Body})
}

func (c *serverConn) addCall(call *kvservice.Call, requestBytes int) error {
	if err := call.Charge.Add(requestBytes); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDraining {
		return errDraining
	}
	c.calls.Add(1)
	c.callCount.Add(1)
	return nil
}

// serverCall is one request in progress.
type serverCall struct {
	kvservice.Call
	conn      *serverConn
	requestID uint64
	body      []byte
}

// Run implements workerpool.Task.
func (call *serverCall) Run() {
	c := call.conn
	defer c.calls.Done()
	defer c.callCount.Add(-1)
	defer call.Charge.Release()
	if response, err := call.ServeProto(c.Context(), call.body); err != nil {
		c.Write(wire.Frame{Type: wire.TypeError, RequestID: call.requestID}, wire.EncodeError(err))
	} else {
		c.Write(wire.Frame{Type: wire.TypeReply, RequestID: call.requestID}, response)
	}
	c.flush(c.Conn)
	c.chargeBacklog(&call.Charge)
}
