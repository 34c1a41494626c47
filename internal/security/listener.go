package security

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/seqkv/seqkv/internal/tlsgate"
	"github.com/seqkv/seqkv/internal/txn"
)

func (p Policy) newServerTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: p.Identity.getCertificate}
}

// Listener gives a protocol other than HTTP the TLS and the connection limit of an HTTP listener.
type Listener struct {
	net.Listener
	limiter *connectionLimiter
}

// Listen protects listener as p says. The caller calls Release for each accepted connection.
func (p Policy) Listen(listener net.Listener) *Listener {
	if p.Identity != nil {
		listener = tls.NewListener(tlsgate.NewListener(listener), p.newServerTLSConfig())
	}
	return &Listener{Listener: listener, limiter: newConnectionLimiter(maxConnections)}
}

// Accept implements net.Listener. At the connection limit it closes the oldest connection for which
// MarkUsed has not been called. If there is none, GetRefusal has an error for the one that it returns.
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.limiter.trackState(conn, http.StateNew)
	}
	return conn, err
}

// GetRefusal returns the error with which conn must be answered, if it is above the connection limit.
func (l *Listener) GetRefusal(conn net.Conn) *txn.Error { return l.limiter.getRefusal(conn) }

// MarkUsed records that conn has sent a request with the accepted credential.
func (l *Listener) MarkUsed(conn net.Conn, credential Credential) {
	l.limiter.markAuthenticated(conn, credential)
}

// Release stops counting conn, which has closed.
func (l *Listener) Release(conn net.Conn) { l.limiter.trackState(conn, http.StateClosed) }
