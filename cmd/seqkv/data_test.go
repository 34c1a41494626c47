package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func parseJSON(t *testing.T, text string) (object map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(text), &object), text)
	return object
}

func TestDataCommands(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	cli := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)

	require.Contains(t, cli.requireExit(0, "put", "item", "iron sword"), "STATUS_COMMITTED version=1 ")
	require.Equal(t, "iron sword\n", cli.requireExit(0, "get", "item"))
	require.Contains(t, cli.requireExit(5, "put", "item", "wood", "--if-version", "0"),
		`conditions[0]: key "item" has version 1`)
	cli.requireExit(0, "put", "empty", "")
	require.Equal(t, "\n", cli.requireExit(0, "get", "empty"))
	cli.requireExit(0, "delete", "empty")
	require.Contains(t, cli.requireExit(3, "get", "empty"), "is absent")

	require.Contains(t, cli.requireExit(0, "add", "gold", "-50", "--min", "-60"), "gold = -50")
	require.Contains(t, cli.requireExit(5, "add", "--min", "-60", "gold", "-50"), "is -50 and the sum is below min")
	require.Contains(t, cli.requireExit(0, "add", "gold", "--clamp", "-50", "--min=-60", "--idempotency-key", "once"),
		"gold = -60")
	require.Contains(t, cli.requireExit(0, "add", "gold", "1", "--idempotency-key", "once"), "STATUS_DUPLICATE")

	require.Contains(t, cli.withStdin("read-version 1\nread-key gold\nput a b").requireExit(4, "txn"),
		`key "gold" was written`)
	require.Contains(t, cli.withStdin("put a b\nput c").requireExit(2, "txn"), "line 2")
	require.Contains(t, cli.requireExit(2, "put", strings.Repeat("k", seqkv.MaxKeyBytes+1), "v"),
		"key has 1025 bytes, limit is 1024")

	committed := parseJSON(t, cli.requireExit(0, "add", "gold", "1", "--json"))
	committedID := committed["transaction_id"].(string)
	require.Equal(t, committed, parseJSON(t, cli.requireExit(0, "outcome", committedID, "--json")))
	cli.withStdin("put a b\ntransaction-id "+committedID).requireExit(11, "txn")
	cli.requireExit(10, "outcome", "00000000-0001-7000-8000-000000000000")

	undecidedID := cluster.DB.NewID().String()
	require.Contains(t, cli.requireExit(3, "outcome", undecidedID), "UNDECIDED")
	require.Contains(t, cli.requireExit(6, "outcome", undecidedID, "--finalize"), "STATUS_ABORTED")
	cli.withStdin("put a b\ntransaction-id "+undecidedID).requireExit(6, "txn")
	cli.requireExit(3, "get", "a")

	status := parseJSON(t, cli.requireExit(0, "status", "--json"))
	require.EqualValues(t, 6, status["version"])
	require.EqualValues(t, 0, status["queue_depth"])
	for _, field := range []string{"sequencer", "store_leader", "epoch", "node_count", "node_versions", "hot_keys"} {
		require.NotEmpty(t, status[field], field)
	}
	require.Regexp(t, `CONFLICTS +REFUSALS +KEY\n1 +0 +gold`, cli.requireExit(0, "status"))
	require.Contains(t, cli.requireExit(0, "status", "--ask-stores", cluster.StoreAddresses[0]), status["sequencer"])
}

func TestOutputEscapesData(t *testing.T) {
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	const key, value = "k\t\x1b[2J\u009b", "\xff\x00\n\u202e"
	cli.withStdin(value).requireExit(0, "put", key, "--value-file", "-")
	require.Equal(t, value, cli.requireExit(0, "get", key, "--raw"))
	require.Equal(t, `"k\t\x1b[2J\u009b"`+"\t"+`"\xff\x00\n\u202e"`+"\n", cli.requireExit(0, "scan"))
	require.Equal(t,
		`{"exists":true,"key":"k\t\u001b[2J\u009b","read_version":1,"value_base64":"/wAK4oCu","version":1}`+"\n",
		cli.requireExit(0, "get", key, "--json"))
	require.NotContains(t, cli.requireExit(5, "add", key, "1"), "\x1b")
}

func TestScanPrintsEveryPage(t *testing.T) {
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	for _, prefix := range []string{"row/a", "row/b"} {
		var file strings.Builder
		for index := range seqkv.MaxOperations {
			fmt.Fprintf(&file, "put %s%04d %d\n", prefix, index, index)
		}
		cli.withStdin(file.String()).requireExit(0, "txn")
	}
	require.Equal(t, 2*seqkv.MaxOperations, strings.Count(cli.requireExit(0, "scan", "row/"), "\n"))
	require.Equal(t, "row/b0000\t0\nrow/a9999\t9999\n",
		cli.requireExit(0, "scan", "--end", "row/b0001", "--reverse", "--limit", "2"))
	page := parseJSON(t, cli.requireExit(0, "scan", "--reverse", "--limit", "10001", "--json"))
	require.Len(t, page["entries"], 10001)
	require.Equal(t, true, page["more"])
	require.Empty(t, parseJSON(t, cli.requireExit(0, "scan", "none/", "--json"))["entries"])
}

func TestUsageErrors(t *testing.T) {
	cli := newRunner(t)
	require.Contains(t, cli.requireExit(2, "gett"), "unknown command")
	require.Contains(t, cli.requireExit(2, "get"), "seqkv get --help")
	for _, value := range []string{"-=x=-", "--x", "---"} {
		require.Contains(t, cli.requireExit(2, "put", "k", value), "write -- before the arguments")
	}
	require.Contains(t, cli.requireExit(2, "add", "gold", "ten"), `DELTA is "ten"`)
	require.Contains(t, cli.requireExit(2, "outcome", "8812"), "is not a UUID")
	require.Contains(t, cli.requireExit(2, "node"), "stores")
	require.Contains(t, newRunner(t, "SEQKV_LIMIT=many").requireExit(2, "scan"), "SEQKV_LIMIT")
	newRunner(t, "SEQKV_LOG_LEVEL=loud").requireExit(0, "version", "--log-level", "warn")
	require.Contains(t, cli.requireExit(0, "completion", "bash"), "__start_seqkv")
}
