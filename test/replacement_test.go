//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

// startSpareStore returns the advertised address of a new, empty store once that has found the cluster.
func startSpareStore(t *testing.T, cluster *harness.Cluster) string {
	t.Helper()
	store, err := cluster.AddStore()
	require.NoError(t, err)
	require.NoError(t, store.Start())
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := store.Fetch(ctx, "/readyz")
		if err != nil && strings.Contains(err.Error(), "not a member of the cluster") {
			return nil
		}
		return err
	}))
	return cluster.GetAdvertisedAddress(store)
}

// See journal/bugs/replace-waits-for-other-lost-store.md.
func TestKnownIssueReplaceWaitsForOtherLostStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{StoreCount: 5, Replicas: 5}})
	leader, followers := getFollowers(t, cluster)
	killAll(followers[:2])
	addresses := []string{cluster.GetAdvertisedAddress(leader)}
	for _, store := range followers[2:] {
		addresses = append(addresses, cluster.GetAdvertisedAddress(store))
	}
	runCommand := func(ctx context.Context, arguments ...string) (string, error) {
		output, err := cluster.RunCommand(ctx,
			append([]string{"cluster", "--stores", strings.Join(addresses, ",")}, arguments...)...)
		return string(output), err
	}
	firstAddress, firstResult := startSpareStore(t, cluster), make(chan error, 1)
	ctx := newTimeoutContext(t, 3*harness.RecoveryTimeout)
	go func() {
		_, err := runCommand(ctx, "replace", followers[0].Name, firstAddress)
		firstResult <- err
	}()
	expected := fmt.Sprintf("PENDING\nshard \"\": %q is unreachable\nstore %q: being removed\n",
		followers[1].Name, followers[0].Name)
	require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
		if output, err := runCommand(ctx, "status"); len(firstResult) == 0 && !strings.Contains(output, expected) {
			return errors.Join(err, fmt.Errorf("status does not contain %q: %s", expected, output))
		}
		return nil
	}))
	time.Sleep(unavailabilityProbe)
	var symptom error
	if len(firstResult) == 0 {
		symptom = fmt.Errorf("the replacement of %s has its copies, but waits for %s", followers[0].Name, followers[1].Name)
	}
	_, err := runCommand(ctx, "replace", followers[1].Name, startSpareStore(t, cluster))
	require.NoError(t, err)
	require.NoError(t, <-firstResult)
	knownissue.ExpectFailure(t, "replace-waits-for-other-lost-store", symptom)
}
