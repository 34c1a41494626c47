package seqkv_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/seqkvtest"
)

var payout = seqkv.Mutation{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 50}

// runPayout adds to "gold", after a read if readsFirst is set.
func runPayout(t *testing.T, db *seqkv.DB, key []byte, readsFirst bool) (*seqkv.Outcome, error) {
	return db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		if readsFirst {
			_, _ = tx.Get(t.Context(), []byte("other"))
		}
		tx.Add(payout.Key, payout.Delta)
		return nil
	}, seqkv.WithIdempotencyKey(key))
}

func TestIdempotencyKeyWithOrdinaryDataIsAnError(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		for index, value := range []string{
			"", "sword", strings.Repeat("x", 36), strings.Repeat("x", seqkv.MaxValueBytes),
			"01900000-0000-4000-8000-000000000001", "0190000A-0000-7000-8000-000000000001",
		} {
			key := fmt.Appendf(nil, "order/%d", index)
			version := putValue(t, db, string(key), value).Version
			for _, readsFirst := range []bool{false, true} {
				_, err := runPayout(t, db, key, readsFirst)
				require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
				require.ErrorContains(t, err, "holds ordinary data")
			}

			transaction := &seqkv.Transaction{ID: db.NewID(), IdempotencyKey: key, Mutations: []seqkv.Mutation{payout}}
			for range 2 {
				_, err := db.Commit(t.Context(), transaction)
				require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
				require.NotErrorIs(t, err, seqkv.ErrOutcomeUnknown)
			}
			outcome, err := db.GetOutcome(t.Context(), transaction.ID)
			require.NoError(t, err)
			require.Equal(t, seqkv.StatusConditionFailed, outcome.Status)
			expected := seqkv.Failure{Reason: seqkv.FailureIdempotencyKeyHasData, Key: key, Version: version}
			require.Equal(t, []seqkv.Failure{expected}, outcome.Failures)
			require.Equal(t, value, string(getItem(t, db, string(key)).Value))
		}
		require.False(t, getItem(t, db, "gold").Exists)

		// A copy of an idempotency key, as after a migration, still makes a duplicate.
		version := putValue(t, db, "copied", db.NewID().String()).Version
		for _, readsFirst := range []bool{false, true} {
			outcome, err := runPayout(t, db, []byte("copied"), readsFirst)
			require.NoError(t, err)
			require.Equal(t, seqkv.StatusDuplicate, outcome.Status)
			require.Equal(t, version, outcome.Version)
		}
	})
}

func TestMisusedIdempotencyKeyIsRefused(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		commit := func(key []byte, mutation seqkv.Mutation) error {
			transaction := &seqkv.Transaction{IdempotencyKey: key, Mutations: []seqkv.Mutation{payout, mutation}}
			transaction.ID = db.NewID()
			_, err := db.Commit(t.Context(), transaction)
			return err
		}
		for _, key := range [][]byte{nil, {}} {
			_, err := runPayout(t, db, key, false)
			require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
			require.ErrorContains(t, err, "idempotency_key: key is empty")
		}
		require.ErrorContains(t, commit([]byte{}, payout), "idempotency_key: key is empty")

		key := []byte("order/1")
		for _, mutation := range []seqkv.Mutation{
			{Kind: seqkv.MutationPut, Key: key}, {Kind: seqkv.MutationDelete, Key: key},
			{Kind: seqkv.MutationAdd, Key: key},
			{Kind: seqkv.MutationDeleteRange, Key: []byte("order/"), End: []byte("order0")},
		} {
			err := commit(key, mutation)
			require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
			require.ErrorContains(t, err, `mutations[1] writes idempotency_key "order/1"`)
		}
		require.False(t, getItem(t, db, "gold").Exists)
		earlierKeys := seqkv.Mutation{Kind: seqkv.MutationDeleteRange, Key: []byte("order/"), End: key}
		require.NoError(t, commit(key, earlierKeys))
	})
}

func TestNetworkAPIRefusesMisusedIdempotencyKey(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	putValue(t, cluster.DB, "a", "sword")
	emptyKeyMessage, err := (&seqkvv1.CommitRequest{TransactionId: cluster.DB.NewID().String()}).MarshalVT()
	require.NoError(t, err)
	newJSON := func(fields string) string {
		return fmt.Sprintf(`{"transaction_id": "%s", %s}`, cluster.DB.NewID(), fields)
	}
	for _, test := range []struct{ contentType, body, expected string }{
		{"application/json", newJSON(`"idempotency_key": ""`), "key is empty"},
		{"application/proto", string(emptyKeyMessage) + "\x12\x00", "key is empty"},
		{"application/json", newJSON(`"idempotency_key": "YQ=="`), "holds ordinary data"},
		{"application/json", newJSON(`"idempotencyKey": "Yg==", "mutations": [{"put": {"key": "Yg=="}}]`),
			"writes idempotency_key"},
	} {
		url := "http://" + cluster.Endpoint + "/seqkv.v1.KVService/Commit"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", test.contentType)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode, string(body))
		require.Contains(t, string(body), test.expected)
	}
}
