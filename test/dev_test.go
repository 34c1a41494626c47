//go:build unix

package test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// printedTradePattern matches the shell commands in the output of "seqkv dev".
var printedTradePattern = regexp.MustCompile(`(?s)terminal:\n\n(.* scan player/[^\n]*\n)`)

// TestDevTradeWorksWhenPasted pastes the trade into a new cluster, and again after a restart.
func TestDevTradeWorksWhenPasted(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	for _, expectedStatus := range []string{"STATUS_COMMITTED", "STATUS_DUPLICATE"} {
		logPath := filepath.Join(directory, expectedStatus+".log")
		dev, err := devcluster.StartChild(exec.Command(getBinary(t), "dev", "--dir", filepath.Join(directory, "data"),
			"--base-port", "0"), logPath)
		require.NoError(t, err)
		t.Cleanup(dev.Kill)
		var match [][]byte
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			output, err := os.ReadFile(logPath)
			match = printedTradePattern.FindSubmatch(output)
			if match == nil {
				return errors.Join(err, errors.New("no trade in the output: "+string(output)))
			}
			return nil
		}))

		output, err := exec.CommandContext(t.Context(), "sh", "-c", string(match[1])).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), expectedStatus)
		require.Regexp(t, `(?m)^player/alice/gold\s+50\b`, string(output))
		require.Regexp(t, `(?m)^player/bob/item/sword\s+iron\b`, string(output))
		require.NoError(t, dev.Stop(syscall.SIGTERM, harness.RecoveryTimeout))
	}
}

func TestDevArchiveIsInTheStatus(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	logPath := filepath.Join(directory, "dev.log")
	dev, err := devcluster.StartChild(exec.Command(getBinary(t), "dev", "--archive", "--dir", filepath.Join(directory, "data"),
		"--base-port", "0", "--stores", "1", "--replicas", "1", "--nodes", "1"), logPath)
	require.NoError(t, err)
	t.Cleanup(dev.Kill)
	endpointPattern, lagPattern := regexp.MustCompile(`HTTP/JSON\) +(\S+)\n`), regexp.MustCompile(`(?m)^Archive .* behind`)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := os.ReadFile(logPath)
		if match := endpointPattern.FindSubmatch(output); match != nil {
			output, err = exec.CommandContext(ctx, getBinary(t), "status", "--endpoint", string(match[1])).CombinedOutput()
		}
		if !lagPattern.Match(output) {
			return errors.Join(err, errors.New("no lag of the archive in the output: "+string(output)))
		}
		return nil
	}))
	require.NoError(t, dev.Stop(syscall.SIGTERM, harness.RecoveryTimeout))
}
