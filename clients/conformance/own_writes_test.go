//go:build unix

package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/history"
)

func TestReadsSeeExactlyTheMutationsThatAffectThem(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		run := tested.start(t, clientConfig{
			endpoints: []string{serve(t, tested, newShopPolicy(t), newScriptedDatabase(t))}, token: testToken,
		})
		put := func(key string) step { return step{Kind: string(history.Put), Key: "shop/" + key, Value: "v"} }
		deleteRange := func(start, end string) step {
			return step{Kind: string(history.DeleteRange), Key: "shop/" + start, End: "shop/" + end}
		}
		scan := func(prefix string) step { return step{Kind: stepScan, Prefix: "shop/" + prefix} }
		requireStatus(t, history.Committed, run(newPlan(put("b/1"), put("b/2"), put("b/3"), put("b/é"))))

		finished := run(newPlan(
			deleteRange("a", "b/2"), put("a"), put("b/"), put("b/éé"), deleteRange("b/3", "b/4"), put("b0"),
			deleteRange("b0", "c"), scan("b/"), newGet("shop/b/3", "shop/b/1", "shop/b/2", "shop/a", "shop/b0"),
		))
		requireStatus(t, history.Committed, finished)
		for index, expected := range [][]string{{"b/", "b/2", "b/é", "b/éé"}, {"b/2", "a"}} {
			var keys []string
			for _, item := range finished.Attempts[0].Reads[index].Items {
				if item.Exists {
					keys = append(keys, strings.TrimPrefix(item.Key, "shop/"))
				}
			}
			require.Equal(t, expected, keys)
		}

		for _, read := range []step{newGet("shop/b/2"), scan("b/")} {
			finished = run(newPlan(put("x"), put("y"), newAdd("shop/b/2"), read))
			requireStatus(t, history.ConditionFailed, finished)
			require.Equal(t, 2, finished.Outcome.Failures[0].Index)
		}

		// Together, the mutations exceed the size of a command, so a read that sent them all would be refused.
		var steps []step
		for index := range 70 {
			steps = append(steps, put(fmt.Sprint("large/", index)))
			steps[index].Value = strings.Repeat("v", 250<<10)
		}
		steps = append(steps, put("small"), scan("small"), newGet("shop/small"), step{Kind: stepFail})
		if tested.usesRESP() {
			require.Len(t, run(newPlan(steps...)).Attempts[0].Reads, 2)
		}
	})
}
