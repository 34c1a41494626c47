//go:build unix

package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// TestWatchOutlastsFaults keeps one watch open on each client while stores and nodes are killed and paused.
func TestWatchOutlastsFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"three", "postgres"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[name](t)
			ctx := newTimeoutContext(t, 4*time.Minute)
			var watchers []workload.OpenWatch
			for _, client := range cluster.Clients {
				watcher, err := client.OpenWatch(ctx)
				require.NoError(t, err)
				watchers = append(watchers, watcher)
			}
			stop := startWorkload(t, cluster.Clients, 1)
			injector := harness.NewInjector(cluster, 1)
			for _, fault := range []harness.Fault{
				harness.Kill.WithTarget(faultplan.Sequencer),
				harness.Pause.WithTarget(faultplan.AnyStore), harness.KillAll,
			} {
				require.NoError(t, injector.RunRound(ctx, fault))
			}
			stop()
			version := history.GetHighestVersion(cluster.Recorder.GetOperations())
			for _, watcher := range watchers {
				require.NoError(t, watcher.FinishAt(version))
			}
			require.Greater(t, checkHistory(t, cluster, withFaults).FeedEventCount, int(version))
		})
	}
}

func TestWatchCommandAndJSONLines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	ctx, endpoint := newTimeoutContext(t, time.Minute), cluster.Nodes[0].Address
	commit(t, cluster.Clients[0], newAdd("other", 1))
	outcome := commit(t, cluster.Clients[0], &history.Transaction{Mutations: []history.Mutation{
		{Kind: history.DeleteRange, Key: "a", End: "z"}, {Kind: history.Put, Key: "mail/1", Value: "hi\n"},
		{Kind: history.Delete, Key: "mail/2"},
	}})
	commit(t, cluster.Clients[0], newAdd("mail/count", 1))

	output, err := cluster.RunCommand(ctx,
		"watch", "mail/", "--after-version", "0", "--limit", "1", "--json", "--endpoint", endpoint)
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"version": 2, "transaction_id": %q, "commit_time": %q, "changes": [
		{"start": "mail/", "end": "mail0", "deleted": true}, {"key": "mail/1", "value": "hi\n"},
		{"key": "mail/2", "deleted": true}]}`,
		outcome.ID, time.UnixMicro(outcome.CommitTime).UTC().Format(time.RFC3339Nano)), string(output))

	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint+"/seqkv.v1.KVService/Watch",
		strings.NewReader(`{"prefix": "bWFpbC8=", "afterVersion": "1"}`))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	// The last line is the heartbeat of an idle cluster.
	for _, expected := range [][2]int{{1, 0}, {2, 3}, {3, 1}, {3, 0}} {
		require.True(t, lines.Scan(), lines.Err())
		var event struct {
			Version int `json:",string"`
			Changes []any
		}
		require.NoError(t, json.Unmarshal(lines.Bytes(), &event))
		require.Equal(t, expected, [2]int{event.Version, len(event.Changes)})
	}
}
