//go:build unix

package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
)

// sourcePatch replaces the only occurrence of original in the file at path, which is relative to the module.
type sourcePatch struct{ path, original, replacement string }

func (p sourcePatch) getSource(t *testing.T, moduleDirectory string) (path, content string) {
	path, err := filepath.Abs(filepath.Join(moduleDirectory, p.path))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), p.original), "occurrences of %q in %s; update the patch",
		p.original, p.path)
	return path, string(source)
}

// buildBinary builds the module in moduleDirectory with the patch, and leaves its files unchanged.
func (p sourcePatch) buildBinary(t *testing.T, moduleDirectory string) string {
	path, content := p.getSource(t, moduleDirectory)
	directory := t.TempDir()
	patchedPath, overlayPath, binary :=
		filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "seqkv")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(patchedPath, []byte(strings.Replace(content, p.original, p.replacement, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, harness.BuildBinary(moduleDirectory, harness.FaultBinaryPackage, binary, "-overlay", overlayPath))
	return binary
}
