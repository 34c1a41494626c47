//go:build unix

package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/history"
)

func newScriptStep(source string, arguments ...string) step {
	return step{Kind: stepScript, Value: source, Keys: []string{"shop/gold"}, Arguments: append([]string{}, arguments...)}
}

func TestScripts(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := newScriptedDatabase(t)
		run := tested.start(t, clientConfig{
			endpoints: []string{serve(t, tested, newShopPolicy(t), database)}, token: testToken,
		})
		requireResult := func(status history.Status, expected string, actual result) {
			t.Helper()
			requireStatus(t, status, actual)
			require.Equal(t, &expected, actual.ScriptResult)
		}
		deposit := newScriptStep(`return seqkv.add(KEYS[1], ARGV[1]) .. " €" .. ARGV[2]`, "5", "")
		requireResult(history.Committed, "5 €", run(newPlan(deposit)))
		requireResult(history.Committed, "", run(newPlan(newScriptStep("return"))))

		combined := run(newPlan(deposit, newAdd("shop/sales"), newGet("shop/gold", "shop/sales")))
		requireResult(history.Committed, "10 €", combined)
		require.Equal(t, []history.AddResult{{Number: 1}}, combined.Outcome.AddResults)
		require.Equal(t, "5", combined.Attempts[0].Reads[0].Items[0].Value, "a read precedes the script")

		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrOverloaded)
		requireResult(history.Committed, "15 €", run(newPlan(deposit)))

		for source, expected := range map[string]string{"seqkv.reject('low')": "low", "error('bad')": "script:1: bad"} {
			finished := run(newPlan(newScriptStep("seqkv.delete(KEYS[1]) " + source)))
			requireResult(history.ConditionFailed, expected, finished)
			require.Len(t, finished.Attempts, 1)
			require.Equal(t, "CONDITION_FAILED", finished.Reason)
		}
		once := plan{IdempotencyKey: new("shop/order"), Steps: []step{deposit}}
		requireResult(history.Committed, "20 €", run(once))
		require.Nil(t, run(once).ScriptResult)

		require.Equal(t, "INVALID_ARGUMENT", run(newPlan(deposit, deposit)).Reason)
		require.Equal(t, "INVALID_ARGUMENT", run(newPlan(deposit, newAdd("shop/gold"))).Reason)
		deposit.Keys = []string{"player/gold"}
		require.Equal(t, "PERMISSION_DENIED", run(newPlan(deposit)).Reason)
	})
}
