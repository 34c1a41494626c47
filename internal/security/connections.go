package security

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

var droppedConnections = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "seqkv_http_dropped_connections_total",
	Help: "Connections closed because an HTTP listener was at its connection limit.",
})

// connectionLimiter bounds the connections of an http.Server. At the limit it closes the oldest
// connection that has sent no request, so a flood of silent connections displaces only itself. If
// there is none, that is the new connection.
type connectionLimiter struct {
	limit int
	mutex sync.Mutex
	// connections maps each open connection to its element in unused, or to nil.
	connections map[net.Conn]*list.Element
	unused      list.List
	hijacked    map[net.Conn]bool
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, connections: map[net.Conn]*list.Element{}, hijacked: map[net.Conn]bool{}}
}

// trackState is an http.Server.ConnState hook.
func (l *connectionLimiter) trackState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.connections[conn]; element != nil {
		l.unused.Remove(element)
		l.connections[conn] = nil
	}
	switch state {
	case http.StateNew:
		l.connections[conn] = l.unused.PushBack(conn)
		if len(l.connections) > l.limit {
			oldest := l.unused.Remove(l.unused.Front()).(net.Conn)
			delete(l.connections, oldest)
			droppedConnections.Inc()
			// Closing a TLS connection writes an alert, which can block.
			go oldest.Close()
		}
	case http.StateHijacked:
		l.hijacked[conn] = true
	case http.StateClosed:
		delete(l.connections, conn)
	}
}

// releaseIfHijacked stops counting conn if net/http will not report that it has closed.
func (l *connectionLimiter) releaseIfHijacked(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hijacked[conn] {
		delete(l.hijacked, conn)
		delete(l.connections, conn)
	}
}
