package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/seqkvtest"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("..", "..", path))
	require.NoError(t, err)
	return string(content)
}

// TestREADMEExamples runs the examples as written, except for the port.
func TestREADMEExamples(t *testing.T) {
	endpoint, directory := seqkvtest.StartCluster(t).Endpoint, t.TempDir()
	readme := strings.ReplaceAll(readRepositoryFile(t, "README.md"), "127.0.0.1:7400", endpoint)
	findBlock := func(t *testing.T, text string) string {
		for _, match := range regexp.MustCompile("(?s)```\\w*\n(.*?)```").FindAllStringSubmatch(readme, -1) {
			if strings.Contains(match[1], text) {
				return match[1]
			}
		}
		require.FailNow(t, "README has no code block with "+text)
		return ""
	}
	require.NoError(t, os.Symlink(os.Args[0], filepath.Join(directory, "seqkv")))
	runProgram := func(t *testing.T, program string, arguments ...string) string {
		result := newRunner(t, "SEQKV_ENDPOINT="+endpoint, "PATH="+directory+":"+os.Getenv("PATH")).runProgram(program,
			arguments...)
		require.Zero(t, result.exitCode, result)
		return result.stdout
	}

	t.Run("command line", func(t *testing.T) {
		script := findBlock(t, "seqkv txn")
		require.Contains(t, runProgram(t, "sh", "-ec", script),
			"player/alice/gold\t50\nplayer/bob/gold\t50\nplayer/bob/item/sword\tiron\n")
		require.Contains(t, runProgram(t, "sh", "-ec", script), "STATUS_DUPLICATE version=3 ")
	})
	t.Run("curl", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip("curl is not on PATH")
		}
		require.Regexp(t, `"STATUS_COMMITTED".*"number": ?"50"`, runProgram(t, "sh", "-ec", findBlock(t, "curl ")))
	})
	t.Run("Go", func(t *testing.T) {
		path := filepath.Join(directory, "main.go")
		require.NoError(t, os.WriteFile(path, []byte(findBlock(t, "package main")), 0o600))
		first := runProgram(t, "go", "run", path)
		require.Contains(t, first, "STATUS_COMMITTED at version")
		require.Equal(t, strings.Replace(first, "COMMITTED", "DUPLICATE", 1), runProgram(t, "go", "run", path))
	})
}

func TestDocumentedMetricsExist(t *testing.T) {
	descriptions := make(chan *prometheus.Desc)
	go func() {
		defer close(descriptions)
		metrics.Registry.Describe(descriptions)
	}()
	var registered strings.Builder
	for description := range descriptions {
		registered.WriteString(description.String())
	}
	for _, path := range []string{
		"deploy/alerts.yml", "deploy/dashboard.json", "docs/operations.md", "docs/security.md",
	} {
		matches := regexp.MustCompile(`\b(seqkv_[a-z0-9_]+?)(_bucket|_sum|_count)?\b`).FindAllStringSubmatch(
			readRepositoryFile(t, path), -1)
		require.NotEmpty(t, matches, path)
		for _, match := range matches {
			require.True(t, strings.Contains(registered.String(), `"`+match[1]+`"`),
				"%s names the unknown metric %s", path, match[0])
		}
	}
}
