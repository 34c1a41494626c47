//go:build unix

package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
)

// The rows are large enough for each store to dump its cache.
const restartRowCount, restartValueBytes = 1100, 60_000

func makeRestartValue(index int, round byte) []byte {
	return bytes.Repeat([]byte{byte(index), round}, restartValueBytes/2)
}

func writeRestartRows(ctx context.Context, db *seqkv.DB, indexes []int, round byte) error {
	_, err := db.RunTransaction(ctx, func(transaction *seqkv.Txn) error {
		for _, index := range indexes {
			transaction.Put(fmt.Appendf(nil, "row/%04d", index), makeRestartValue(index, round))
		}
		return nil
	})
	return err
}

// checkRestartRow reads the row with index through request, and returns an error unless round has written it.
func checkRestartRow(ctx context.Context, db *seqkv.DB, request seqkv.ReadRequest, index int, round byte) error {
	request.Keys = [][]byte{fmt.Appendf(nil, "row/%04d", index)}
	response, err := db.Read(ctx, request)
	if err == nil && !bytes.Equal(response.Entries[0].Value, makeRestartValue(index, round)) {
		err = fmt.Errorf("row %d begins with %.2x, expected round %d", index, response.Entries[0].Value, round)
	}
	return err
}

func TestRollingRestartKeepsCachesAndLongSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[3].DB
	for index := 0; index < restartRowCount; index += 5 {
		require.NoError(t, writeRestartRows(t.Context(), db, []int{index, index + 1, index + 2, index + 3, index + 4}, 0))
	}
	snapshot, err := db.OpenSnapshot(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	atSnapshot := seqkv.ReadRequest{SnapshotID: snapshot.GetID().String()}

	var client errgroup.Group
	rounds := make([]byte, restartRowCount)
	restarts, finishRestarts := context.WithCancel(t.Context())
	defer finishRestarts()
	client.Go(func() (err error) {
		for index := 0; restarts.Err() == nil && err == nil; index = (index + 7) % restartRowCount {
			rounds[index]++
			if err = writeRestartRows(t.Context(), db, []int{index}, rounds[index]); err == nil {
				err = checkRestartRow(t.Context(), db, atSnapshot, index, 0)
			}
		}
		return err
	})
	for _, store := range cluster.Stores {
		require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
		log, err := os.ReadFile(store.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), "storage has restored its cache")
	}
	finishRestarts()
	require.NoError(t, client.Wait())
	for index, round := range rounds {
		require.NoError(t, checkRestartRow(t.Context(), db, atSnapshot, index, 0))
		require.NoError(t, checkRestartRow(t.Context(), db, seqkv.ReadRequest{}, index, round))
	}
}
