package security

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreKeepsItsCertificateInsteadOfANodeCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, directory := newIdentity(t)
		store, err := LoadStoreIdentity(directory)
		require.NoError(t, err)
		initial := store.certificate.getValue().Leaf
		request := IssueRequest{AuthorityDirectory: directory, OutputDirectory: t.TempDir(), Role: CertificateRoleNode, Validity: time.Hour}
		_, err = Issue(request)
		require.NoError(t, err)
		for _, name := range []string{KeyFile, CertificateFile} {
			require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, name), filepath.Join(directory, name)))
		}

		time.Sleep(2 * reloadInterval)
		served, err := runHandshake(peer.NewPeerClientConfig(), store.NewPeerServerConfig())
		require.NoError(t, err)
		require.Equal(t, initial.SerialNumber, served.SerialNumber)
		_, err = LoadStoreIdentity(directory)
		require.ErrorContains(t, err, "a store needs the cluster certificate")
	})
}

func TestStoreCertificateNeedsServerUsage(t *testing.T) {
	certificate := &x509.Certificate{DNSNames: []string{PeerName}}
	require.NoError(t, checkStoreCertificate(certificate))
	certificate.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	require.ErrorContains(t, checkStoreCertificate(certificate), "serverAuth")
}
