package security

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
)

// lastIdentity is the Identity that the expiry metrics report on.
var lastIdentity atomic.Pointer[Identity]

var (
	_ = newExpiryGauge(
		"seqkv_tls_certificate_expiry_timestamp_seconds",
		"the certificate",
		func(i *Identity) time.Time {
			return i.certificate.getValue().Leaf.NotAfter
		},
	)
	authorityExpiry = newExpiryGauge("seqkv_tls_authority_expiry_timestamp_seconds", "the certificate's authority",
		func(i *Identity) time.Time {
			return getAuthorityExpiry(i.certificate.getValue(), i.authority.trusted.getValue().certificates)
		})
)

func newExpiryGauge(name, subject string, getExpiry func(*Identity) time.Time) prometheus.GaugeFunc {
	help := "Unix time at which " + subject + " expires, or 0 without TLS."
	return metrics.Factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
		if identity := lastIdentity.Load(); identity != nil {
			return float64(max(getExpiry(identity).Unix(), 0))
		}
		return 0
	})
}

// getAuthorityExpiry returns when certificate stops verifying because an intermediate or the last of
// its issuers among authorities expires. It returns the zero time if none of authorities issued it.
// Unlike x509.Certificate.Verify, it also answers after that time.
func getAuthorityExpiry(certificate *tls.Certificate, authorities []*x509.Certificate) (expiry time.Time) {
	var intermediateExpiry time.Time
	for index, der := range certificate.Certificate {
		issued, err := x509.ParseCertificate(der)
		if err != nil {
			break
		}
		if index > 0 {
			intermediateExpiry = selectEarlier(intermediateExpiry, issued.NotAfter)
		}
		for _, authority := range authorities {
			chainExpiry := selectEarlier(intermediateExpiry, authority.NotAfter)
			if chainExpiry.After(expiry) && issued.CheckSignatureFrom(authority) == nil {
				expiry = chainExpiry
			}
		}
	}
	return expiry
}

// selectEarlier returns the earlier of limit, unless that is zero, and other.
func selectEarlier(limit, other time.Time) time.Time {
	if !limit.IsZero() && limit.Before(other) {
		return limit
	}
	return other
}
