package recipes

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

const scriptPlayerCount = 40

func TestPageQuotesTheScripts(t *testing.T) {
	page, err := os.ReadFile("../../docs/recipes.md")
	require.NoError(t, err)
	for _, source := range []string{bidSource, bankSource, saleSource} {
		require.Contains(t, string(page), "```lua\n"+source+"```")
	}
}

// runForEachPlayer gives each player 100 gold, and then calls act for all of them at once.
func runForEachPlayer(t *testing.T, db *seqkv.DB, act func(player string, index int) error) {
	commit(t, db, func(tx *seqkv.Txn) {
		for index := range scriptPlayerCount {
			tx.Add(formatKey("player/%d/gold", index), 100)
		}
	})
	var players sync.WaitGroup
	for index := range scriptPlayerCount {
		players.Go(func() {
			if err := act(strconv.Itoa(index), index); !errors.Is(err, seqkv.ErrScriptRejected) {
				assert.NoError(t, err)
			}
		})
	}
	players.Wait()
}

func TestAuctionRefundsEachOutbidPlayerOnce(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	commit(t, db, func(tx *seqkv.Txn) {
		tx.Put([]byte("auction/axe"), []byte(`{"price":0,"end_time":4000000000000000}`))
		tx.Put([]byte("auction/bow"), []byte(`{"price":0,"end_time":1}`))
	})
	runForEachPlayer(t, db, func(player string, index int) error {
		err := PlaceBid(ctx, db, player, "axe", player, int64(1+index))
		assert.NoError(t, DrainOutbox(ctx, db, "outbox/refund/", PayRefund))
		return err
	})
	require.ErrorContains(t, PlaceBid(ctx, db, "a", "axe", "0", 101), "not enough gold")
	require.ErrorContains(t, PlaceBid(ctx, db, "b", "bow", "0", 1), "ended")
	require.NoError(t, PlaceBid(ctx, db, "c", "axe", "0", 70))
	require.NoError(t, DrainOutbox(ctx, db, "outbox/refund/", PayRefund))
	for key, gold := range listValues(t, db, "player/") {
		require.Equal(t, map[bool]string{true: "30", false: "100"}[key == "player/0/gold"], gold, key)
	}
}

func TestGuildLedgerIsInCommitOrder(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	runForEachPlayer(t, db, func(player string, index int) error {
		return TransferGuildGold(ctx, db, player, "red", player, int64(index%5*10-20))
	})
	ledger, expected := listValues(t, db, "guild/red/ledger/"), 0
	require.GreaterOrEqual(t, len(ledger), scriptPlayerCount*3/5)
	for _, key := range slices.Sorted(maps.Keys(ledger)) {
		var player, amount, balance int
		_, err := fmt.Sscan(ledger[key], &player, &amount, &balance)
		require.NoError(t, err)
		expected += amount
		require.Equal(t, expected, balance)
		require.GreaterOrEqual(t, balance, 0)
	}
	require.Equal(t, strconv.Itoa(expected), listValues(t, db, "guild/red/gold")["guild/red/gold"])
}

func TestFlashSaleIssuesEachNumberOnce(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	commit(t, db, func(tx *seqkv.Txn) { tx.Put([]byte("sale/hat"), []byte(`{"price":30,"stock":5,"sold":0}`)) })
	runForEachPlayer(t, db, func(player string, _ int) error {
		first, _ := BuyNumberedItem(ctx, db, "hat", player)
		second, err := BuyNumberedItem(ctx, db, "hat", player)
		assert.Equal(t, first, second)
		return err
	})
	values := listValues(t, db, "player/")
	var numbers []string
	for key, number := range values {
		if player, isItem := strings.CutSuffix(key, "/item/hat"); isItem {
			numbers = append(numbers, number)
			require.Equal(t, "70", values[player+"/gold"])
		}
	}
	require.ElementsMatch(t, []string{"1", "2", "3", "4", "5"}, numbers)
}
