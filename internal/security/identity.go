package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// File names in a TLS directory.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// PeerName is the DNS name that a certificate must contain to be accepted on internal links. Links
// check this name instead of the dialed host because game servers have short-lived addresses.
const PeerName = "peer.seqkv.internal"

// NodeName replaces PeerName in a node certificate, which can dial internal links, and accept them only as a relay.
// A release that does not know the name refuses the certificate.
const NodeName = "node.seqkv.internal"

// IsNodeCertificate reports whether certificate, which an internal link has accepted, lacks full access.
func IsNodeCertificate(certificate *x509.Certificate) bool {
	return certificate.VerifyHostname(PeerName) != nil
}

// Authority is the trusted certificate authorities of a TLS directory, reloaded when they change.
type Authority struct {
	trusted *reloader[trustedCertificates]
}

// trustedCertificates has a list beside the pool, which cannot be enumerated.
type trustedCertificates struct {
	pool         *x509.CertPool
	certificates []*x509.Certificate
}

// LoadAuthority reads AuthorityFile in directory.
func LoadAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, AuthorityFile)
	trusted, err := newReloader(func(contents [][]byte) (*trustedCertificates, error) {
		trusted := &trustedCertificates{pool: x509.NewCertPool()}
		for block, rest := pem.Decode(contents[0]); block != nil; block, rest = pem.Decode(rest) {
			if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
				trusted.pool.AddCert(certificate)
				trusted.certificates = append(trusted.certificates, certificate)
			}
		}
		if len(trusted.certificates) == 0 {
			return nil, fmt.Errorf("%s contains no PEM certificate", path)
		}
		return trusted, nil
	}, path)
	if err != nil {
		return nil, err
	}
	return &Authority{trusted: trusted}, nil
}

// NewAPIClientConfig returns the configuration for one connection to the network API.
func (a *Authority) NewAPIClientConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: a.trusted.getValue().pool}
}

func (a *Authority) verifyPeer(chain []*x509.Certificate, usage x509.ExtKeyUsage, acceptsNode bool) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	options := x509.VerifyOptions{
		DNSName: PeerName, Roots: a.trusted.getValue().pool,
		Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
	}
	if acceptsNode && chain[0].VerifyHostname(NodeName) == nil {
		options.DNSName = NodeName
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
}

// verifyOwn returns the error with which a peer that trusts a would refuse certificate.
func (a *Authority) verifyOwn(certificate *tls.Certificate) error {
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return err
	}
	return a.verifyPeer(chain, x509.ExtKeyUsageClientAuth, true)
}

// checkRenewal returns an error if renewed is not valid for internal links and previous still is.
func (a *Authority) checkRenewal(previous, renewed *tls.Certificate) error {
	if err := a.verifyOwn(renewed); err != nil && a.verifyOwn(previous) == nil {
		return fmt.Errorf("%s rejects the new %s: %w", AuthorityFile, CertificateFile, err)
	}
	return nil
}

// Identity is the certificate, key and authorities of a TLS directory, reloaded when they change.
type Identity struct {
	authority   *Authority
	certificate *reloader[tls.Certificate]
}

// LoadIdentity reads AuthorityFile, CertificateFile and KeyFile in directory.
func LoadIdentity(directory string) (*Identity, error) { return loadIdentity(directory, false) }

// LoadStoreIdentity is LoadIdentity for a store process. It neither loads nor reloads a certificate with which that could
// accept no internal link.
func LoadStoreIdentity(directory string) (*Identity, error) { return loadIdentity(directory, true) }

// checkStoreCertificate returns an error unless the name and the key usages of certificate suit a store process.
func checkStoreCertificate(certificate *x509.Certificate) error {
	usages := certificate.ExtKeyUsage
	if IsNodeCertificate(certificate) {
		return fmt.Errorf("a store needs the cluster certificate, with the DNS name %s, but this one has %q", PeerName, certificate.DNSNames)
	} else if len(usages) > 0 && !slices.Contains(usages, x509.ExtKeyUsageServerAuth) && !slices.Contains(usages, x509.ExtKeyUsageAny) {
		return errors.New("a store needs a certificate with the key usage serverAuth")
	}
	return nil
}

func loadIdentity(directory string, isStore bool) (*Identity, error) {
	authority, err := LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	certificatePath, keyPath := filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile)
	certificate, err := newReloader(func(contents [][]byte) (*tls.Certificate, error) {
		pair, err := tls.X509KeyPair(contents[0], contents[1])
		if err == nil && isStore {
			err = checkStoreCertificate(pair.Leaf)
		}
		if err != nil {
			return nil, fmt.Errorf("%s and %s: %w", certificatePath, keyPath, err)
		}
		return &pair, nil
	}, certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	certificate.checkReplacement = authority.checkRenewal
	identity := &Identity{authority: authority, certificate: certificate}
	lastIdentity.Store(identity)
	return identity, nil
}

// NewPeerClientConfig returns the configuration for dialing internal links with mutual TLS.
func (i *Identity) NewPeerClientConfig() *tls.Config { return i.newClientConfig(false) }

// NewRelayClientConfig is NewPeerClientConfig for the link to the relay of a host, which may have a node certificate.
func (i *Identity) NewRelayClientConfig() *tls.Config { return i.newClientConfig(true) }

func (i *Identity) newClientConfig(acceptsNode bool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: PeerName,
		// VerifyConnection replaces the built-in verification, whose authorities cannot be reloaded.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.authority.verifyPeer(state.PeerCertificates, x509.ExtKeyUsageServerAuth, acceptsNode)
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return i.certificate.getValue(), nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

// NewPeerServerConfig returns the configuration for accepting internal links with mutual TLS.
func (i *Identity) NewPeerServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: i.getCertificate,
		ClientAuth:     tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.authority.verifyPeer(state.PeerCertificates, x509.ExtKeyUsageClientAuth, true)
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (i *Identity) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return i.certificate.getValue(), nil
}
