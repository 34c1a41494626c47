//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// forceRecovery leaves cluster with the disks of survivorCount of its three stores.
func (p *clusterPair) forceRecovery(cluster *harness.Cluster, survivorCount int) {
	t, survivors, lost := p.t, cluster.Stores[:survivorCount], cluster.Stores[survivorCount:]
	killStores(cluster.Stores...)
	for _, process := range lost {
		require.NoError(t, os.RemoveAll(process.DataDirectory))
	}
	// The command needs two running stores.
	running := slices.Concat(survivors, lost)[:2]
	p.restartStores(running...)
	var addresses []string
	for _, process := range running {
		addresses = append(addresses, cluster.GetAdvertisedAddress(process))
	}
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := cluster.RunCommand(ctx, "cluster", "recover", "--stores", strings.Join(addresses, ","))
		return err
	}))
	p.restartStores(cluster.Stores[2])
}

// A recovery of a majority continues the history, on either side.
func TestStandbyFollowsThroughForcedRecoveriesThatLoseNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, devcluster.Options{})
	p.startStandby()
	clients := p.addPairedClients()
	stop := startCustomWorkload(t, clients, workload.Options{Seed: 1})
	for _, cluster := range []*harness.Cluster{p.standby, p.primary} {
		p.waitUntilCaughtUp()
		p.forceRecovery(cluster, 2)
		require.NoError(t, harness.WaitForCommits(t.Context(), clients))
	}
	p.switchRoles()
	require.NoError(t, harness.WaitForCommits(t.Context(), clients))
	stop()
	checkHistory(t, p.recording, withFaults)
	p.requireEqualContent()
}

// A recovery of one store starts a new history. The standby neither continues it nor gives up its state.
func TestStandbyStopsAndStaysPromotableAfterANewHistory(t *testing.T) {
	t.Parallel()
	for name, isOnPrimary := range map[string]bool{"primary": true, "standby": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, devcluster.Options{}, devcluster.Options{})
			p.startStandby()
			db := p.addPairedClients()[0].DB
			written := requirePut(t, db, "key", "value")
			p.waitUntilCaughtUp()
			p.requireEqualContent()
			p.forceRecovery(map[bool]*harness.Cluster{true: p.primary, false: p.standby}[isOnPrimary], 1)
			status := p.waitForStatus(p.standby, func(status standby.Status) bool { return status.State == standby.StateStopped })
			require.Regexp(t, "another history|a forced recovery", status.Failure)
			requirePut(t, db, "key", "lost")
			require.Equal(t, written.Version, p.promoteStandby().LastVersion)
			requirePut(t, db, "other", "value")
			item, err := readItem(t.Context(), db, "key")
			require.NoError(t, err)
			require.Equal(t, "value", string(item.Value))
		})
	}
}

// The promoted cluster hands over to a third one, and is lost, before the first primary returns.
func TestStandbyOfAThirdClusterFencesTheFirstPrimary(t *testing.T) {
	t.Parallel()
	for name, isSwitch := range map[string]bool{"switch": true, "promotion": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, spare := startPair(t, singleStore, singleStore), startPair(t, singleStore, singleStore)
			first := p.primary
			p.startStandby()
			p.waitUntilCaughtUp()
			heal := p.cutLink()
			lost := requirePut(t, p.openNode("first", first, seqkv.Config{}), "lost", "value")
			killStores(first.Stores...)
			first.Network.Reset(isBetweenRegions)
			heal()
			p.promoteStandby()
			p.primary, p.standby = p.standby, spare.standby
			p.startStandby()
			p.waitUntilCaughtUp()
			if third := p.standby; isSwitch {
				p.switchRoles()
				killStores(p.standby.Stores...)
			} else {
				p.waitForState(third, func(state *pb.State) bool { return len(state.Replication.Inherited) == 1 })
				p.promoteStandby()
			}
			p.restartStores(first.Stores...)
			p.waitForStatus(first, func(status standby.Status) bool { return status.Role == "deposed" })
			output, err := runStandbyCommand(t.Context(), first, "lost-commits")
			require.NoError(t, err)
			require.Contains(t, string(output), lost.ID.String())
			p.waitForState(spare.standby, func(state *pb.State) bool { return len(state.Replication.Inherited) == 0 })
		})
	}
}

func TestStandbyCatchesUpFromABucket(t *testing.T) {
	t.Parallel()
	credentialsPath := filepath.Join(createDirectory(t), "credentials")
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id=test\naws_secret_access_key=test\n"), 0o600))
	const location = "s3://archive/primary"
	bucketFlags := []string{"--s3-endpoint", s3test.StartServer(t).URL, "--s3-region", "test", "--s3-credentials", credentialsPath}
	standbyOptions := singleStore
	standbyOptions.StoreFlags = slices.Concat(bucketFlags, []string{"--primary-archive", location})
	p := startPair(t, shortLogPrimary, standbyOptions)
	startArchiver(t, p.primary, location, "1h", bucketFlags...)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := p.primary.RunCommand(ctx, slices.Concat([]string{"restore", "--verify-only", "--from", location}, bucketFlags)...)
		return err
	}))
	p.startStandby()
	p.waitUntilCaughtUp()
	// A new copy would not end.
	p.holdCopy(stagingStage)
	p.outrunStandby()
	p.waitUntilCaughtUp()
	p.requireEqualContent()
}

func TestStandbyFeedAvoidsTheLeaderOfThePrimary(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	var sources sync.Map
	p.primary.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		if link.Service == store.Service && link.FrameType == store.TypeStripe {
			sources.Store(link.To, true)
		}
		return false
	}})
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		sources.Clear()
		leader := p.findLogLeader(p.primary)
		require.NoError(t, p.standby.Stores[0].Restart(t.Context()))
		requirePut(t, p.openNode("primary", p.primary, seqkv.Config{}), "key", "value")
		p.waitUntilCaughtUp()
		for _, process := range p.primary.Stores {
			if _, isSource := sources.Load(process.Name); isSource == (process == leader) {
				return fmt.Errorf("%s is a source: %t, and the leader is %s", process.Name, isSource, leader.Name)
			}
		}
		return nil
	}))
}

// Each node reaches both clusters through a relay of its host. That of the standby is killed between the switches.
func TestStandbySwitchesThroughHostRelays(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, shardedStandby)
	p.startStandby()
	p.waitUntilCaughtUp()
	const readCountMetric = `seqkv_store_stage_seconds_count\{stage="read"\}`
	var relays []*devcluster.Process
	for _, cluster := range []*harness.Cluster{p.primary, p.standby} {
		started, err := devcluster.NewRelays(devcluster.Options{Binary: getBinary(t), Directory: cluster.GetDirectory()}, cluster.StoreAddresses, 1, 1)
		require.NoError(t, err)
		t.Cleanup(started.Close)
		require.NoError(t, started.Start(t.Context()))
		relays = append(relays, started.Processes[0])
	}
	db := p.openNode("relayed", p.primary, seqkv.Config{
		RelayAddress: relays[0].Address, StandbyStoreAddresses: p.standby.StoreAddresses, StandbyRelayAddress: relays[1].Address,
	})
	p.recording.Clients = append(p.addPairedClients(), workload.NewClient("relayed", db, p.recording.Recorder))
	stop := startCustomWorkload(t, p.recording.Clients, workload.Options{Seed: 1})
	for _, relay := range []*devcluster.Process{relays[1], relays[0], relays[1]} {
		p.switchRoles()
		before := getMetric(t, relay, readCountMetric)
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			if err := harness.WaitForCommits(ctx, p.recording.Clients); err != nil || getMetric(t, relay, readCountMetric) > before {
				return err
			}
			return errors.New("the relay of the new primary has had no request")
		}))
		relay.Kill()
		require.NoError(t, harness.WaitForCommits(t.Context(), p.recording.Clients))
		require.NoError(t, relay.Start())
	}
	stop()
	checkHistory(t, p.recording, withFaults)
}

// The ID is dated after the promotion, so the promoted cluster runs the resend. Support must not repair that trade.
func TestStandbyLostCommitsOmitARepeatedTransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	ctx, db := t.Context(), p.addPairedClients()[0].DB
	p.waitUntilCaughtUp()
	heal := p.cutLink()
	var transactions []*seqkv.Transaction
	for _, key := range []string{"repeated", "lost"} {
		transactions = append(transactions, &seqkv.Transaction{
			ID: txn.NewID(time.Now().Add(4 * time.Minute).UnixMicro()), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte(key)}},
		})
		_, err := db.Commit(ctx, transactions[len(transactions)-1])
		require.NoError(t, err)
	}
	killStores(p.primary.Stores...)
	p.primary.Network.Reset(isBetweenRegions)
	heal()
	p.promoteStandby()
	requirePut(t, db, "other", "value")
	outcome, err := db.Commit(ctx, transactions[0])
	require.NoError(t, err)
	require.Equal(t, seqkv.StatusCommitted, outcome.Status)
	p.restartStores(p.primary.Stores...)
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	output, err := runStandbyCommand(ctx, p.primary, "lost-commits")
	require.NoError(t, err)
	require.NotContains(t, string(output), transactions[0].ID.String())
	require.Contains(t, string(output), transactions[1].ID.String())
}
