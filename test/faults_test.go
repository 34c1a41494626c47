//go:build unix

package test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

var (
	faultDuration = flag.Duration("fault-duration", 0, "how long TestLongFaults injects faults; zero skips it")
	faultSeed     = flag.Uint64("fault-seed", 0, "seed of the first cluster of TestLongFaults; zero uses the time")
	faultLayouts  = flag.String("fault-layouts", "three,five,short-log,sharded",
		"layout of each cluster of TestLongFaults, repeated up to -fault-clusters")
	faultClusters = flag.Int("fault-clusters", 4, "number of clusters that TestLongFaults runs at once")
	faultNames    = flag.String("fault-names", "", "comma-separated faults to which TestLongFaults is restricted")
)

// shortRoundCount is the number of random rounds per layout in TestFaults.
const shortRoundCount = 8

// layout starts a cluster and returns the faults that apply to it. variantFlags are added to those of its stores.
type layout func(t *testing.T, variantFlags ...string) (*harness.Cluster, []harness.Fault)

// slowCopyFlags make a store that falls behind copy its shards, and make copies last long enough
// for faults to hit them.
var slowCopyFlags = []string{"--log-retention", "1MiB", "--copy-rate", "256KiB"}

func withVariantFlags(options devcluster.Options, variantFlags []string) devcluster.Options {
	options.StoreFlags = slices.Concat(options.StoreFlags, variantFlags)
	return options
}

var shardedOptions = devcluster.Options{
	StoreCount: 6, QueuePartitions: 2, StoreFlags: slowCopyFlags,
	SplitKeys: []string{
		"b", workload.GetPlayerPrefix(6) + "item/3", workload.GetPlayerPrefix(12), workload.GetPlayerPrefix(18),
	},
}

// elasticOptions let the workload open partitions, and a short feed retention lets closed ones be removed.
var elasticOptions = devcluster.Options{
	StoreCount: 6, SplitKeys: shardedOptions.SplitKeys,
	StoreFlags: []string{"--partition-rate", "64KiB", "--balance-interval", "100ms", "--feed-retention", "5s"},
}

func newBundledLayout(options devcluster.Options, extraFaults ...harness.Fault) layout {
	options.ServesRESP = true
	return func(t *testing.T, variantFlags ...string) (*harness.Cluster, []harness.Fault) {
		cluster := startCluster(t, harness.Options{Options: withVariantFlags(options, variantFlags)})
		return cluster, slices.Concat(harness.BundledFaults, extraFaults)
	}
}

// withNodeSequencer keeps the lease off the stores, so that a "seqkv node" holds it.
func withNodeSequencer(options devcluster.Options) devcluster.Options {
	options.StoreFlags = slices.Concat(options.StoreFlags, []string{"--sequencer-priority", "0"})
	return options
}

// nodeSequencerSuffix ends the name of a layout whose sequencer is a node.
const nodeSequencerSuffix = "-node"

var nodeSequencerOptions = harness.Options{Options: withNodeSequencer(devcluster.Options{})}

// placements adapt the options of a cluster to each placement of the sequencer.
var placements = map[string]func(devcluster.Options) devcluster.Options{
	"": func(options devcluster.Options) devcluster.Options { return options }, nodeSequencerSuffix: withNodeSequencer,
}

// runOnPlacements runs test once per placement of the sequencer, with options adapted to it.
func runOnPlacements(t *testing.T, options harness.Options, test func(*testing.T, *harness.Cluster)) {
	for suffix, place := range placements {
		t.Run("sequencer"+suffix, func(t *testing.T) {
			placed := options
			placed.Options = place(options.Options)
			test(t, startCluster(t, placed))
		})
	}
}

// An element of a catalog that is repeated is drawn more often.
var layouts = func() map[string]layout {
	all := map[string]layout{
		"large": startLargeLayout, "large-sharded": startLargeShardedLayout, "tls": startTLSLayout,
		"mixed":          newMixedLayout(devcluster.Options{}, false),
		"mixed-sharded":  newMixedLayout(shardedOptions, false),
		"mixed-postgres": newMixedLayout(devcluster.Options{}, true),
	}
	shardedFaults := append(slices.Repeat([]harness.Fault{harness.SplitAndMove}, 4), harness.ShardingFaults...)
	for suffix, place := range placements {
		all["three"+suffix] = newBundledLayout(place(devcluster.Options{}))
		all["five"+suffix] = newBundledLayout(place(devcluster.Options{StoreCount: 5, Replicas: 5}))
		all["short-log"+suffix] = newBundledLayout(place(devcluster.Options{StoreFlags: slowCopyFlags}))
		all["sharded"+suffix] = newBundledLayout(place(shardedOptions), shardedFaults...)
		all["elastic"+suffix] = newBundledLayout(place(elasticOptions), slices.Repeat([]harness.Fault{harness.SetPartitions}, 12)...)
		all["automatic"+suffix] = newBundledLayout(place(automaticOptions))
		all["postgres"+suffix] = func(t *testing.T, _ ...string) (*harness.Cluster, []harness.Fault) {
			database := pgtest.StartCluster(t)
			options := place(devcluster.Options{PostgresURL: database.GetURL(), ServesRESP: true})
			cluster := startCluster(t, harness.Options{Options: options})
			return cluster, slices.Concat(harness.CommonFaults, slices.Repeat(harness.NewPostgresFaults(database), 2))
		}
	}
	return all
}()

// runFaults runs the workload during injectFaults, and checks the history even if that fails.
func runFaults(
	t *testing.T,
	cluster *harness.Cluster,
	seed uint64,
	injectFaults func(*harness.Injector) error,
) (map[string]int, *history.Report) {
	return newFaultRun(cluster, nil).runFaults(t, seed, injectFaults)
}

func (r *faultRun) runFaults(
	t *testing.T, seed uint64, injectFaults func(*harness.Injector) error,
) (map[string]int, *history.Report) {
	cluster, injector := r.Cluster, harness.NewInjector(r.Cluster, seed)
	stop := r.startLoad(t, seed)
	err := injectFaults(injector)
	stop()
	t.Logf("seed %d, faults %v", seed, injector.Counts)
	if !assert.NoError(t, err) &&
		harness.WaitForCommits(newTimeoutContext(t, workload.MaxCallDuration), cluster.Clients) != nil {
		t.Fatal("the history cannot be completed")
	}
	return injector.Counts, checkHistory(t, cluster, withFaults)
}

// TestEachFault injects each fault alone. Most must not stop the commits of the other nodes.
func TestEachFault(t *testing.T) {
	t.Parallel()
	for suffix, place := range placements {
		for name, faults := range map[string][]harness.Fault{
			"process": harness.ProcessFaults, "network": harness.NetworkFaults, "disk": harness.DiskFaults,
			"replacement": harness.ReplacementFaults,
			"log":         harness.LogFaults,
		} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				runEachFault(t, startCluster(t, harness.Options{Options: place(devcluster.Options{})}), faults)
			})
		}
		t.Run("sharding"+suffix, func(t *testing.T) {
			t.Parallel()
			runEachFault(t, startCluster(t, harness.Options{Options: place(shardedOptions)}),
				slices.Concat(harness.ShardingFaults, harness.ReplacementFaults))
		})
		t.Run("postgres"+suffix, func(t *testing.T) {
			t.Parallel()
			database := pgtest.StartCluster(t)
			runEachFault(t, startCluster(t, harness.Options{
				Options: place(devcluster.Options{PostgresURL: database.GetURL()}),
			}), harness.NewPostgresFaults(database))
		})
	}
}

func runEachFault(t *testing.T, cluster *harness.Cluster, faults []harness.Fault) {
	runFaults(t, cluster, 1, func(injector *harness.Injector) (err error) {
		for index := 0; index < len(faults) && err == nil; index++ {
			err = injector.RunRound(t.Context(), faults[index])
		}
		return err
	})
}

// TestSequencerThatCannotReceiveLosesLease covers a holder whose renewals arrive unanswered.
func TestSequencerThatCannotReceiveLosesLease(t *testing.T) {
	t.Parallel()
	runOnPlacements(t, harness.Options{}, func(t *testing.T, cluster *harness.Cluster) {
		runEachFault(t, cluster, []harness.Fault{harness.PartitionInbound.WithTarget(faultplan.Sequencer)})
	})
}

// TestCommitsContinueWithSlowLinksToStoreLeader makes a lease update take longer than its first
// timeout: one round trip to the leader, and one from there to a follower.
func TestCommitsContinueWithSlowLinksToStoreLeader(t *testing.T) {
	t.Parallel()
	runOnPlacements(t, harness.Options{}, testSlowLinksToStoreLeader)
}

func testSlowLinksToStoreLeader(t *testing.T, cluster *harness.Cluster) {
	before := getStatus(t, cluster)
	rule := harness.NewIsolationRule(before.storeLeader.Name)
	rule.Delay = harness.MaxLinkDelay
	heal := cluster.Network.AddRule(rule)
	time.Sleep(2 * leaseDuration)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	heal()
	checkHistory(t, cluster, withFaults)
}

// TestFaults injects a few random combinations of faults into each layout.
func TestFaults(t *testing.T) {
	t.Parallel()
	for suffix := range placements {
		for index, name := range []string{"five", "three", "short-log", "sharded", "postgres", "elastic"} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				cluster, catalog := layouts[name+suffix](t)
				runFaults(t, cluster, uint64(index+1), func(injector *harness.Injector) (err error) {
					for round := 0; round < shortRoundCount && err == nil; round++ {
						err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
					}
					return err
				})
			})
		}
	}
}

// TestLongFaults is TestFaults for a given time, on several clusters at once.
func TestLongFaults(t *testing.T) {
	if *faultDuration == 0 {
		t.Skip("set -fault-duration to run it")
	}
	firstSeed, names := *faultSeed, strings.Split(*faultLayouts, ",")
	if firstSeed == 0 {
		firstSeed = uint64(time.Now().UnixMilli())
	}
	var mutex sync.Mutex
	faultCounts, faultTotal, operationTotal := make(map[string]int), 0, 0
	var clusters sync.WaitGroup
	for index := range *faultClusters {
		name, seed := names[index%len(names)], firstSeed+uint64(index)
		clusters.Go(func() {
			t.Run(fmt.Sprintf("%s-%d", name, seed), func(t *testing.T) {
				run := startFaultRun(t, name)
				catalog := slices.DeleteFunc(slices.Clone(run.catalog), func(fault harness.Fault) bool {
					return *faultNames != "" && !slices.Contains(strings.Split(*faultNames, ","), fault.Name)
				})
				require.NotEmpty(t, catalog, "-fault-names selects no fault")
				counts, report := run.runFaults(t, seed, func(injector *harness.Injector) (err error) {
					for deadline := time.Now().Add(*faultDuration); time.Now().Before(deadline) && err == nil; {
						err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
					}
					return err
				})
				if t.Failed() {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				operationTotal += report.OperationCount
				for name, count := range counts {
					faultCounts[name], faultTotal = faultCounts[name]+count, faultTotal+count
				}
			})
		})
	}
	clusters.Wait()
	t.Logf("total of the clusters that passed: %d faults, %d operations: %v", faultTotal, operationTotal, faultCounts)
}
