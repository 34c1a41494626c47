//go:build unix

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

var mixedSeed = flag.Uint64("mixed-seed", 1, "seed of the tests that mix two releases")

// TestFaultsInMixedCluster changes the release of one process before each round of random faults. Stores and
// nodes of both releases run throughout.
func TestFaultsInMixedCluster(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.swapBinary(c.newBinary, c.Stores[0], c.Nodes[0])
	catalog := slices.Concat(harness.ProcessFaults, harness.NetworkFaults, harness.DiskFaults, harness.LogFaults)
	runFaults(t, c.Cluster, *mixedSeed, func(injector *harness.Injector) (err error) {
		for round := 0; round < 2*shortRoundCount && err == nil; round++ {
			changed := []*devcluster.Process{c.Stores[1], c.Nodes[1]}[injector.Random.IntN(2)]
			if changed.Command[0] == c.oldBinary {
				c.swapBinary(c.newBinary, changed)
			} else {
				c.swapBinary(c.oldBinary, changed)
			}
			err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
		}
		return err
	})
}

// TestUpgradeInAnyOrderNeedsNoFallbackLookup upgrades, rolls back, upgrades again and finalizes, under load.
func TestUpgradeInAnyOrderNeedsNoFallbackLookup(t *testing.T) {
	t.Parallel()
	runUpgradesWithoutFallback(t, nil, nil)
}

// TestUpgradeInAnyOrderLosesNoEntry runs nodes that do not resend after a gap, which would hide an entry that a
// stopping store has dropped. Neither reservations nor detached reads defer an entry, so they have no request to resend
// that could be lost. A read that fails or times out still defers, and the loss of that request in a gap also fails this test.
func TestUpgradeInAnyOrderLosesNoEntry(t *testing.T) {
	t.Parallel()
	noDeferrals := sourcePatch{
		"internal/sequencer/resolver/retries.go", "r.reservations.Defer(", "false && r.reservations.Defer(",
	}
	noResendAfterGap := sourcePatch{"internal/node/lookups.go", "h.node.lastGapTime.Store(new(time.Now()))", ""}
	noDetachedReads := sourcePatch{
		"internal/sequencer/resolver/detachedread.go", "if b.HasExpiryChecks || r.needsExpiryChecks(b) ||", "if true ||",
	}
	oldPatches := []sourcePatch{noDeferrals}
	if getPreviousVersion() >= wire.ClusterVersion6 {
		oldPatches = append(oldPatches, noDetachedReads)
	}
	runUpgradesWithoutFallback(t, oldPatches, []sourcePatch{noDeferrals, noDetachedReads, noResendAfterGap})
}

func runUpgradesWithoutFallback(t *testing.T, oldPatches, newPatches []sourcePatch) {
	commit := getPreviousRelease(t)
	getReleaseBinary(t, commit)
	oldBinary := buildPatchedBinary(t, getReleaseDirectory(commit), oldPatches...)
	newBinary := buildPatchedBinary(t, "..", newPatches...)
	shuffle := func(c *mixedCluster, random *rand.Rand) []*devcluster.Process {
		order := slices.Concat(c.Stores, c.Nodes)
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		return order
	}
	for name, test := range map[string]struct {
		layout   string
		getOrder func(*mixedCluster, *rand.Rand) []*devcluster.Process
	}{
		"stores first": {"plain", func(c *mixedCluster, _ *rand.Rand) []*devcluster.Process {
			return slices.Concat(c.Stores, c.Nodes)
		}},
		"nodes first": {"plain", func(c *mixedCluster, _ *rand.Rand) []*devcluster.Process {
			return slices.Concat(c.Nodes, c.Stores)
		}},
		"shuffled": {"plain", shuffle}, "sharded": {"sharded", shuffle}, "postgres": {"postgres", shuffle},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBinaries(t, oldBinary, newBinary, harness.Options{Options: releaseLayouts[test.layout](t)})
			random := rand.New(rand.NewPCG(*mixedSeed, 0))
			stop := startWorkload(t, c.Clients, 1)
			// A restart resets the counter, so all are read before each.
			requireNoFallbackLookup := func() {
				require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
				// Otherwise the next restart could make a node look up a lost verdict before the timer does.
				for _, client := range c.Clients {
					client.WaitForOutcomeCalls()
				}
				for _, node := range c.Nodes {
					require.Zero(t, getCounter(t, node, "seqkv_fallback_lookups_total"),
						"%s, previous release: %t", node.Name, node.Command[0] == oldBinary)
				}
			}
			for _, binary := range []string{c.newBinary, c.oldBinary, c.newBinary} {
				for _, process := range test.getOrder(c, random) {
					requireNoFallbackLookup()
					c.swapBinary(binary, process)
				}
			}
			output, err := c.finalize()
			require.NoError(t, err, output)
			requireNoFallbackLookup()
			// This waits for the calls in progress, and so for any timer that would end one.
			stop()
			requireNoFallbackLookup()
			checkHistory(t, c.Cluster, withFaults)
		})
	}
}

// TestLostResendRequestNeedsNoFallbackLookup runs stores that discard every second entry and report missed verdicts.
// A node observes the same when the sequencer defers its entry and the request to resend it is lost.
func TestLostResendRequestNeedsNoFallbackLookup(t *testing.T) {
	t.Parallel()
	cluster := startClusterThatLosesResendRequests(t)
	for range 4 {
		for _, client := range cluster.Clients {
			require.Equal(t, history.Committed, commit(t, client, newAdd("counter", 1)).Status)
		}
	}
	for _, node := range cluster.Nodes {
		require.Positive(t, getCounter(t, node, "seqkv_resends_total"), node.Name)
		require.Zero(t, getCounter(t, node, "seqkv_fallback_lookups_total"), node.Name)
	}
	checkHistory(t, cluster, withFaults)
}

// startClusterThatLosesResendRequests returns stores that drop every other entry, and then report a gap in the verdicts.
func startClusterThatLosesResendRequests(t *testing.T) *harness.Cluster {
	return startCluster(t, harness.Options{Options: devcluster.Options{Binary: buildStoreThatLosesResendRequests(t)}})
}

func buildStoreThatLosesResendRequests(t *testing.T) string {
	return buildPatchedBinary(t, "..", sourcePatch{
		"internal/relay/session.go", "s.enqueueCount++", `if s.enqueueCount++; s.enqueueCount%2 == 1 {
			s.conn.Send(wire.Frame{Type: store.TypeRelayState}, &pb.RelayState{IsLinked: true})
			return nil
		}`,
	})
}

func TestKnownIssueLostResendRequestDelaysLargeEntry(t *testing.T) {
	t.Parallel()
	cluster := startClusterThatLosesResendRequests(t)
	commit(t, cluster.Clients[0], newPut("key", strings.Repeat("v", 64<<10)))
	var symptom error
	if count := getCounter(t, cluster.Nodes[0], "seqkv_fallback_lookups_total"); count > 0 {
		symptom = fmt.Errorf("the node made %v fallback lookups", count)
	}
	knownissue.ExpectFailure(t, "suspect-31", symptom)
}
