package seqkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

// runOnBothTransports gives test an empty cluster through Open and through Dial, and another node.
func runOnBothTransports(t *testing.T, test func(t *testing.T, db, other *seqkv.DB)) {
	for name, connect := range map[string]func(*seqkvtest.Cluster, testing.TB) *seqkv.DB{
		"Open": (*seqkvtest.Cluster).Open, "Dial": (*seqkvtest.Cluster).Dial,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := seqkvtest.StartCluster(t)
			test(t, connect(cluster, t), cluster.DB)
		})
	}
}

func putValue(t *testing.T, db *seqkv.DB, key, value string) *seqkv.Outcome {
	outcome, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		tx.Put([]byte(key), []byte(value))
		return nil
	})
	require.NoError(t, err)
	return outcome
}

func getItem(t *testing.T, db *seqkv.DB, key string) seqkv.Item {
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
	require.NoError(t, err)
	return response.Entries[0]
}

func TestConcurrentIncrementsAllCommit(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const incrementCount = 40
		var increments errgroup.Group
		for range incrementCount {
			increments.Go(func() error {
				_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
					item, err := tx.Get(t.Context(), []byte("counter"))
					count, _ := strconv.Atoi(string(item.Value))
					tx.Put([]byte("counter"), fmt.Append(nil, count+1))
					return err
				}, seqkv.WithRetryTimeout(time.Minute))
				return err
			})
		}
		require.NoError(t, increments.Wait())
		item := getItem(t, other, "counter")
		require.Equal(t, strconv.Itoa(incrementCount), string(item.Value))
		require.EqualValues(t, incrementCount, item.Version)
	})
}

func TestOnlyReadsConflict(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		key := []byte("bag/gold")
		get := func(tx *seqkv.Txn) { _, _ = tx.Get(t.Context(), key) }
		scan := func(tx *seqkv.Txn) { _, _ = tx.Scan(t.Context(), seqkv.ScanRequest{Prefix: []byte("bag/")}) }
		for name, test := range map[string]struct {
			run         func(*seqkv.Txn)
			expectedErr error
		}{
			"add":           {func(tx *seqkv.Txn) { tx.Add(key, 1) }, nil},
			"get after put": {func(tx *seqkv.Txn) { tx.Put(key, nil); get(tx) }, nil},
			"get after add": {func(tx *seqkv.Txn) { tx.Add(key, 1); get(tx) }, seqkv.ErrConflict},
			"scan":          {func(tx *seqkv.Txn) { scan(tx); tx.Put([]byte("count"), nil) }, seqkv.ErrConflict},
		} {
			putValue(t, other, string(key), "1")
			_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
				test.run(tx)
				putValue(t, other, string(key), "2")
				return nil
			}, seqkv.WithMaxAttempts(1))
			require.ErrorIs(t, err, test.expectedErr, name)
		}
	})
}

func TestOutcomesAndErrorsMirrorNetworkAPI(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		ctx := t.Context()
		transaction := &seqkv.Transaction{ID: db.NewID(), IdempotencyKey: []byte("trade/1"),
			Mutations: []seqkv.Mutation{
				{Kind: seqkv.MutationPut, Key: []byte("empty")},
				{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 5},
			}}
		undecided, err := db.LookupOutcome(ctx, transaction.ID)
		require.NoError(t, err)
		require.Nil(t, undecided)
		committed, err := db.Commit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, []seqkv.AddResult{{Index: 1, Number: 5}}, committed.AddResults)
		require.True(t, getItem(t, db, "empty").Exists)
		require.Equal(t, transaction.ID.String(), string(getItem(t, db, "trade/1").Value))
		resent, err := other.Commit(ctx, transaction)
		require.NoError(t, err)
		queried, err := db.GetOutcome(ctx, transaction.ID)
		require.NoError(t, err)
		require.Equal(t, []*seqkv.Outcome{committed, committed}, []*seqkv.Outcome{resent, queried})

		transaction.Mutations[1].Delta++
		_, err = db.Commit(ctx, transaction)
		require.ErrorIs(t, err, seqkv.ErrIDReused)
		classified, _ := errors.AsType[*seqkv.Error](err)
		require.Equal(t, transaction.ID, classified.TransactionID)
		_, err = db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte("gold")}, ReadVersion: 99, HasReadVersion: true})
		require.ErrorIs(t, err, seqkv.ErrSnapshotUnknown)

		require.NoError(t, db.Close())
		_, err = db.Read(ctx, seqkv.ReadRequest{})
		require.ErrorContains(t, err, "closed")
	})
}

func TestLimitSizedTransactionsCommit(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		for _, rowCount := range []int{seqkv.MaxTransactionBytes / seqkv.MaxValueBytes, seqkv.MaxOperations} {
			const keyBytes = 11
			value := bytes.Repeat([]byte("v"), seqkv.MaxTransactionBytes/rowCount-keyBytes)
			putRows := func(count int) error {
				_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
					for index := range count {
						tx.Put(fmt.Appendf(nil, "%05d/%05d", rowCount, index), value)
					}
					return nil
				})
				return err
			}
			require.ErrorIs(t, putRows(rowCount+1), seqkv.ErrInvalidArgument)
			require.NoError(t, putRows(rowCount))
			// A page of the network API has at most 4 MiB with its encoding, so these rows can take two.
			keyRange, actualCount := seqkv.PrefixRange(fmt.Appendf(nil, "%05d/", rowCount)), 0
			for pageCount := 1; keyRange.Start != nil; pageCount++ {
				require.LessOrEqual(t, pageCount, 2)
				page, err := db.Scan(t.Context(), seqkv.ScanRequest{Start: keyRange.Start, End: keyRange.End})
				require.NoError(t, err)
				keyRange.Start, actualCount = page.ContinueKey, actualCount+len(page.Entries)
			}
			require.Equal(t, rowCount, actualCount)
		}
	})
}

func TestMaxProcsAppliesUnlessSequencing(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	excluded, err := seqkv.Open(t.Context(),
		seqkv.Config{StoreAddresses: cluster.StoreAddresses, MaxProcs: 2, ExcludeFromLease: true})
	require.NoError(t, err)
	require.Equal(t, 2, runtime.GOMAXPROCS(0))
	require.NoError(t, excluded.Close())
	require.Equal(t, 4, runtime.GOMAXPROCS(0))

	ctx, signalStandby := context.WithCancel(t.Context())
	defer signalStandby()
	standby, err := seqkv.Open(t.Context(),
		seqkv.Config{StoreAddresses: cluster.StoreAddresses, MaxProcs: 2, OnSequencing: func(bool) { signalStandby() }})
	require.NoError(t, err)
	defer standby.Close()
	<-ctx.Done()
	require.Equal(t, 4, runtime.GOMAXPROCS(0))
}

func TestCloseLeavesNoGoroutines(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) { putValue(t, db, "a", "1") })
}
