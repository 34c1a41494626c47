//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
)

// startPairWithFallback returns a pair whose standby is staging a new copy. Its fallback has "key" with the returned version.
func startPairWithFallback(t *testing.T) (_ *clusterPair, version uint64) {
	p := startPair(t, shortLogPrimary, singleStore)
	p.startStandby("--min-bulk-size", "1")
	p.waitUntilCaughtUp()
	version = requirePut(t, p.openNode("writer", p.primary, seqkv.Config{}), "key", "value").Version
	p.requireEqualContent()
	p.holdNewCopy()
	p.waitForFallbackCount(p.standby, 1)
	return p, version
}

// A watch's error names only the version to continue after, and lost-commits prints the retained part of the log.
func TestStandbyPromotionToAFallbackReportsItsGap(t *testing.T) {
	t.Parallel()
	p, version := startPairWithFallback(t)
	lost := requirePut(t, p.openNode("former", p.primary, seqkv.Config{}), "lost", "value")
	promotion := p.promoteStandby()
	ctx, db := newTimeoutContext(t, harness.RecoveryTimeout), p.openNode("promoted", p.standby, seqkv.Config{})
	written := requirePut(t, db, "key", "promoted")
	readFirstChange := func(afterVersion uint64) (event *seqkv.Event, _ error) {
		watcher, err := db.Watch(ctx, seqkv.WatchRequest{AfterVersion: afterVersion, HasAfterVersion: true})
		if err != nil {
			return nil, err
		}
		defer watcher.Close()
		for err == nil && (event == nil || len(event.Changes) == 0) {
			event, err = watcher.Next(ctx)
		}
		return event, err
	}
	_, err := readFirstChange(version)
	require.ErrorIs(t, err, seqkv.ErrHistoryTruncated)
	require.Equal(t, []string{fmt.Sprint("version ", promotion.BaseVersion)}, regexp.MustCompile(`version \d+`).FindAllString(err.Error(), -1))
	event, err := readFirstChange(promotion.BaseVersion)
	require.NoError(t, err)
	require.Equal(t, written.Version, event.Version)

	p.restartStores(p.primary.Stores...)
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	output, err := runStandbyCommand(t.Context(), p.primary, "lost-commits")
	require.ErrorContains(t, err, fmt.Sprintf("the output lacks versions %d to ", promotion.LastVersion+1))
	require.Contains(t, string(output), lost.ID.String())
}

// A read of the shard must never succeed with an absent row or a row of the abandoned copy.
func TestKnownIssuePromotionWithoutFallbackLeavesShardUnserved(t *testing.T) {
	t.Parallel()
	p, _ := startPairWithFallback(t)
	// The stop persists storage. A store that replays the start of the new copy would save its fallback again.
	require.NoError(t, p.standby.Stores[0].Stop())
	paths, err := filepath.Glob(filepath.Join(p.standby.Stores[0].DataDirectory, "storage.fallback-[0-9]*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(paths[0]))
	p.restartStores(p.standby.Stores...)
	p.promoteStandby()

	ctx := newTimeoutContext(t, 5*time.Second)
	db, err := seqkv.Open(ctx, seqkv.Config{Name: "promoted", StoreAddresses: p.standby.StoreAddresses, ExcludeFromLease: true})
	var item txn.Item
	if err == nil {
		t.Cleanup(func() { _ = db.Close() })
		item, err = readItem(ctx, db, "key")
	}
	if err == nil {
		require.Equal(t, "value", string(item.Value))
	} else if !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, txn.ErrDeadlineExceeded) {
		require.ErrorIs(t, err, txn.ErrUnavailable)
	}
	knownissue.ExpectFailure(t, "promotion-without-fallback", err)
}
