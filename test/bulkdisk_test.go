//go:build unix

package test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// On a disk of largeDiskBytes with few rows, commits stop at the reserve of the log, and a quarter of that is the headroom.
const (
	largeDiskBytes = 16 << 30
	headroomBytes  = wal.MaxReserveBytes / 4
)

// setSpareBytes gives the only store of cluster a disk with spareBytes above its reserve.
func setSpareBytes(t *testing.T, cluster *harness.Cluster, spareBytes int64) {
	store := cluster.Stores[0]
	sparsePath, otherBytes := filepath.Join(store.DataDirectory, "other-data"), largeDiskBytes-wal.MaxReserveBytes-spareBytes
	require.NoError(t, filepath.Walk(store.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != sparsePath {
			otherBytes -= info.Size()
		}
		return nil
	}))
	require.NoError(t, os.WriteFile(sparsePath, nil, 0o600))
	require.NoError(t, os.Truncate(sparsePath, otherBytes))
	require.NoError(t, cluster.UpdateSettings(store, func(settings *faultfs.Settings) {
		settings.CapacityBytes, settings.CountedDirectory = largeDiskBytes, store.DataDirectory
	}))
}

// backgroundCommand is a command on the stores of a cluster.
type backgroundCommand struct {
	t          *testing.T
	outputPath string
	// err is set once done is closed.
	done chan struct{}
	err  error
}

func startOnStores(t *testing.T, cluster *harness.Cluster, arguments ...string) *backgroundCommand {
	output, err := os.CreateTemp(filepath.Join(cluster.GetDirectory(), "logs"), arguments[0]+"-*.log")
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), getBinary(t), append(arguments, "--stores", strings.Join(cluster.StoreAddresses, ","))...)
	command.Stdout, command.Stderr = output, output
	require.NoError(t, command.Start())
	c := &backgroundCommand{t: t, outputPath: output.Name(), done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.err = command.Wait()
	}()
	t.Cleanup(func() { <-c.done })
	return c
}

func (c *backgroundCommand) waitForOutput(expected string) {
	c.t.Helper()
	require.NoError(c.t, harness.WaitUntil(c.t.Context(), func(context.Context) error {
		if output, err := os.ReadFile(c.outputPath); err != nil || !strings.Contains(string(output), expected) {
			return fmt.Errorf("output lacks %q: %s", expected, output)
		}
		return nil
	}))
}

func (c *backgroundCommand) requireSuccess() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*harness.RecoveryTimeout)
	defer cancel()
	select {
	case <-c.done:
		require.NoError(c.t, c.err, devcluster.ReadLogTail(c.outputPath))
	case <-ctx.Done():
		require.Fail(c.t, "the command has not ended", devcluster.ReadLogTail(c.outputPath))
	}
}

func startSingleStore(t *testing.T) *harness.Cluster {
	return startCluster(t, harness.Options{Options: devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}})
}

func TestBulkLoadLeavesDiskSpaceToCommits(t *testing.T) {
	t.Parallel()
	cluster := startSingleStore(t)
	commit(t, cluster.Clients[0], newPut("before", ""))
	// The only run begins above the headroom, and has about 16 MiB.
	setSpareBytes(t, cluster, headroomBytes+2<<20)
	waitForFreeBytes(t, cluster, wal.MaxReserveBytes+2*headroomBytes)
	loader := startOnStores(t, cluster, "load", "--players", fmt.Sprint(bulkPlayerCount), "--min-bulk-size", "1MiB")
	loader.waitForOutput("too full for the load")
	putValue(t, cluster.Clients[0].DB, "during", nil)
	require.Equal(t, []float64{0}, countBulkTables(t, cluster))

	require.NoError(t, os.Remove(filepath.Join(cluster.Stores[0].DataDirectory, "other-data")))
	loader.requireSuccess()
	requireAllPlayers(t, cluster)
}

func connectToStores(t *testing.T, cluster *harness.Cluster) *client.Client {
	stores, err := client.Open(t.Context(), client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	t.Cleanup(func() { stores.Close() })
	return stores
}

// waitForFreeBytes returns once the only store of cluster has measured at most maxBytes.
func waitForFreeBytes(t *testing.T, cluster *harness.Cluster, maxBytes uint64) {
	stores := connectToStores(t, cluster)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := stores.GetStatus(ctx)
		if err == nil && (status.Members[0].FreeBytes == nil || *status.Members[0].FreeBytes > maxBytes) {
			return fmt.Errorf("the store has %d free bytes", status.Members[0].GetFreeBytes())
		}
		return err
	}))
}

func TestSnapshotOfCopyLeavesDiskSpaceToCommits(t *testing.T) {
	t.Parallel()
	cluster := startSingleStore(t)
	commit(t, cluster.Clients[0], newPut("key", "before"))
	setSpareBytes(t, cluster, 4*headroomBytes)
	stores := connectToStores(t, cluster)
	readSnapshot := func(snapshot *clustercopy.Snapshot) error {
		return snapshot.ReadRows(t.Context(), func(*pb.Dump) error { return nil })
	}
	snapshot, err := clustercopy.OpenSnapshot(t.Context(), stores, clustercopy.Options{YieldsToErasure: true})
	require.NoError(t, err)
	defer snapshot.Close()
	commit(t, cluster.Clients[0], newPut("key", "after"))
	// This waits until storage has applied the commit.
	later, err := clustercopy.OpenSnapshot(t.Context(), stores, clustercopy.Options{})
	require.NoError(t, err)
	later.Close()
	require.NoError(t, readSnapshot(snapshot))

	setSpareBytes(t, cluster, headroomBytes*3/4)
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if err := readSnapshot(snapshot); err != nil {
			require.ErrorIs(t, err, txn.ErrSnapshotExpired)
			return nil
		}
		return fmt.Errorf("the snapshot at version %d is still open", snapshot.Version)
	}))
	putValue(t, cluster.Clients[0].DB, "key", nil)

	setSpareBytes(t, cluster, -headroomBytes)
	waitForFreeBytes(t, cluster, wal.MaxReserveBytes)
	runOnStores(t, cluster, "backup", "--output", filepath.Join(cluster.GetDirectory(), "backup"))
}

func TestRestoreThroughLogWaitsAtTheReserve(t *testing.T) {
	t.Parallel()
	source, target := startSingleStore(t), startSingleStore(t)
	path := filepath.Join(source.GetDirectory(), "backup")
	loadPlayers(t, source)
	runOnStores(t, source, "backup", "--output", path)
	// This disk is below the reserve of storage, and large enough for the log to accept the first batches.
	require.NoError(t, target.UpdateSettings(target.Stores[0], func(settings *faultfs.Settings) {
		settings.CapacityBytes, settings.CountedDirectory = 250<<20, target.Stores[0].DataDirectory
	}))
	waitForFreeBytes(t, target, 250<<20)
	restore := startOnStores(t, target, "restore", "--input", path)
	restore.waitForOutput(`waiting, because the disks of stores ["store-1"] are full`)
	require.NoError(t, target.UpdateSettings(target.Stores[0], func(settings *faultfs.Settings) { settings.CapacityBytes = 0 }))
	restore.requireSuccess()
	requireAllPlayers(t, target)
}
