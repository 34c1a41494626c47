//go:build unix

package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// TestConsumerUnderFaults requires each effect of a consumer once and in order, and each previous value.
func TestConsumerUnderFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"three", "three" + nodeSequencerSuffix, "postgres"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, faults := layouts[name](t)
			cluster.HasOtherWriters = true
			run, err := workload.StartConsumerRun(newTimeoutContext(t, time.Minute), cluster.Clients, 10*time.Millisecond)
			require.NoError(t, err)
			stop, injector := startWorkload(t, cluster.Clients, 1), harness.NewInjector(cluster, 1)
			for _, round := range [][]harness.Fault{
				{harness.Kill.WithTarget(faultplan.Sequencer)}, {harness.KillAll}, injector.PickFaults(faults), injector.PickFaults(faults),
			} {
				require.NoError(t, injector.RunRound(t.Context(), round...))
			}
			stop()
			changeCount, err := run.Finish(newTimeoutContext(t, harness.RecoveryTimeout))
			require.NoError(t, err)
			t.Logf("%s changes, faults %v", changeCount, injector.Counts)
			checkHistory(t, cluster, withFaults)
		})
	}
}

func TestConsumersCommandAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1}})
	ctx := newTimeoutContext(t, time.Minute)
	runCommand := func(arguments ...string) ([]byte, error) {
		return cluster.RunCommand(ctx, slices.Concat([]string{"consumers"}, arguments, []string{"--endpoint", cluster.Nodes[0].Address})...)
	}
	_, err := runCommand("create", "mailer", "mail/", "--previous-values")
	require.NoError(t, err)
	commit(t, cluster.Clients[0], newAdd("mail/count", 1))
	_, err = runCommand("create", "mailer", "mail/", "--previous-values", "--after-version", "2")
	require.ErrorContains(t, err, "exists at version 0")

	output, err := runCommand("--json")
	require.NoError(t, err)
	require.Regexp(t, `^{"consumers":\[{"lag_seconds":[0-9.]+,"lag_versions":2,"members":\[\],"name":"mailer","prefix":"mail/",`+
		`"previous_values":true,"version":0}\]}`, string(output))
	for _, process := range []*devcluster.Process{cluster.Stores[0], cluster.Nodes[0]} {
		require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
			text, err := process.Fetch(ctx, "/metrics")
			if expected := `seqkv_consumer_lag_versions{consumer="mailer"} 2`; err == nil && !strings.Contains(string(text), expected) {
				err = fmt.Errorf("%s lacks %s", process.Name, expected)
			}
			return err
		}))
	}

	_, err = runCommand("delete", "mailer")
	require.NoError(t, err)
	_, err = runCommand("delete", "mailer")
	require.ErrorContains(t, err, "does not exist")
}
