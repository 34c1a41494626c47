//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// On a full disk, these ranges become range tombstones, which Pebble keeps on the heap.
// See journal/bugs/range-deletes-on-a-full-disk-exceeded-memory.md.
func TestKnownIssueRangeDeletesOnFullDiskExceedMemory(t *testing.T) {
	t.Parallel()
	const (
		storeMemoryBytes = 256 << 20
		// The peak includes the pages of the executable. With a free disk it is about 290 MiB.
		maxPeakBytes = storeMemoryBytes * 5 / 4
		// freeBytes is below the least reserve.
		freeBytes             = 250 << 20
		rangeCount            = 40_000
		rangesPerTransaction  = 200
		maxCheckpointDuration = 6 * time.Second
	)
	skipWithRaceDetector(t)
	if runtime.GOOS != "linux" {
		t.Skip("the peak memory of a process is read from /proc")
	}
	cluster := startCluster(t, harness.Options{
		Options: devcluster.Options{StoreCount: 1, Replicas: 1, StoreMemoryBytes: storeMemoryBytes},
	})
	store, db := cluster.Stores[0], cluster.Clients[3].DB
	prefixPadding, suffixPadding := strings.Repeat("x", 600), strings.Repeat("y", 400)
	mutateRanges := func(createMutations func(prefix string) []seqkv.Mutation) {
		for first := 0; first < rangeCount; first += rangesPerTransaction {
			var mutations []seqkv.Mutation
			for offset := range rangesPerTransaction {
				mutations = append(mutations, createMutations(fmt.Sprintf("%06d%s", first+offset, prefixPadding))...)
			}
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				return commitMutations(ctx, db, mutations...)
			}))
		}
	}
	mutateRanges(func(prefix string) []seqkv.Mutation {
		return []seqkv.Mutation{
			{Kind: seqkv.MutationPut, Key: []byte(prefix + "/a" + suffixPadding)},
			{Kind: seqkv.MutationPut, Key: []byte(prefix + "/b" + suffixPadding)},
		}
	})
	// With an empty CountedDirectory, the free space is constant.
	require.NoError(t, cluster.UpdateSettings(store, func(settings *faultfs.Settings) {
		settings.CapacityBytes, settings.CountedDirectory = freeBytes, t.TempDir()
	}))
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		err := commitMutations(ctx, db, seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte("probe")})
		if errors.Is(err, seqkv.ErrDiskFull) {
			return nil
		}
		return errors.Join(errors.New("the disk is not full"), err)
	}))
	mutateRanges(func(prefix string) []seqkv.Mutation {
		return []seqkv.Mutation{{Kind: seqkv.MutationDeleteRange, Key: []byte(prefix + "/"), End: []byte(prefix + "0")}}
	})
	ctx, cancel := context.WithTimeout(t.Context(), maxCheckpointDuration)
	defer cancel()
	var symptom error
	for symptom == nil && wakeup.Sleep(ctx, 100*time.Millisecond) {
		if peak := getPeakMemoryBytes(t, store); peak > maxPeakBytes {
			symptom = fmt.Errorf("%s has used %d MiB with --memory %dMiB", store.Name, peak>>20, storeMemoryBytes>>20)
		}
	}
	knownissue.ExpectFailure(t, "range-deletes-on-full-disk-exceed-memory", symptom)
}
