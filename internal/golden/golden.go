// Package golden compares encodings with the bytes that earlier releases produced.
package golden

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Check fails the test unless actual equals the bytes in testdata/name.hex. To add a format, run
// the test with SEQKV_WRITE_GOLDEN=1. An existing file is never overwritten: a changed format
// needs a new version and a new file.
func Check(t testing.TB, name string, actual []byte) {
	t.Helper()
	path := filepath.Join("testdata", name+".hex")
	if _, err := os.Stat(path); os.IsNotExist(err) && os.Getenv("SEQKV_WRITE_GOLDEN") != "" {
		require.NoError(t, os.MkdirAll("testdata", 0o755))
		require.NoError(t, os.WriteFile(path, []byte(hex.EncodeToString(actual)+"\n"), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, strings.TrimSpace(string(expected)), hex.EncodeToString(actual), "encoding differs from %s", path)
}
