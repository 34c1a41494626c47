package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestBackupAndRestoreCommands(t *testing.T) {
	expectExit := func(expectedCode int, expectedText string, arguments ...string) {
		t.Helper()
		var output bytes.Buffer
		code := RunCommand(t.Context(), Environment{}, append(arguments, "--log-level=error"),
			strings.NewReader(""), &output, &output)
		require.Equal(t, expectedCode, code, "%v: %s", arguments, &output)
		require.Contains(t, output.String(), expectedText, arguments)
	}
	source, target := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t)
	path, damagedPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "damaged")
	targetStores := "--stores=" + strings.Join(target.StoreAddresses, ",")
	expectExit(0, "", "put", "key", "value", "--endpoint", source.Endpoint)
	expectExit(exitUsage, "--output is required", "backup", "--endpoint", source.Endpoint)
	expectExit(0, "at version 1", "backup", "--output", path, "--endpoint", source.Endpoint)
	expectExit(0, `"row_count":1`, "restore", "--verify-only", "--json", path)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(damagedPath, content[:len(content)-1], 0o600))
	expectExit(exitFailure, "damaged or incomplete", "restore", "--input", damagedPath, targetStores)
	expectExit(exitFailure, "taken from this cluster", "restore", "--input", path, "--endpoint", source.Endpoint)
	expectExit(0, "the next commit gets version", "restore", "--input", path, targetStores)
	expectExit(0, "value", "get", "key", "--endpoint", target.Endpoint)
	expectExit(exitFailure, "requires a new cluster", "restore", "--input", path, "--endpoint", target.Endpoint)
}
