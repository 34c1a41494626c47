package wire

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// HandleNodes is Handle for a service that holders of a node certificate may use too.
func (e *Endpoint) HandleNodes(service string, handler func(*Conn)) {
	e.nodeServices.Store(service, true)
	e.Handle(service, handler)
}

// getCertificate returns the verified certificate of the peer, or nil without TLS.
func (c *Conn) getCertificate() *x509.Certificate {
	if stream, ok := c.stream.(*tls.Conn); ok {
		if chain := stream.ConnectionState().PeerCertificates; len(chain) > 0 {
			return chain[0]
		}
	}
	return nil
}

func (c *Conn) hasNodeCertificate() bool {
	certificate := c.getCertificate()
	return certificate != nil && security.IsNodeCertificate(certificate)
}

// getLogger returns a logger that says who the peer is. Only its certificate is authenticated.
func (c *Conn) getLogger() *slog.Logger {
	principal := "anonymous"
	if certificate := c.getCertificate(); certificate != nil {
		principal = fmt.Sprintf("%s (serial %X)", certificate.Subject.CommonName, certificate.SerialNumber)
	}
	return slog.With("principal", principal, "peer", c.Peer.Name, "address", c.RemoteAddr().String())
}

func (c *Conn) refuseAction(action string) error {
	refusalLog.Do(func() { c.getLogger().Warn("administrative action refused", "action", action) })
	return txn.ErrPermissionDenied.Withf("a node certificate does not allow %s; use the cluster certificate", action)
}

// authorizeService refuses a node certificate, unless HandleNodes has registered the service of conn.
func (e *Endpoint) authorizeService(conn *Conn) error {
	if _, ok := e.nodeServices.Load(conn.service); !ok && conn.hasNodeCertificate() {
		return conn.refuseAction(fmt.Sprintf("the service %.64q", conn.service))
	}
	return nil
}

// AuthorizeAction returns an error if the peer has a node certificate. It logs that the peer has asked
// for the administrative action, with attributes as for slog.Info.
func (c *Conn) AuthorizeAction(action string, attributes ...any) error {
	if c.hasNodeCertificate() {
		return c.refuseAction(action)
	}
	c.getLogger().With("action", action).Info("administrative action requested", attributes...)
	return nil
}

// AuthorizeRoutineAction is AuthorizeAction without the log line, for an action that repeats by itself.
func (c *Conn) AuthorizeRoutineAction(action string) error {
	if c.hasNodeCertificate() {
		return c.refuseAction(action)
	}
	return nil
}
