package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestTopListsLargeValueFirstAndEscapesKeys(t *testing.T) {
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	cli.requireExit(0, "put", "small", "1")
	cli.requireExit(0, "get", "small")
	cli.withStdin(strings.Repeat("v", 250_000)).requireExit(0, "put", "save\x1b[2J/\t1", "--value-file", "-")

	text := cli.requireExit(0, "top")
	require.Regexp(t, `KEY\n[0-9. ]+"save\\x1b\[2J/\\t1"\n[0-9. ]+small\n\n.*PREFIX\n[0-9. ]+"save\\x1b\[2J/"\n`, text)
	top := parseJSON(t, cli.requireExit(0, "top", "sm", "--json"))
	require.Len(t, top["keys"], 1)
	require.Equal(t, "small", top["keys"].([]any)[0].(map[string]any)["key"])
	require.Equal(t, top["stages"].([]any)[0].(map[string]any)["name"], top["slowest_stage"])
	require.Contains(t, cli.requireExit(2, "top", "--limit", "101"), "expected 1 to 100")
	require.Contains(t, cli.requireExit(2, "top", strings.Repeat("p", 257)), "limit is 256")
}
