//go:build unix

package conformance

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/seqkvtest"
)

const (
	loopbackAddress = "127.0.0.1"
	generatedChain  = "seqkv certs --key-type rsa"
	otherHostChain  = "other host"
)

// signedKey is a certificate with its key.
type signedKey struct {
	certificate *x509.Certificate
	key         *rsa.PrivateKey
}

// issue returns a self-signed certificate if issuer is nil.
func issue(t *testing.T, issuer *signedKey, template x509.Certificate) *signedKey {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	template.BasicConstraintsValid, template.NotBefore = true, time.Now().Add(-2*time.Hour)
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(time.Hour)
	}
	if issuer == nil {
		issuer = &signedKey{&template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, issuer.certificate, key.Public(), issuer.key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	return &signedKey{certificate, key}
}

// writeTLSDirectory returns a directory in which a node presents chain, and a client trusts authority.
func writeTLSDirectory(t *testing.T, authority *signedKey, chain ...*signedKey) string {
	encode := func(blockType string, der []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
	}
	contents := map[string][]byte{
		security.AuthorityFile: encode("CERTIFICATE", authority.certificate.Raw),
		security.KeyFile:       encode("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(chain[0].key)),
	}
	for _, element := range chain {
		block := encode("CERTIFICATE", element.certificate.Raw)
		contents[security.CertificateFile] = append(contents[security.CertificateFile], block...)
	}
	directory := t.TempDir()
	for name, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return directory
}

// createChains returns TLS directories by description.
func createChains(t *testing.T) (trusted, untrusted map[string]string) {
	newAuthority := func(name string) x509.Certificate {
		return x509.Certificate{
			Subject: pkix.Name{CommonName: name}, SubjectKeyId: []byte(name), IsCA: true, KeyUsage: x509.KeyUsageCertSign,
		}
	}
	leaf := x509.Certificate{Subject: pkix.Name{CommonName: "node"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	expiredLeaf, otherLeaf, clientLeaf := leaf, leaf, leaf
	clientLeaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	expiredLeaf.NotAfter = time.Now().Add(-time.Hour)
	otherLeaf.Subject.CommonName, otherLeaf.IPAddresses = "other", []net.IP{net.IPv4(127, 0, 0, 2)}
	otherLeaf.DNSNames = []string{"*.localhost", "localhost.invalid"}
	root, sameNameRoot := issue(t, nil, newAuthority("root")), issue(t, nil, newAuthority("root"))
	intermediate, otherHost := issue(t, root, newAuthority("intermediate")), issue(t, root, otherLeaf)
	sameNameIntermediate := issue(t, sameNameRoot, newAuthority("intermediate"))
	rsaDirectory := t.TempDir()
	_, err := security.Issue(security.IssueRequest{
		AuthorityDirectory: rsaDirectory, OutputDirectory: rsaDirectory, Validity: time.Hour, KeyType: security.KeyTypeRSA,
		// The names then have a length of two bytes.
		Hosts: []string{strings.Repeat("long.", 30) + "invalid", strings.Repeat("wide.", 30) + "invalid"},
	})
	require.NoError(t, err)
	return map[string]string{
			generatedChain:           rsaDirectory,
			"intermediate authority": writeTLSDirectory(t, root, issue(t, intermediate, leaf), intermediate),
		}, map[string]string{
			"another root with the same name": writeTLSDirectory(t, root, issue(t, sameNameRoot, leaf), root),
			"intermediate of another root": writeTLSDirectory(t, root,
				issue(t, sameNameIntermediate, leaf), sameNameIntermediate, root),
			"issuer that is no authority":    writeTLSDirectory(t, root, issue(t, otherHost, leaf), otherHost),
			"expired":                        writeTLSDirectory(t, root, issue(t, root, expiredLeaf)),
			"only for client authentication": writeTLSDirectory(t, root, issue(t, root, clientLeaf)),
			otherHostChain:                   writeTLSDirectory(t, root, otherHost),
		}
}

// runOnMono is forEachLibrary for the Mono driver, which needs TLS and ignores the steps of a plan.
func runOnMono(t *testing.T, test func(*testing.T, library)) {
	t.Run("mono", func(t *testing.T) {
		mono := library{name: "mono", command: []string{os.Getenv("SEQKV_MONO"), os.Getenv("SEQKV_MONO_DRIVER")}}
		mono.skipIfMissing(t)
		t.Parallel()
		test(t, mono)
	})
}

func TestCertificateChains(t *testing.T) {
	t.Parallel()
	trusted, untrusted := createChains(t)
	db := seqkvtest.StartCluster(t).DB
	commit := func(t *testing.T, tested library, host, directory string) result {
		identity, err := security.LoadIdentity(directory)
		require.NoError(t, err)
		address := serve(t, tested, security.Policy{Identity: identity}, db)
		endpoints := []string{strings.Replace(address, loopbackAddress, host, 1)}
		return tested.start(t, clientConfig{endpoints: endpoints, tlsDirectory: directory})(newPlan(newAdd("n")))
	}
	checkChains := func(t *testing.T, tested library) {
		for description, directory := range trusted {
			finished := commit(t, tested, loopbackAddress, directory)
			require.Empty(t, finished.Reason, "%s: %s", description, finished.Message)
		}
		require.Empty(t, commit(t, tested, "localhost", trusted[generatedChain]).Reason)
		// A client tries for 5 s, so these run at once.
		var group sync.WaitGroup
		group.Go(func() {
			assert.Equal(t, "UNAVAILABLE", commit(t, tested, "localhost", untrusted[otherHostChain]).Reason, "other name")
		})
		for description, directory := range untrusted {
			group.Go(func() {
				assert.Equal(t, "UNAVAILABLE", commit(t, tested, loopbackAddress, directory).Reason, description)
			})
		}
		group.Wait()
	}
	forEachLibrary(t, checkChains)
	runOnMono(t, func(t *testing.T, mono library) {
		checkChains(t, mono)
		require.Contains(t, commit(t, mono, loopbackAddress, generateCertificates(t)).Message, "--key-type rsa")
	})
}

func TestWatchOverTLSStartsWithoutFreePoolThread(t *testing.T) {
	t.Parallel()
	runOnMono(t, func(t *testing.T, mono library) {
		root := issue(t, nil, x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true})
		directory := writeTLSDirectory(t, root, issue(t, root, x509.Certificate{
			Subject: pkix.Name{CommonName: "node"}, IPAddresses: []net.IP{net.ParseIP(loopbackAddress)},
		}))
		identity, err := security.LoadIdentity(directory)
		require.NoError(t, err)
		address := serve(t, mono, security.Policy{Identity: identity}, seqkvtest.StartCluster(t).DB)
		mono.environment = []string{"SEQKV_BLOCK_POOL=1"}
		finished := mono.start(t, clientConfig{endpoints: []string{address}, tlsDirectory: directory})(newPlan())
		require.NoError(t, getFailure(finished))
	})
}
