//go:build unix

package test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

// Each request follows the fault at once, before any report shows it.
func TestLeaderDoesNotStopAfterAFaultOfItsFollowers(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testing.T, *harness.Cluster, []*devcluster.Process){
		"cut link": func(_ *testing.T, cluster *harness.Cluster, followers []*devcluster.Process) {
			pair := []string{followers[0].Name, followers[1].Name}
			cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return slices.Contains(pair, link.From) && slices.Contains(pair, link.To)
			}})
		},
		"stalled disk": func(t *testing.T, cluster *harness.Cluster, followers []*devcluster.Process) {
			require.NoError(t, cluster.UpdateSettings(followers[0],
				func(settings *faultfs.Settings) { settings.SyncDelay = time.Hour }))
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{})
			stop := startWorkload(t, cluster.Clients, 1)
			defer stop()
			leader, followers := getFollowers(t, cluster)
			_, err := runClusterCommand(t.Context(), cluster, "can-stop", leader.Name, "--wait", "30s")
			require.NoError(t, err)

			inject(t, cluster, followers)
			require.NoError(t, leader.Signal(syscall.SIGTERM))
			_, err = runClusterCommand(t.Context(), cluster, "can-stop", leader.Name)
			require.ErrorContains(t, err, "stopping store")
			require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
				output, err := os.ReadFile(leader.LogPath)
				if !bytes.Contains(output, []byte("waiting until this store can stop")) {
					return errors.Join(errors.New("the leader has not logged that it waits"), err)
				}
				return nil
			}))
		})
	}
}
