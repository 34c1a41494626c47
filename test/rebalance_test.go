//go:build unix

package test

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

func TestRebalanceNamesTheStoreThatItOmits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1}})
	runClusterCommand := func(arguments ...string) (string, error) {
		output, err := cluster.RunCommand(newTimeoutContext(t, 4*harness.RecoveryTimeout),
			append([]string{"cluster", "--stores", cluster.GetAdvertisedAddress(cluster.Stores[0])}, arguments...)...)
		return string(output), err
	}
	for _, arguments := range [][]string{{"set-placement", "manual"}, {"split", "g", "m", "t"}, {"add", startSpareStore(t, cluster)}} {
		_, err := runClusterCommand(arguments...)
		require.NoError(t, err)
	}
	spare := cluster.Stores[3]
	spare.Kill()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if status, err := runClusterCommand("status"); !regexp.MustCompile(`(?m)^store-4 .* unreachable$`).MatchString(status) {
			return fmt.Errorf("store-4 is not unreachable in %q: %w", status, err)
		}
		return nil
	}))

	output, err := runClusterCommand("rebalance")
	require.ErrorContains(t, err, "exit status 7")
	require.ErrorContains(t, err, `the rebalance omits stores ["store-4"]`)
	require.NotContains(t, output, "complete")
}
