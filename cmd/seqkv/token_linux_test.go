package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedTokenCommandLeavesTheFileUnchanged(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "tokens"), strings.Repeat("#", 500)
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o600))
	// The limit is one block of 512 bytes.
	result := newRunner(t).runProgram("/bin/sh", "-c", `ulimit -f 1; exec "$0" token admin --tokens "$1"`, os.Args[0], path)
	require.Equal(t, 1, result.exitCode)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}
