package cli

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreRefusesToStartWithANodeCertificate(t *testing.T) {
	// The command configures the garbage collector of the process.
	t.Setenv("GOGC", "100")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	directory, nodeDirectory := t.TempDir(), t.TempDir()
	requireSuccess(t, "certs", "--tls-dir", directory)
	requireSuccess(t, "certs", "--tls-dir", directory, "--output-dir", nodeDirectory, "--role", "node")
	code, _, stderr := runWithInput(t.Context(), "", "store", "--name", "store-1", "--listen", "127.0.0.1:0", "--tls-dir", nodeDirectory)
	require.Equal(t, exitFailure, code)
	require.Contains(t, stderr, "a store needs the cluster certificate")
}
