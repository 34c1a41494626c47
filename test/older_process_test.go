//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

func TestOlderArchiverBlocksFinalization(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.swapBinary(c.newBinary, c.GetProcesses()...)
	directory := filepath.Join(c.GetDirectory(), "archive")
	archiver := exec.CommandContext(t.Context(), c.oldBinary, "archive", "--to", directory,
		"--stores", strings.Join(c.StoreAddresses, ","))
	require.NoError(t, archiver.Start())
	waitForArchivedVersion(t, c.Cluster, directory, 0)
	output, err := c.finalize()
	_, _ = archiver.Process.Kill(), archiver.Wait()
	require.Error(t, err)
	require.Regexp(t, "1 nodes of build .* archivers included", output)
	output, err = c.finalize()
	require.NoError(t, err, output)
}

func TestAutomaticPartitionCountIsRefusedWithOlderStores(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	output, err := c.runCommand(c.newBinary, "cluster", "set-partitions", "automatic",
		"--stores", strings.Join(c.StoreAddresses, ","))
	require.Error(t, err)
	require.Contains(t, output, fmt.Sprint("speaks up to version ", getPreviousVersion()))
}

func TestInitRefusesAnOlderStore(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	killAll(c.GetProcesses())
	for _, store := range c.Stores {
		require.NoError(t, os.RemoveAll(store.DataDirectory))
	}
	for _, store := range []*devcluster.Process{c.Stores[0], c.Stores[2]} {
		store.Command[0] = c.newBinary
	}
	for _, store := range c.Stores {
		require.NoError(t, store.Start())
	}
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		output, err := c.runCommand(c.newBinary, "init", "--stores", strings.Join(c.StoreAddresses, ","))
		require.Error(t, err)
		if !strings.Contains(output, fmt.Sprint("speaks up to version ", getPreviousVersion())) {
			return fmt.Errorf("output is %q", output)
		}
		return nil
	}))
}

func TestRollbackDuringFinalizationBlocksIt(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.swapBinary(c.newBinary, c.GetProcesses()...)
	waitForSettledSequencer(t, c.Cluster)
	rolledBack := c.Stores[2]
	if getStatus(t, c.Cluster).storeLeader == rolledBack {
		rolledBack = c.Stores[1]
	}
	// The command has checked the stores when it asks the first one for its nodes.
	asked, markAsked := context.WithCancel(t.Context())
	defer markAsked()
	removeRule := c.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		isHeld := link.FrameType == store.TypeAnnounce && c.FindProcess(link.From) == nil
		if isHeld {
			markAsked()
		}
		return isHeld
	}})
	result := make(chan error, 1)
	go func() {
		defer markAsked()
		_, err := c.finalize()
		result <- err
	}()
	<-asked.Done()
	rolledBack.Kill()
	c.swapBinary(c.oldBinary, rolledBack)
	removeRule()
	require.Error(t, <-result)
}
