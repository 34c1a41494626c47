package main

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/admin"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestEveryAlertFiresInItsCase(t *testing.T) {
	cases := readRepositoryFile(t, "deploy/alerts_test.yml")
	rules := readRepositoryFile(t, "deploy/alerts.yml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		require.True(t, strings.Contains(cases, `alertname="`+match[1]+`"`), "%s has no case", match[1])
	}
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("SEQKV_REQUIRE_PROMTOOL") == "" {
		t.Skip("promtool is not on PATH")
	}
	result := newRunner(t).runProgram("promtool", "test", "rules", "../../deploy/alerts_test.yml")
	require.Zero(t, result.exitCode, result.stdout+result.stderr)
}

// The alert SeqkvNoSequencer relies on this.
func TestBatchSequenceRisesInIdleCluster(t *testing.T) {
	seqkvtest.StartCluster(t)
	values := map[float64]bool{}
	require.Eventually(t, func() bool {
		families, _ := metrics.Registry.Gather()
		for _, family := range families {
			if family.GetName() == "seqkv_store_batch_sequence" {
				values[family.Metric[0].GetGauge().GetValue()] = true
			}
		}
		return len(values) >= 4
	}, time.Minute, 100*time.Millisecond)
}

func TestDocumentedRestartLoopEndsWhenReady(t *testing.T) {
	for _, program := range []string{"curl", "timeout"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program + " is not on PATH")
		}
	}
	loop := regexp.MustCompile(`(?m)^.*until curl.*$`).FindString(readRepositoryFile(t, "docs/operations.md"))
	directory := t.TempDir()
	_, err := security.GenerateCertificates(directory, nil, time.Hour)
	require.NoError(t, err)
	identity, err := security.LoadIdentity(directory)
	require.NoError(t, err)
	for _, policy := range []security.Policy{{}, {Identity: identity}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		var checkCount atomic.Int32
		server := policy.StartServer(listener, admin.NewHandler(policy, func() error {
			if checkCount.Add(1) == 1 {
				return errors.New("not ready")
			}
			return nil
		}, false))
		t.Cleanup(server.Close)
		require.Contains(t, loop, "127.0.0.1:7501")
		script := strings.ReplaceAll(loop, "127.0.0.1:7501", listener.Addr().String())
		require.Zero(t, newRunner(t).runProgram("timeout", "60", "sh", "-c", script).exitCode)
		require.EqualValues(t, 2, checkCount.Load())
	}
}
