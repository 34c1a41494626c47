//go:build unix

package test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// hotKeyLoad has more callers on one key than its queue takes. They retry conflicts and refusals at once.
type hotKeyLoad struct {
	commitCount, refusalCount atomic.Int64
	stop                      func()
}

func startHotKeyLoad(t *testing.T, clients []*workload.Client) *hotKeyLoad {
	const callerCount, functionDuration, key = 400, 20 * time.Millisecond, "hot"
	load := &hotKeyLoad{}
	var callers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range callerCount {
		callers.Go(func() {
			for client := clients[index%len(clients)]; !isStopped.Load(); {
				snapshot := client.Read(t.Context(), []string{key}, nil).Snapshot
				if time.Sleep(functionDuration); snapshot == nil {
					time.Sleep(10 * functionDuration)
					continue
				}
				id := client.DB.NewID().String()
				transaction := newPut(key, id)
				transaction.ReadVersion, transaction.ReadKeys = &snapshot.Version, []string{key}
				switch commit := client.Commit(t.Context(), id, transaction); {
				case commit.Error == history.ErrorRefused:
					load.refusalCount.Add(1)
				case commit.Outcome != nil && commit.Outcome.Status == history.Committed:
					load.commitCount.Add(1)
				}
			}
		})
	}
	load.stop = func() {
		isStopped.Store(true)
		callers.Wait()
	}
	t.Cleanup(load.stop)
	return load
}

// waitForGrowth waits until each of counts has grown by 20.
func waitForGrowth(t *testing.T, counts ...*atomic.Int64) {
	for _, count := range counts {
		expected := count.Load() + 20
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			if count.Load() < expected {
				return errors.New("the hot key has too few commits or refusals")
			}
			return nil
		}))
	}
}

// The checker requires that a refused request never gets an outcome of its own.
func TestRefusalsForAHotKeyStayTrueThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	load := startHotKeyLoad(t, cluster.Clients)
	for range 2 {
		waitForGrowth(t, &load.refusalCount, &load.commitCount)
		getStatus(t, cluster).sequencer.Kill()
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
	}
	waitForGrowth(t, &load.refusalCount, &load.commitCount)
	load.stop()
	checkHistory(t, cluster, withFaults)
}

// A node sends its entries again after a reset, and cannot tell whether the first copies have arrived.
func TestResentEntriesForAHotKeyAreNotAborted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	client, load := cluster.Clients[3], startHotKeyLoad(t, cluster.Clients[:3])
	waitForGrowth(t, &load.refusalCount)
	isOutbound := func(link proxy.Link) bool { return link.From == client.Name }
	for range 3 {
		version := read(t, client, "hot").Version
		removeRule := cluster.Network.AddRule(proxy.Rule{Matches: isOutbound})
		var callers sync.WaitGroup
		for range 20 {
			transaction := newPut("hot", "resent")
			transaction.ReadVersion, transaction.ReadKeys = &version, []string{"hot"}
			callers.Go(func() { client.Commit(t.Context(), client.DB.NewID().String(), transaction) })
		}
		waitForGrowth(t, &load.refusalCount)
		cluster.Network.Reset(isOutbound)
		removeRule()
		callers.Wait()
	}
	load.stop()
	checkHistory(t, cluster, withFaults)
}

// Nodes of protocol version 5 do not know a refusal by the sequencer, so it begins with the finalization.
func TestHotKeyCommitsThroughRollingUpgrade(t *testing.T) {
	t.Parallel()
	c := startRelease(t, lastVersion5Release, harness.Options{})
	c.swapBinary(c.newBinary, c.Stores...)
	load := startHotKeyLoad(t, c.Clients)
	for range 5 {
		waitForGrowth(t, &load.commitCount)
	}
	c.swapBinary(c.newBinary, c.Nodes...)
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		_, err := c.finalize()
		return err
	}))
	waitForGrowth(t, &load.refusalCount, &load.commitCount)
	load.stop()
	checkHistory(t, c.Cluster, withFaults)
}
