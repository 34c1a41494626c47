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
// connection that has sent no authenticated request, so clients without a token displace only each other.
// If there is none, that is the new connection.
type connectionLimiter struct {
	limit int
	mutex sync.Mutex
	// connections maps each open connection to its element in unauthenticated, or to nil.
	connections     map[net.Conn]*list.Element
	unauthenticated list.List
	hijacked        map[net.Conn]bool
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, connections: map[net.Conn]*list.Element{}, hijacked: map[net.Conn]bool{}}
}

// trackState is an http.Server.ConnState hook.
func (l *connectionLimiter) trackState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch state {
	case http.StateNew:
		l.connections[conn] = l.unauthenticated.PushBack(conn)
		if len(l.connections) > l.limit {
			oldest := l.unauthenticated.Front().Value.(net.Conn)
			l.removeConnection(oldest)
			droppedConnections.Inc()
			// Closing a TLS connection writes an alert, which can block.
			go oldest.Close()
		}
	case http.StateHijacked:
		l.hijacked[conn] = true
	case http.StateClosed:
		l.removeConnection(conn)
	}
}

// markAuthenticated keeps conn from being displaced.
func (l *connectionLimiter) markAuthenticated(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.connections[conn]; element != nil {
		l.unauthenticated.Remove(element)
		l.connections[conn] = nil
	}
}

func (l *connectionLimiter) removeConnection(conn net.Conn) {
	if element := l.connections[conn]; element != nil {
		l.unauthenticated.Remove(element)
	}
	delete(l.connections, conn)
}

// releaseIfHijacked stops counting conn if net/http will not report that it has closed.
func (l *connectionLimiter) releaseIfHijacked(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hijacked[conn] {
		delete(l.hijacked, conn)
		l.removeConnection(conn)
	}
}
