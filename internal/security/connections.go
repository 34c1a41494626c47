package security

import (
	"container/list"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// revocationCheckInterval limits how often a flood of connections causes a lookup of every connection's token.
	revocationCheckInterval = 10 * time.Millisecond
	// maxRefusedConnections limits the connections above the limit, which stay open for refusalTimeout to get an error.
	maxRefusedConnections = 256
	refusalTimeout        = 2 * time.Second
	limitLogInterval      = 10 * time.Second
)

var droppedConnections = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "seqkv_http_dropped_connections_total",
	Help: "Connections closed because an HTTP or RESP listener was at its connection limit.",
})

// connectionLimiter bounds the connections of an http.Server. At the limit it closes the oldest
// connection that has sent no authenticated request, so clients without a token displace only each other.
// If there is none, it refuses the new connection. Before that, it closes the connections whose token is revoked.
type connectionLimiter struct {
	limit int
	mutex sync.Mutex
	// connections maps each open connection to its element in unauthenticated, or to nil.
	connections     map[net.Conn]*list.Element
	unauthenticated list.List
	hijacked        map[net.Conn]bool
	// credentials has the last accepted token of each connection, and checkTime is when they were looked up again.
	credentials map[net.Conn]Credential
	checkTime   time.Time
	// refused has the connections above the limit, which are not in connections.
	refused  map[net.Conn]bool
	limitLog rate.Sometimes
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{
		limit: limit, connections: map[net.Conn]*list.Element{}, hijacked: map[net.Conn]bool{},
		credentials: map[net.Conn]Credential{}, refused: map[net.Conn]bool{},
		limitLog: rate.Sometimes{Interval: limitLogInterval},
	}
}

// trackState is an http.Server.ConnState hook.
func (l *connectionLimiter) trackState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch state {
	case http.StateNew:
		l.connections[conn] = l.unauthenticated.PushBack(conn)
		if len(l.connections) > l.limit && time.Since(l.checkTime) >= revocationCheckInterval {
			l.dropRevoked()
		}
		if len(l.connections) > l.limit {
			l.dropOldest(conn)
		}
	case http.StateHijacked:
		l.hijacked[conn] = true
	case http.StateClosed:
		l.removeConnection(conn)
	}
}

func (l *connectionLimiter) dropOldest(newest net.Conn) {
	l.limitLog.Do(func() {
		// The log can block.
		go slog.Warn("listener is at its connection limit", "address", newest.LocalAddr().String(), "limit", l.limit)
	})
	if oldest := l.unauthenticated.Front().Value.(net.Conn); oldest != newest || len(l.refused) == maxRefusedConnections {
		l.dropConnection(oldest)
		return
	}
	l.removeConnection(newest)
	droppedConnections.Inc()
	l.refused[newest] = true
	time.AfterFunc(refusalTimeout, func() { _ = newest.Close() })
}

// getRefusal returns an error if conn was accepted above the limit.
func (l *connectionLimiter) getRefusal(conn net.Conn) *txn.Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refused[conn] {
		return txn.ErrOverloaded.Withf("listener is at its limit of %d connections", l.limit)
	}
	return nil
}

func (l *connectionLimiter) dropRevoked() {
	l.checkTime = time.Now()
	for conn, credential := range l.credentials {
		if _, err := credential.GetPrincipal(); err != nil {
			l.dropConnection(conn)
		}
	}
}

func (l *connectionLimiter) dropConnection(conn net.Conn) {
	l.removeConnection(conn)
	droppedConnections.Inc()
	// Closing a TLS connection writes an alert, which can block.
	go conn.Close()
}

// markAuthenticated keeps conn from being displaced while credential is valid.
func (l *connectionLimiter) markAuthenticated(conn net.Conn, credential Credential) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isOpen := l.connections[conn]
	if isOpen {
		l.credentials[conn] = credential
	}
	if element != nil {
		l.unauthenticated.Remove(element)
		l.connections[conn] = nil
	}
}

func (l *connectionLimiter) removeConnection(conn net.Conn) {
	if element := l.connections[conn]; element != nil {
		l.unauthenticated.Remove(element)
	}
	delete(l.connections, conn)
	delete(l.credentials, conn)
	delete(l.refused, conn)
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
