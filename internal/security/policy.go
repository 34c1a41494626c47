package security

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/seqkv/seqkv/internal/txn"
)

// CheckLoopback returns an error unless the host in address is localhost or a loopback IP address.
func CheckLoopback(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if isLoopbackHost(host) {
		return nil
	}
	return fmt.Errorf("address %q is not a loopback address", address)
}

// isLoopbackHost never consults DNS, whose answer a remote party may control.
func isLoopbackHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// Policy says how an HTTP listener is protected.
type Policy struct {
	// Identity, if set, turns TLS on.
	Identity *Identity
	// Tokens, if set, makes Authorize require a bearer token.
	Tokens *Tokens
	// AllowAnyHost accepts any DNS name in the Host header of a listener without TLS or tokens.
	AllowAnyHost bool
}

// Authorize returns an error unless header has a bearer token with at least the required role.
func (p Policy) Authorize(header http.Header, required Role) *txn.Error {
	principal, err := p.authenticate(header)
	if err != nil {
		return err
	}
	return principal.CheckRole(required)
}

func (p Policy) authenticate(header http.Header) (*Principal, *txn.Error) {
	return p.NewCredential(ParseBearerToken(header.Get("Authorization"))).GetPrincipal()
}

// hasValidToken is also true if p needs no token.
func (p Policy) hasValidToken(header http.Header) bool {
	_, err := p.authenticate(header)
	return err == nil
}

// checkBrowserRequest refuses requests made by web pages. Browsers send Origin with every POST.
// A page that rebinds its DNS name to a loopback address can omit it from a GET, but cannot change Host.
func (p Policy) checkBrowserRequest(request *http.Request) *txn.Error {
	if origin := request.Header.Get("Origin"); origin != "" {
		return txn.ErrPermissionDenied.Withf("requests from web pages are refused; header Origin is %.64q", origin)
	}
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "none" {
		return txn.ErrPermissionDenied.Withf(
			"requests from web pages are refused; header Sec-Fetch-Site is %.64q",
			site,
		)
	}
	if p.AllowAnyHost || p.Identity != nil || p.Tokens != nil {
		return nil
	}
	// A gRPC client with a target of several addresses sends all of them, percent-encoded or not.
	authorities, _ := url.PathUnescape(request.Host)
	for authority := range strings.SplitSeq(authorities, ",") {
		if !isLoopbackHost((&url.URL{Host: authority}).Hostname()) {
			return txn.ErrPermissionDenied.Withf(
				"header Host is %.64q, expected localhost or a loopback address",
				request.Host,
			)
		}
	}
	return nil
}

// WriteRefusal answers a plain HTTP request with an error of Authorize or of the connection limit.
func WriteRefusal(writer http.ResponseWriter, err *txn.Error) {
	status := http.StatusForbidden
	switch err.Code {
	case txn.CodeUnauthenticated:
		status = http.StatusUnauthorized
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case txn.CodeResourceExhausted:
		status = http.StatusTooManyRequests
	}
	http.Error(writer, err.Message, status)
}
