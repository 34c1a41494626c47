//go:build unix

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// newRandomValue returns bytes that depend on index, and that no compression changes.
func newRandomValue(index, byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return value
}

// putValue retries until the write has an outcome. It fails the test if a disk is full.
func putValue(t *testing.T, db *seqkv.DB, key string, value []byte) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		err := commitMutations(ctx, db, seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(key), Value: value})
		require.NotErrorIs(t, err, seqkv.ErrDiskFull)
		return err
	}))
}

func commitMutations(ctx context.Context, db *seqkv.DB, mutations ...seqkv.Mutation) error {
	outcome, err := db.Commit(ctx, &seqkv.Transaction{ID: db.NewID(), Mutations: mutations})
	if err == nil && outcome.Status != seqkv.StatusCommitted {
		return fmt.Errorf("status is %s", outcome.Status)
	}
	return err
}

// damageStoredValue overwrites some bytes of value in the table files of a stopped store, and removes their parity.
func damageStoredValue(t *testing.T, store *devcluster.Process, value []byte) {
	require.NoError(t, os.RemoveAll(filepath.Join(store.DataDirectory, "storage", "staging")))
	paths, err := filepath.Glob(filepath.Join(store.DataDirectory, "storage", "*.sst"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, value[100:116]); offset >= 0 {
			clear(content[offset:][:16])
			require.NoError(t, os.WriteFile(path, content, 0o600))
			damagedCount++
		}
	}
	require.Positive(t, damagedCount)
}

func TestStoresThatAreAllDamagedRepairEachOther(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes = 90, 4 << 10
	options := devcluster.Options{StoreFlags: []string{"--scrub-interval", "1s"}}
	cluster := startCluster(t, harness.Options{Options: options})
	client := cluster.Clients[3]
	var keys []string
	for index := range rowCount {
		keys = append(keys, fmt.Sprintf("row/%03d", index))
		putValue(t, client.DB, keys[index], newRandomValue(index, valueBytes))
	}
	for index, store := range cluster.Stores {
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			if lag := getMetric(t, store, "seqkv_store_storage_lag_seconds"); lag > 0 {
				return fmt.Errorf("store %d is %g s behind", index, lag)
			}
			return nil
		}))
	}
	for index, store := range cluster.Stores {
		// A store makes a checkpoint when it stops.
		require.NoError(t, store.Stop())
		damageStoredValue(t, store, newRandomValue(10+30*index, valueBytes))
	}

	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	for _, store := range cluster.Stores {
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			repairCount := getMetric(t, store, "seqkv_store_storage_repairs_total")
			if paths, _ := filepath.Glob(filepath.Join(store.DataDirectory, "*quarantined*")); repairCount == 0 ||
				paths != nil {
				return fmt.Errorf("%s has made %g repairs and has set aside %q", store.Name, repairCount, paths)
			}
			return nil
		}))
		require.Zero(t, getMetric(t, store, "seqkv_store_storage_rebuilds_total"))
	}
	for _, reader := range cluster.Clients {
		for index, item := range read(t, reader, keys...).Items {
			require.True(t, string(newRandomValue(index, valueBytes)) == item.Value, keys[index])
		}
	}
}

// TestDeadFollowerDoesNotFillTheDisksOfItsPeers writes more log than the disks have space for.
func TestDeadFollowerDoesNotFillTheDisksOfItsPeers(t *testing.T) {
	t.Parallel()
	skipWithRaceDetector(t)
	// A store refuses transactions once less than 256 MiB are free.
	const capacityBytes, writtenBytes, bytesPerSecond, valueBytes = 576 << 20, 340 << 20, 10 << 20, 256 << 10
	cluster := startCluster(t, harness.Options{})
	dead := cluster.Stores[2]
	for _, store := range cluster.Stores {
		require.NoError(t, cluster.UpdateSettings(store, func(settings *faultfs.Settings) {
			settings.CapacityBytes, settings.CountedDirectory = capacityBytes, store.DataDirectory
		}))
	}
	dead.Kill()
	limiter := rate.NewLimiter(bytesPerSecond, valueBytes)
	for index := range writtenBytes / valueBytes {
		require.NoError(t, limiter.WaitN(t.Context(), valueBytes))
		putValue(t, cluster.Clients[3].DB, "key", newRandomValue(index, valueBytes))
	}
	require.NoError(t, errors.Join(dead.Start(), cluster.WaitForRecovery(t.Context())))
	require.Positive(t, getMetric(t, dead, "seqkv_store_storage_rebuilds_total"))
}

const fillValueBytes = 16 << 10

// getFillKey spreads consecutive indexes over ten ranges.
func getFillKey(index int) []byte { return fmt.Appendf(nil, "row/%d/%06d", index%10, index) }

// putFillRows puts rows from the index rowCount on, and returns the new number of rows.
func putFillRows(ctx context.Context, db *seqkv.DB, rowCount int) (int, error) {
	var puts []seqkv.Mutation
	for index := rowCount; index < rowCount+16; index++ {
		value := newRandomValue(index, fillValueBytes)
		puts = append(puts, seqkv.Mutation{Kind: seqkv.MutationPut, Key: getFillKey(index), Value: value})
	}
	if err := commitMutations(ctx, db, puts...); err != nil {
		return rowCount, err
	}
	return rowCount + len(puts), nil
}

// fillDisks puts rows until they have been refused for longer than the log keeps applied records, so that no truncation
// ends the refusal. It returns their number.
func fillDisks(t *testing.T, db *seqkv.DB) (rowCount int) {
	const refusalDuration = 8 * time.Second
	for lastCommitTime, isRefused := time.Now(), false; !isRefused || time.Since(lastCommitTime) < refusalDuration; {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
			rowCount, err = putFillRows(ctx, db, rowCount)
			if isRefused = errors.Is(err, seqkv.ErrDiskFull); err == nil {
				lastCommitTime = time.Now()
			} else if !isRefused {
				return err
			}
			return nil
		}))
		if isRefused {
			time.Sleep(faultfs.PollInterval)
		}
	}
	return rowCount
}

func measureTables(store *devcluster.Process) (byteCount int) {
	paths, _ := filepath.Glob(filepath.Join(store.DataDirectory, "storage", "*.sst"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			byteCount += int(info.Size())
		}
	}
	return byteCount
}

func TestDeletesFreeDisksThatKeysHaveFilled(t *testing.T) {
	t.Parallel()
	skipWithRaceDetector(t)
	for name, test := range map[string]struct {
		storeCount                 int
		capacityBytes, usableBytes int64
		deletedPercent             int
		listDeletes                func(rowCount int) []seqkv.Mutation
	}{
		// On a disk of this size, the log's own reserve of 512 MiB is reached first. The log keeps 64 MiB.
		"range": {3, 16 << 30, 768 << 20, 50, func(int) []seqkv.Mutation {
			return []seqkv.Mutation{{Kind: seqkv.MutationDeleteRange, Key: []byte("row/0"), End: []byte("row/5")}}
		}},
		// One compaction rewrites all rows, which take more than the least reserve.
		"scattered keys": {1, 900 << 20, 900 << 20, 10, func(rowCount int) (deletes []seqkv.Mutation) {
			for index := range rowCount {
				if index/10%10 == 0 {
					deletes = append(deletes, seqkv.Mutation{Kind: seqkv.MutationDelete, Key: getFillKey(index)})
				}
			}
			return deletes
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With this memory, all rows are in one level.
			options := devcluster.Options{StoreCount: test.storeCount, Replicas: test.storeCount, StoreMemoryBytes: 2 << 30}
			cluster := startCluster(t, harness.Options{Options: options})
			db := cluster.Clients[3].DB
			for _, store := range cluster.Stores {
				sparsePath := filepath.Join(store.DataDirectory, "other-data")
				require.NoError(t, os.WriteFile(sparsePath, nil, 0o600))
				require.NoError(t, os.Truncate(sparsePath, test.capacityBytes-test.usableBytes))
				require.NoError(t, cluster.UpdateSettings(store, func(settings *faultfs.Settings) {
					settings.CapacityBytes, settings.CountedDirectory = uint64(test.capacityBytes), store.DataDirectory
				}))
			}
			rowCount := fillDisks(t, db)
			t.Logf("the disks are full with %d MiB of rows", rowCount*fillValueBytes>>20)
			for deletes := range slices.Chunk(test.listDeletes(rowCount), 1000) {
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					return commitMutations(ctx, db, deletes...)
				}))
			}
			maxBytes := rowCount * fillValueBytes * (100 - test.deletedPercent*3/4) / 100
			for _, store := range cluster.Stores {
				require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
					if byteCount := measureTables(store); byteCount > maxBytes {
						return fmt.Errorf("%s has %d bytes of tables, expected %d", store.Name, byteCount, maxBytes)
					}
					return nil
				}))
			}
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			items := read(t, cluster.Clients[0], string(getFillKey(0)), string(getFillKey(19))).Items
			require.Empty(t, items[0].Value)
			require.True(t, string(newRandomValue(19, fillValueBytes)) == items[1].Value)
		})
	}
}
