package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestMain(m *testing.M) {
	runCrashPlan()
	m.Run()
}

func TestScenarios(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	for name, options := range map[string]options{
		"Dial": {Endpoints: cluster.Endpoint},
		"Open": {Stores: strings.Join(cluster.StoreAddresses, ",")},
	} {
		t.Run(name, func(t *testing.T) {
			var output strings.Builder
			require.NoError(t, runScenarios(t.Context(), &output, options))
			require.Contains(t, output.String(), `trade: STATUS_COMMITTED, repeated: STATUS_DUPLICATE, bob has 50 gold
match: STATUS_COMMITTED, match with a stale rating refused: true
flash sale: 200 buyers, 50 sold, 0 left
crash: 5 trades of 10 gold, grace has 50 of 100 gold`)
		})
	}
}

func TestTradeKeepsDeadlineAndRefusesNegativePrice(t *testing.T) {
	const expireTime = 9_000_000_000_123_456
	g := &game{db: seqkvtest.StartCluster(t).DB}
	_, err := g.db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		tx.Put(g.getItemKey("alice", "pass"), nil, seqkv.WithExpireTime(expireTime))
		return nil
	})
	require.NoError(t, err)
	_, err = g.runTrade(t.Context(), trade{ID: "1", Seller: "alice", Buyer: "bob", Item: "pass", Price: -1}, nil)
	assert.ErrorContains(t, err, "price is -1")
	_, err = g.runTrade(t.Context(), trade{ID: "1", Seller: "alice", Buyer: "bob", Item: "pass"}, nil)
	require.NoError(t, err)
	response, err := g.db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{g.getItemKey("bob", "pass")}})
	require.NoError(t, err)
	require.EqualValues(t, expireTime, response.Entries[0].ExpireTime)
}

func TestFailedTradeHasNoEffect(t *testing.T) {
	g := &game{db: seqkvtest.StartCluster(t).DB}
	sale := trade{ID: "1", Seller: "alice", Buyer: "bob", Item: "sword", Price: 50}
	requireFailure := func(expected error) {
		_, err := g.runTrade(t.Context(), sale, nil)
		require.ErrorIs(t, err, expected)
	}
	requireFailure(errItemMissing)
	require.NoError(t, g.putValue(t.Context(), g.getItemKey("alice", "sword"), "iron"))
	requireFailure(errNotEnoughGold)
	require.NoError(t, g.putValue(t.Context(), g.getItemKey("bob", "sword"), "wood"))
	requireFailure(errAlreadyOwned)
	value, err := g.getValue(t.Context(), g.getItemKey("alice", "sword"))
	require.NoError(t, err)
	require.Equal(t, "iron", value)
}
