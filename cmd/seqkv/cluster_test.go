package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestClusterCommands(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	r := newRunner(t, "SEQKV_STORES="+strings.Join(cluster.StoreAddresses, ","), "SEQKV_ENDPOINT="+cluster.Endpoint)
	r.requireExit(0, "put", "zebra", "1")
	require.Contains(t, r.requireExit(0, "init"), "nothing was changed")
	require.Contains(t, r.requireExit(0, "cluster", "split", "m\x1b"), "complete after")
	r.requireExit(0, "cluster", "set-partitions", "2")
	r.requireExit(0, "put", "apple", "2")
	require.Regexp(t, `(?s)apple.*zebra`, r.requireExit(0, "scan", ""))
	require.Regexp(t, `(?s)PARTITION.*\n1 .*SHARD FROM.*"m\\x1b"`, r.requireExit(0, "cluster", "status"))
	require.Len(t, parseJSON(t, r.requireExit(0, "cluster", "status", "--json"))["reports"],
		len(cluster.StoreAddresses))
	r.requireExit(0, "cluster", "set-partitions", "1")
	require.Regexp(t, `(?s)PARTITION.*\n1 [^\n]*\(closed\)\n`, r.requireExit(0, "cluster", "status"))
	r.requireExit(0, "cluster", "set-partitions", "automatic")
	require.Contains(t, r.requireExit(0, "cluster", "status", "--json"), "has_default_partition_count")
	withoutStores := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)
	require.Contains(t, withoutStores.requireExit(0, "cluster", "status"), "SHARD FROM")
	require.Contains(t, withoutStores.requireExit(2, "cluster", "recover"), "--stores is required")

	for expected, arguments := range map[string][]string{
		`no store named "absent"`:          {"cluster", "remove", "absent"},
		"queue partition count is 65":      {"cluster", "set-partitions", "65"},
		"replica count is 4":               {"cluster", "set-replicas", "4"},
		"3 store processes for its shards": {"cluster", "set-replicas", "5"},
		`COUNT is "x"`:                     {"cluster", "set-replicas", "x"},
		`"nowhere", expected HOST:PORT`:    {"cluster", "add", "nowhere"},
		"expected a positive size":         {"store", "--name", "s", "--memory", "much"},
		"--memory is 1MiB, minimum is":     {"store", "--name", "s", "--listen", "127.0.0.1:0", "--memory", "1MiB"},
		"requires --data-dir and --peers":  {"store", "--name", "s", "--listen", "127.0.0.1:0"},
		"which other processes cannot dial": {
			"store", "--name", "s", "--listen", "127.0.0.1:0", "--advertise", ":7500",
		},
	} {
		require.Contains(t, r.requireExit(2, arguments...), expected)
	}
}
