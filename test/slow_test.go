//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

// slowLinkDelay is added to each direction.
const slowLinkDelay = 25 * time.Millisecond

// requireRolesLeave delays the links of slow, and waits until it has neither the lease nor the commit log.
func requireRolesLeave(t *testing.T, cluster *harness.Cluster, slow *devcluster.Process) {
	rule := harness.NewIsolationRule(slow.Name)
	rule.Delay = slowLinkDelay
	defer cluster.Network.AddRule(rule)()
	start := time.Now()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if status := getStatus(t, cluster); status.sequencer == slow || status.storeLeader == slow {
			return fmt.Errorf("%s still has a role", slow.Name)
		}
		return nil
	}))
	t.Logf("the roles left %s after %s", slow.Name, time.Since(start))
}

func TestRolesLeaveSlowStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	requireRolesLeave(t, cluster, getStatus(t, cluster).storeLeader)
	stop()
	checkHistory(t, cluster, withFaults)
}

func TestLeaseLeavesSlowPreferredNode(t *testing.T) {
	t.Parallel()
	const preferredName = "node-1"
	cluster := startCluster(t, harness.Options{Configure: func(process *devcluster.Process) {
		if process.Name == preferredName {
			process.Command = append(process.Command, "--priority", "2")
		}
	}})
	stop := startWorkload(t, cluster.Clients, 1)
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if sequencer := getStatus(t, cluster).sequencer; sequencer != cluster.FindProcess(preferredName) {
			return fmt.Errorf("the sequencer is not %s", preferredName)
		}
		return nil
	}))
	requireRolesLeave(t, cluster, cluster.FindProcess(preferredName))
	stop()
	checkHistory(t, cluster, withFaults)
}

// Each leader in turn is slow until it has handed over. See journal/bugs/role-stays-after-alternating-faults.md.
func TestKnownIssueRoleStaysAfterAlternatingSlowness(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	var symptom error
	for round := 0; round < 2*len(cluster.Stores) && symptom == nil; round++ {
		slow := getStatus(t, cluster).storeLeader
		heal := cluster.Network.AddRule(proxy.Rule{Matches: harness.NewIsolationRule(slow.Name).Matches, Delay: slowLinkDelay})
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			log, err := os.ReadFile(slow.LogPath)
			if match := regexp.MustCompile(`keeping leadership.*a move would not help`).Find(log); match != nil {
				symptom = fmt.Errorf("%s logs %s", slow.Name, match)
			} else if leader := getStatus(t, cluster).storeLeader; leader == slow || leader == nil {
				return fmt.Errorf("%s has no successor", slow.Name)
			}
			return err
		}))
		heal()
	}
	knownissue.ExpectFailure(t, "alternating-slowness", symptom)
}
