package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestCommandsIgnoreStoreOfOtherCluster(t *testing.T) {
	own, other := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t)
	r := newRunner(t)
	clusterID := parseJSON(t, r.requireExit(0, "status", "--json", "--endpoint", own.Endpoint))["cluster_id"]
	addresses := strings.Join([]string{other.StoreAddresses[0], own.StoreAddresses[0], own.StoreAddresses[1]}, ",")
	require.Contains(t, r.requireExit(0, "status", "--json", "--ask-stores", addresses), clusterID)
	require.Contains(t, r.requireExit(0, "cluster", "status", "--json", "--stores", addresses), clusterID)

	tied := other.StoreAddresses[0] + "," + own.StoreAddresses[0]
	require.Contains(t, r.requireExit(7, "cluster", "split", "m", "--stores", tied), "no cluster has a majority")
}
