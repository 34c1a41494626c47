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

func (p sourcePatch) buildBinary(t *testing.T, moduleDirectory string) string {
	return buildPatchedBinary(t, moduleDirectory, p)
}

// buildPatchedBinary builds the module in moduleDirectory with patches, each of another file, and leaves its files
// unchanged.
func buildPatchedBinary(t *testing.T, moduleDirectory string, patches ...sourcePatch) string {
	patchedPaths := map[string]string{}
	for _, patch := range patches {
		path, content := patch.getSource(t, moduleDirectory)
		patchedPaths[path] = filepath.Join(t.TempDir(), "patched.go")
		content = strings.Replace(content, patch.original, patch.replacement, 1)
		require.NoError(t, os.WriteFile(patchedPaths[path], []byte(content), 0o600))
	}
	directory := t.TempDir()
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "seqkv")
	overlay, err := json.Marshal(map[string]any{"Replace": patchedPaths})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, harness.BuildBinary(moduleDirectory, harness.FaultBinaryPackage, binary, "-overlay", overlayPath))
	return binary
}
