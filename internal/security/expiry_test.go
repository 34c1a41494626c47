package security

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

func TestCertificateEndsWithItsAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, authorityEnd := t.TempDir(), time.Now().Add(authorityValidity)
		_, err := GenerateCertificates(directory, nil, DefaultValidity)
		require.NoError(t, err)

		time.Sleep(authorityValidity - time.Hour)
		certificate, err := GenerateCertificates(directory, nil, DefaultValidity)
		require.NoError(t, err)
		require.Equal(t, authorityEnd.Unix(), certificate.NotAfter.Unix())

		time.Sleep(2 * time.Hour)
		_, err = GenerateCertificates(directory, nil, DefaultValidity)
		require.ErrorContains(t, err, "expired on")
	})
}

func TestAuthorityExpiryIsThatOfTheIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var directories []string
		var expiries []time.Time
		var bundle []byte
		for range 2 {
			directory := t.TempDir()
			_, err := GenerateCertificates(directory, nil, DefaultValidity)
			require.NoError(t, err)
			authority, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
			require.NoError(t, err)
			directories, expiries = append(directories, directory), append(expiries, time.Now().Add(authorityValidity))
			bundle = append(bundle, authority...)
			time.Sleep(authorityValidity + time.Hour)
		}
		// Both authorities are trusted, as while one replaces the other, and both have expired.
		for index, directory := range directories {
			require.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFile), bundle, 0o600))
			_, err := LoadIdentity(directory)
			require.NoError(t, err)
			var sample dto.Metric
			require.NoError(t, authorityExpiry.Write(&sample))
			require.EqualValues(t, expiries[index].Unix(), sample.GetGauge().GetValue())
		}
	})
}
