package security

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

func newIdentity(t *testing.T) (*Identity, string) {
	directory := t.TempDir()
	_, err := GenerateCertificates(directory, []string{"node.example"}, time.Hour)
	require.NoError(t, err)
	identity, err := LoadIdentity(directory)
	require.NoError(t, err)
	return identity, directory
}

// runHandshake returns the certificate of the server and the errors of both sides.
func runHandshake(clientConfig, serverConfig *tls.Config) (*x509.Certificate, error) {
	clientPipe, serverPipe := net.Pipe()
	serverErr := make(chan error, 1)
	go func() {
		defer serverPipe.Close()
		_ = serverPipe.SetDeadline(time.Now().Add(time.Second))
		serverErr <- tls.Server(serverPipe, serverConfig).Handshake()
	}()
	client := tls.Client(clientPipe, clientConfig)
	clientErr := client.Handshake()
	_, _ = io.Copy(io.Discard, clientPipe)
	if err := errors.Join(clientErr, <-serverErr); err != nil {
		return nil, err
	}
	return client.ConnectionState().PeerCertificates[0], nil
}

func TestInternalLinksAuthenticateBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, directory := newIdentity(t)
		outsider, _ := newIdentity(t)
		_, err := runHandshake(member.NewPeerClientConfig(), member.NewPeerServerConfig())
		require.NoError(t, err)

		// These trust the cluster, so only the member can be the side that refuses.
		foreign := &Identity{authority: member.authority, certificate: outsider.certificate}
		authority, err := loadOrCreateAuthority(
			filepath.Join(directory, AuthorityFile),
			filepath.Join(directory, AuthorityKeyFile),
			KeyTypeECDSA,
		)
		require.NoError(t, err)
		_, err = issueCertificate(&x509.Certificate{DNSNames: []string{"other.example"}}, KeyTypeECDSA, time.Hour,
			authority, filepath.Join(directory, "other.crt"), filepath.Join(directory, "other.key"))
		require.NoError(t, err)
		unnamed := &Identity{authority: member.authority}
		unnamed.certificate, err = newReloader(
			member.certificate.parse,
			filepath.Join(directory, "other.crt"),
			filepath.Join(directory, "other.key"),
		)
		require.NoError(t, err)
		for expected, peer := range map[string]*Identity{"unknown authority": foreign, "not " + PeerName: unnamed} {
			_, err = runHandshake(peer.NewPeerClientConfig(), member.NewPeerServerConfig())
			require.ErrorContains(t, err, expected)
			_, err = runHandshake(member.NewPeerClientConfig(), peer.NewPeerServerConfig())
			require.ErrorContains(t, err, expected)
		}

		anonymous := member.NewPeerClientConfig()
		anonymous.GetClientCertificate = nil
		_, err = runHandshake(anonymous, member.NewPeerServerConfig())
		require.ErrorContains(t, err, "didn't provide a certificate")

		time.Sleep(2 * time.Hour)
		_, err = runHandshake(member.NewPeerClientConfig(), member.NewPeerServerConfig())
		require.ErrorContains(t, err, "expired")
	})
}

func TestCertificatesReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity, directory := newIdentity(t)
		clientConfig, serverConfig := identity.NewPeerClientConfig(), identity.NewPeerServerConfig()
		requireServed := func(expected *x509.Certificate) {
			time.Sleep(reloadInterval)
			served, err := runHandshake(clientConfig, serverConfig)
			require.NoError(t, err)
			require.Equal(t, expected.SerialNumber, served.SerialNumber)
		}
		renewed, err := GenerateCertificates(directory, nil, time.Hour)
		require.NoError(t, err)
		require.Contains(t, renewed.DNSNames, "node.example")
		requireServed(renewed)

		require.NoError(t, os.WriteFile(filepath.Join(directory, KeyFile), []byte("partial"), 0o600))
		requireServed(renewed)

		require.NoError(t, os.RemoveAll(directory))
		fromNewAuthority, err := GenerateCertificates(directory, nil, time.Hour)
		require.NoError(t, err)
		requireServed(fromNewAuthority)
	})
}

func TestGenerateKeepsKeysPrivateAndAuthorityIntact(t *testing.T) {
	_, directory := newIdentity(t)
	for _, name := range []string{KeyFile, AuthorityKeyFile} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	}
	_, err := GenerateCertificates(directory, []string{"node.example:7400"}, time.Hour)
	require.ErrorContains(t, err, "without a port")
	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityKeyFile)))
	_, err = GenerateCertificates(directory, nil, time.Hour)
	require.ErrorContains(t, err, AuthorityKeyFile)
}

func TestTokensReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const plainToken = "a-token-in-plain-text"
		token, line := GenerateToken(RoleReadWrite)
		path := filepath.Join(t.TempDir(), "tokens")
		require.NoError(
			t,
			os.WriteFile(path, []byte("\ufeff"+line+" # game\r\n\r\n# comment\r\nadmin "+plainToken), 0o600),
		)
		tokens, err := LoadTokens(path)
		require.NoError(t, err)
		authorize := func(token string, role Role) *txn.Error {
			return Policy{Tokens: tokens}.Authorize(http.Header{"Authorization": {"Bearer " + token}}, role)
		}
		require.Nil(t, authorize(token, RoleReadOnly))
		require.Nil(t, authorize(plainToken, RoleAdmin))
		require.ErrorIs(t, authorize(token, RoleAdmin), txn.ErrPermissionDenied)
		require.ErrorIs(t, authorize(line[len("read-write "):], RoleReadOnly), txn.ErrUnauthenticated)

		require.NoError(t, os.WriteFile(path, nil, 0o600))
		time.Sleep(reloadInterval)
		require.ErrorIs(t, authorize(token, RoleReadOnly), txn.ErrUnauthenticated)
	})
}

func TestTokenFileErrorsOmitSecrets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	for _, line := range []string{
		"secret", "secret admin", "admin secret", "admin sha256:secret", "admin secret secret",
	} {
		require.NoError(t, os.WriteFile(path, []byte("\n"+line), 0o600))
		_, err := LoadTokens(path)
		require.ErrorContains(t, err, "line 2")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestCheckLoopback(t *testing.T) {
	for address, isLoopback := range map[string]bool{
		"127.0.0.1:1": true, "127.8.0.1:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false, "localhost.example:1": false,
		"127.0.0.1": false,
	} {
		require.Equal(t, isLoopback, CheckLoopback(address) == nil, address)
	}
}

func TestSilentConnectionsDoNotDisplaceClients(t *testing.T) {
	const limit = 4
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = newConnectionLimiter(limit).trackState
	server.Start()
	defer server.Close()
	var silentConns []net.Conn
	for range 3 * limit {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		silentConns = append(silentConns, conn)
	}
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, conn := range silentConns[:2*limit+1] {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestConnectionsWithoutATokenDoNotDisplaceClients(t *testing.T) {
	const limit = 4
	token, line := GenerateToken(RoleReadOnly)
	tokens, err := loadTokenText(t, line)
	require.NoError(t, err)
	identity, _ := newIdentity(t)
	for name, enableProtocol := range map[string]func(*http.Protocols, bool){
		"HTTP/1": (*http.Protocols).SetHTTP1, "HTTP/2": (*http.Protocols).SetUnencryptedHTTP2,
		"HTTP/1 with TLS": (*http.Protocols).SetHTTP1, "HTTP/2 with TLS": (*http.Protocols).SetHTTP2,
	} {
		t.Run(name, func(t *testing.T) {
			policy, scheme, protocols := Policy{Tokens: tokens}, "http", &http.Protocols{}
			enableProtocol(protocols, true)
			if strings.HasSuffix(name, "TLS") {
				policy.Identity, scheme = identity, "https"
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer policy.startServer(listener, http.NotFoundHandler(), limit).Close()
			address := listener.Addr().String()
			transport := &http.Transport{Protocols: protocols, TLSClientConfig: identity.NewPeerClientConfig()}
			sendRequest := func(conn *http.ClientConn, token string) {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, scheme+"://"+address, nil)
				require.NoError(t, err)
				request.Header.Set("Authorization", "Bearer "+token)
				response, err := conn.RoundTrip(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
			}
			openConnection := func(token string) *http.ClientConn {
				conn, err := transport.NewClientConn(t.Context(), scheme, address)
				require.NoError(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				sendRequest(conn, token)
				return conn
			}
			earlier, oldest := openConnection(token), openConnection("unknown")
			for range limit - 2 {
				openConnection("unknown")
			}
			later := openConnection(token)
			require.Eventually(t, func() bool { return oldest.Err() != nil }, time.Minute, time.Millisecond)
			for range 2 * limit {
				openConnection("unknown")
			}
			sendRequest(earlier, token)
			sendRequest(later, token)
		})
	}
}

func TestConnectionAboveTheLimitGetsAnError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer Policy{}.startServer(listener, http.NotFoundHandler(), 1).Close()
	for _, expected := range []string{"404 page not found", "listener is at its limit of 1 connections"} {
		transport := &http.Transport{}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get("http://" + listener.Addr().String())
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), expected)
	}
}

func TestReloadDelaysNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "value")
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
		r, err := newReloader(func(contents [][]byte) (*string, error) {
			time.Sleep(reloadInterval / 4)
			return new(string(contents[0])), nil
		}, path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
		for range 100 {
			startTime := time.Now()
			r.getValue()
			require.Zero(t, time.Since(startTime))
			time.Sleep(reloadInterval / 100)
		}
		require.Equal(t, "new", *r.getValue())
	})
}

func TestUnusableCertificateDoesNotReplaceAUsableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity, directory := newIdentity(t)
		requireServed := func(expected *x509.Certificate) {
			t.Helper()
			time.Sleep(2 * reloadInterval)
			served, err := runHandshake(identity.NewPeerClientConfig(), identity.NewPeerServerConfig())
			require.NoError(t, err)
			require.Equal(t, expected.SerialNumber, served.SerialNumber)
		}
		initial := identity.certificate.getValue().Leaf
		_, err := GenerateCertificates(directory, nil, reloadInterval)
		require.NoError(t, err)
		requireServed(initial)

		foreign, foreignDirectory := newIdentity(t)
		foreignLeaf := foreign.certificate.getValue().Leaf
		installFile := func(name string) {
			require.NoError(t, os.Rename(filepath.Join(foreignDirectory, name), filepath.Join(directory, name)))
		}
		installFile(KeyFile)
		installFile(CertificateFile)
		requireServed(initial)
		installFile(AuthorityFile)
		requireServed(foreignLeaf)
	})
}

func TestConnectionsOfARevokedTokenDoNotExcludeClients(t *testing.T) {
	const limit = 4
	revokedToken, revokedLine := GenerateToken(RoleReadOnly)
	token, line := GenerateToken(RoleReadOnly)
	file := newReloadedTokens(t, revokedLine, line)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer Policy{Tokens: file.tokens}.startServer(listener, http.NotFoundHandler(), limit).Close()
	for range limit - 1 {
		sendRequests(t, dialListener(t, listener), revokedToken, 1)
	}
	rotated := dialListener(t, listener)
	sendRequests(t, rotated, revokedToken, 1)
	sendRequests(t, rotated, token, 1)
	file.writeLines(line)
	for range limit - 1 {
		// A connection that is dropped may still get its first response.
		sendRequests(t, dialListener(t, listener), token, 1000)
	}
	sendRequests(t, rotated, token, 1)
}

func TestHTTP1RequestsWithoutATokenArePaced(t *testing.T) {
	tokens, err := loadTokenText(t, "")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer Policy{Tokens: tokens}.StartServer(listener, http.NotFoundHandler()).Close()
	startTime := time.Now()
	// The first request and a burst of one second are exempt.
	sendRequests(t, dialListener(t, listener), "unknown", 2+3*unauthenticatedStreamRate)
	require.Greater(t, time.Since(startTime), 2*time.Second)
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// sendRequests makes requestCount HTTP/1.1 requests with token, one after another.
func sendRequests(t *testing.T, conn net.Conn, token string, requestCount int) {
	reader := bufio.NewReader(conn)
	for range requestCount {
		_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+token+"\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
}
