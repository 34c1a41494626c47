package security

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// AuthorityKeyFile signs certificates. No running process needs it.
	AuthorityKeyFile = "ca.key"
	// DefaultValidity is the lifetime of a generated certificate.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// backdating lets machines whose clocks are behind accept a new certificate.
	backdating = 24 * time.Hour
)

// GenerateCertificates writes a new CertificateFile and KeyFile to directory, signed by the
// authority there, which it creates if there is none. The certificate is valid for internal links,
// for loopback and for hosts. With no hosts, those of the certificate being replaced are kept.
// The certificate expires after validity, or with the authority if that is earlier.
func GenerateCertificates(directory string, hosts []string, validity time.Duration) (*x509.Certificate, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return Issue(
		IssueRequest{AuthorityDirectory: directory, OutputDirectory: directory, Hosts: hosts, Validity: validity},
	)
}

// Roles of a certificate.
const (
	CertificateRoleCluster = "cluster"
	CertificateRoleNode    = "node"
)

// Key types of an authority and its certificates.
const (
	KeyTypeECDSA = "ecdsa"
	// KeyTypeRSA is for Mono, which cannot verify ECDSA certificates. Its handshakes take more CPU.
	KeyTypeRSA = "rsa"
	rsaKeyBits = 2048
)

// IssueRequest describes a certificate. An empty Role, Name or Hosts is that of the certificate being
// replaced, if there is one.
type IssueRequest struct {
	// AuthorityDirectory must exist. OutputDirectory also gets a copy of its AuthorityFile.
	AuthorityDirectory, OutputDirectory string
	// Role is by default CertificateRoleCluster.
	Role string
	// Name identifies the holder in logs.
	Name     string
	Hosts    []string
	Validity time.Duration
	// KeyType is by default that of the authority, or KeyTypeECDSA for a new one.
	KeyType string
}

// newTemplate returns the certificate that r describes. previous is nil, or the one that it replaces.
func (r IssueRequest) newTemplate(previous *x509.Certificate) (*x509.Certificate, error) {
	isRoleName := func(name string) bool { return name == PeerName || name == NodeName }
	if previous != nil {
		if r.Role == "" && slices.Contains(previous.DNSNames, NodeName) {
			r.Role = CertificateRoleNode
		}
		if !isRoleName(previous.Subject.CommonName) {
			r.Name = cmp.Or(r.Name, previous.Subject.CommonName)
		}
		if len(r.Hosts) == 0 {
			r.Hosts = slices.DeleteFunc(GetHosts(previous), isRoleName)
		}
	}
	roleNames := map[string]string{"": PeerName, CertificateRoleCluster: PeerName, CertificateRoleNode: NodeName}
	roleName, ok := roleNames[r.Role]
	if !ok {
		return nil, fmt.Errorf("role is %q, expected %s or %s", r.Role, CertificateRoleCluster, CertificateRoleNode)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: cmp.Or(r.Name, roleName)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	hosts := slices.Concat(r.Hosts, []string{roleName, "localhost", "127.0.0.1", "::1"})
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return nil, fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if roleName == NodeName && !IsNodeCertificate(template) {
		return nil, fmt.Errorf(
			"hosts %q include %s, which gives the rights of a cluster certificate",
			r.Hosts,
			PeerName,
		)
	}
	return template, nil
}

// Issue writes the CertificateFile and KeyFile of request. It creates the authority if there is none and
// both directories are the same.
func Issue(request IssueRequest) (*x509.Certificate, error) {
	certificatePath := filepath.Join(request.OutputDirectory, CertificateFile)
	keyPath := filepath.Join(request.OutputDirectory, KeyFile)
	// The certificate alone is read, so that a missing key cannot turn a renewal into other rights.
	var previous *x509.Certificate
	if content, err := os.ReadFile(certificatePath); err == nil {
		if block, _ := pem.Decode(content); block != nil {
			previous, _ = x509.ParseCertificate(block.Bytes)
		}
	}
	template, err := request.newTemplate(previous)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", KeyTypeECDSA, KeyTypeRSA}, request.KeyType) {
		return nil, fmt.Errorf("key type is %q, expected %s or %s", request.KeyType, KeyTypeECDSA, KeyTypeRSA)
	}
	authorityPath := filepath.Join(request.AuthorityDirectory, AuthorityFile)
	if request.OutputDirectory != request.AuthorityDirectory {
		if err := copyAuthority(authorityPath, request.OutputDirectory); err != nil {
			return nil, err
		}
	}
	authorityKeyPath := filepath.Join(request.AuthorityDirectory, AuthorityKeyFile)
	authority, err := loadOrCreateAuthority(authorityPath, authorityKeyPath, request.KeyType)
	if err != nil {
		return nil, err
	}
	keyType := KeyTypeECDSA
	if authority.Leaf.PublicKeyAlgorithm == x509.RSA {
		keyType = KeyTypeRSA
	}
	if request.KeyType != "" && request.KeyType != keyType {
		return nil, fmt.Errorf("key type is %s, but the authority in %s has an %s key; create a new one in another "+
			"directory", request.KeyType, authorityPath, authority.Leaf.PublicKeyAlgorithm)
	}
	issued, err := issueCertificate(template, keyType, request.Validity, authority, certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return issued.Leaf, nil
}

func copyAuthority(authorityPath, directory string) error {
	content, err := os.ReadFile(authorityPath)
	if err != nil {
		return fmt.Errorf("cannot read the authority: %w", err)
	}
	if _, err := os.Stat(filepath.Join(directory, AuthorityKeyFile)); err == nil {
		return fmt.Errorf("output directory %s has an authority's key, expected a directory without one", directory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return replaceFiles(fileContent{filepath.Join(directory, AuthorityFile), content, 0o644})
}

// GetHosts returns the DNS names and IP addresses for which certificate is valid.
func GetHosts(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func loadOrCreateAuthority(certificatePath, keyPath, keyType string) (*tls.Certificate, error) {
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(keyPath); err == nil {
			return nil, fmt.Errorf(
				"%s exists without %s; restore that file, or use a new directory",
				keyPath,
				certificatePath,
			)
		}
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "seqkv authority " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		return issueCertificate(template, keyType, authorityValidity, nil, certificatePath, keyPath)
	}
	authority, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("cannot sign with the authority in %s: %w", certificatePath, err)
	}
	if expiry := authority.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("the authority in %s expired on %s; create a new one in another directory",
			certificatePath, expiry.Format(time.DateOnly))
	}
	return &authority, nil
}

func generateKey(keyType string) (crypto.Signer, error) {
	if keyType == KeyTypeRSA {
		return rsa.GenerateKey(rand.Reader, rsaKeyBits)
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// issueCertificate writes a new key and its certificate, which is self-signed if authority is nil.
func issueCertificate(
	template *x509.Certificate,
	keyType string,
	validity time.Duration,
	authority *tls.Certificate,
	certificatePath, keyPath string,
) (*tls.Certificate, error) {
	key, err := generateKey(keyType)
	if err != nil {
		return nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	template.NotAfter = selectEarlier(authority.Leaf.NotAfter, template.NotAfter)
	certificateDER, err := x509.CreateCertificate(
		rand.Reader,
		template,
		authority.Leaf,
		key.Public(),
		authority.PrivateKey,
	)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := replaceFiles(
		fileContent{keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600},
		fileContent{certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o644},
	); err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(certificateDER)
	return &tls.Certificate{Leaf: leaf, PrivateKey: key}, err
}

type fileContent struct {
	path string
	data []byte
	mode fs.FileMode
}

// replaceFiles replaces each file atomically, because running processes may be reading it. It writes all before it
// replaces any, so that a full disk cannot separate a key from its certificate.
func replaceFiles(files ...fileContent) error {
	for _, file := range files {
		defer os.Remove(file.path + ".tmp")
		if err := os.WriteFile(file.path+".tmp", file.data, file.mode); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := os.Rename(file.path+".tmp", file.path); err != nil {
			return err
		}
	}
	return nil
}
