//go:build unix

package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// readHeadVersion returns the version in the object "head" of an archive.
func readHeadVersion(ctx context.Context, objects objectstore.Store) (uint64, error) {
	const preambleBytes = 9
	data, err := objects.Get(ctx, "head")
	if err != nil {
		return 0, err
	}
	content, err := zstd.DecodeTo(nil, data[preambleBytes:])
	match := regexp.MustCompile(`"Version":(\d+)`).FindSubmatch(content)
	if match == nil {
		return 0, fmt.Errorf("head %q has no version: %w", content, err)
	}
	return strconv.ParseUint(string(match[1]), 10, 64)
}

// The bucket enforces conditions, but the earlier release sends none.
func TestKnownIssueLatePutOfEarlierReleaseLowersHead(t *testing.T) {
	t.Parallel()
	c, server := startRelease(t, version5Release, harness.Options{}), s3test.StartServer(t)
	objects, err := objectstore.Open("s3://archive",
		objectstore.BucketOptions{Endpoint: server.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test"})
	require.NoError(t, err)
	var isDelayed atomic.Bool
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == http.MethodPut && key == "head" && !isDelayed.Swap(true) {
			return s3test.Delay
		}
		return s3test.None
	})
	archiver := exec.CommandContext(t.Context(), c.oldBinary, "archive", "--to", "s3://archive",
		"--stores", strings.Join(c.StoreAddresses, ","), "--s3-endpoint", server.URL, "--s3-region", "test")
	archiver.Env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	require.NoError(t, archiver.Start())
	waitForHead := func(minVersion uint64) {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			version, err := readHeadVersion(ctx, objects)
			if err == nil && version < minVersion {
				err = fmt.Errorf("head has version %d, expected %d", version, minVersion)
			}
			return err
		}))
	}
	waitForHead(0)
	expected := commitKeys(t, c.Cluster, "key/").Version
	waitForHead(expected)
	_, _ = archiver.Process.Kill(), archiver.Wait()

	require.Equal(t, 1, server.ApplyDelayedRequests())
	actual, err := readHeadVersion(t.Context(), objects)
	require.NoError(t, err)
	var symptom error
	if actual < expected {
		symptom = fmt.Errorf("the head has moved back from version %d to %d", expected, actual)
	}
	knownissue.ExpectFailure(t, "late-put-of-earlier-release-lowers-head", symptom)
}

func TestKnownIssueRestoreCannotConnectOverLongRoundTrip(t *testing.T) {
	t.Parallel()
	source, target, network := startCluster(t, harness.Options{}), startCluster(t, harness.Options{}), proxy.NewNetwork()
	defer network.Close()
	path := filepath.Join(source.GetDirectory(), "backup")
	_, err := source.RunCommand(t.Context(), "backup", "--output", path, "--stores", strings.Join(source.StoreAddresses, ","))
	require.NoError(t, err)
	network.AddRule(proxy.Rule{Matches: func(proxy.Link) bool { return true }, Delay: 400 * time.Millisecond})
	var addresses []string
	for index, storeAddress := range target.StoreAddresses {
		address, err := network.Listen(target.Stores[index].Name, storeAddress)
		require.NoError(t, err)
		addresses = append(addresses, address)
	}
	_, symptom := target.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout),
		"restore", "--input", path, "--stores", strings.Join(addresses, ","))
	if symptom != nil {
		require.ErrorContains(t, symptom, "exit status 7")
		require.ErrorContains(t, symptom, "no store process at")
	}
	knownissue.ExpectFailure(t, "restore-over-long-round-trip", symptom)
}

func TestKnownIssueArchiverStopsAtDiscardedBatchWithoutCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	directory := filepath.Join(cluster.GetDirectory(), "archive")
	kept := commitKeys(t, cluster, "kept/")
	// This gives the third store the time to receive those commits.
	kill := startArchiver(t, cluster, directory+"-first", "24h")
	waitForArchivedVersion(t, cluster, directory+"-first", kept.Version)
	kill()
	cluster.Stores[2].Kill()
	refused := newPut("refused", "1")
	refused.Conditions = []history.Condition{{Kind: history.RequireExists, Key: "absent"}}
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if status := commit(t, cluster.Clients[0], refused).Status; status != history.ConditionFailed {
			return fmt.Errorf("status is %s, expected %s", status, history.ConditionFailed)
		}
		return nil
	}))
	kill = startArchiver(t, cluster, directory, "24h")
	require.Equal(t, kept.Version, waitForArchivedVersion(t, cluster, directory, kept.Version))
	kill()
	loseMajority(t, cluster.Stores)
	require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	keys := listRecoveryKeys("kept/")
	isKept := read(t, cluster.Clients[0], keys[len(keys)-1]).Items[0].Version == kept.Version

	ctx := newTimeoutContext(t, harness.RecoveryTimeout)
	_, symptom := cluster.RunCommand(ctx, "archive", "--to", directory, "--stores", strings.Join(cluster.StoreAddresses, ","))
	if ctx.Err() == nil {
		require.ErrorContains(t, symptom, "the archive has batches that the cluster has lost")
	}
	// The exit is right if the third store was behind.
	if ctx.Err() != nil || !isKept {
		symptom = nil
	}
	knownissue.ExpectFailure(t, "archiver-stops-without-lost-commit", symptom)
}
