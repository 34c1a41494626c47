package security

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeCertificateDialsButCannotAccept(t *testing.T) {
	member, directory := newIdentity(t)
	request := IssueRequest{
		AuthorityDirectory: directory,
		OutputDirectory:    t.TempDir(),
		Role:               CertificateRoleNode,
		Validity:           time.Hour,
	}
	_, err := Issue(request)
	require.NoError(t, err)
	node, err := LoadIdentity(request.OutputDirectory)
	require.NoError(t, err)
	_, err = runHandshake(node.NewPeerClientConfig(), member.NewPeerServerConfig())
	require.NoError(t, err)
	_, err = runHandshake(member.NewPeerClientConfig(), node.NewPeerServerConfig())
	require.ErrorContains(t, err, "not "+PeerName)
}

func TestNodeCertificateNeverGainsRightsImplicitly(t *testing.T) {
	_, directory := newIdentity(t)
	renewal := IssueRequest{AuthorityDirectory: directory, OutputDirectory: t.TempDir(), Validity: time.Hour}
	first := renewal
	first.Role, first.Name, first.Hosts = CertificateRoleNode, "game", []string{"game.example"}
	_, err := Issue(first)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(renewal.OutputDirectory, KeyFile)))
	renewed, err := Issue(renewal)
	require.NoError(t, err)
	require.True(t, IsNodeCertificate(renewed))
	require.Equal(t, "game", renewed.Subject.CommonName)
	require.Contains(t, renewed.DNSNames, "game.example")
	require.NoFileExists(t, filepath.Join(renewal.OutputDirectory, AuthorityKeyFile))

	for _, host := range []string{PeerName, "*.seqkv.internal", "PEER.seqkv.internal"} {
		renewal.Hosts = []string{host}
		_, err = Issue(renewal)
		require.ErrorContains(t, err, "rights of a cluster certificate")
	}
}

func TestCertificatesFollowTheKeyTypeOfTheAuthority(t *testing.T) {
	directory := t.TempDir()
	request := IssueRequest{AuthorityDirectory: directory, OutputDirectory: directory, Validity: time.Hour, KeyType: "dsa"}
	_, err := Issue(request)
	require.ErrorContains(t, err, `key type is "dsa"`)
	for _, request.KeyType = range []string{KeyTypeRSA, ""} {
		issued, err := Issue(request)
		require.NoError(t, err)
		require.Equal(t, x509.RSA, issued.PublicKeyAlgorithm)
		require.Equal(t, x509.SHA256WithRSA, issued.SignatureAlgorithm)
	}
	identity, err := LoadIdentity(directory)
	require.NoError(t, err)
	_, err = runHandshake(identity.NewPeerClientConfig(), identity.NewPeerServerConfig())
	require.NoError(t, err)
	request.KeyType = KeyTypeECDSA
	_, err = Issue(request)
	require.ErrorContains(t, err, "has an RSA key")
}

func TestFailedRenewalKeepsThePair(t *testing.T) {
	_, directory := newIdentity(t)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, CertificateFile+".tmp", "obstacle"), 0o700))
	_, err := GenerateCertificates(directory, nil, time.Hour)
	require.Error(t, err)
	_, err = LoadIdentity(directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, KeyFile+".tmp"))
}
