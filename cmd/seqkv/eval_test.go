package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestScriptsFromTheCommandLineAndJSON(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	cli := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)

	deposit := cli.withStdin("\ufefflocal sum = seqkv.add(KEYS[1], ARGV[1])\r\nif sum < 0 then seqkv.reject('low') end\rreturn sum")
	committed := parseJSON(t, deposit.requireExit(0, "eval", "-", "--key", "a,b", "--argument", "5", "--json"))
	require.Equal(t, map[string]any{"result": "5"}, committed["script"])
	require.Equal(t, committed, parseJSON(t, cli.requireExit(0, "outcome", committed["transaction_id"].(string), "--json")))
	require.Contains(t, deposit.requireExit(5, "eval", "-", "--key", "a,b", "--argument", "-6"),
		"\n  script rejected the transaction\n  low\n")
	require.Contains(t, deposit.requireExit(5, "eval", "-"), "script:1: argument 1 has type nil")
	for _, expected := range []string{"\n  6\n", "STATUS_DUPLICATE"} {
		require.Contains(t, deposit.requireExit(0, "eval", "-", "--key=a,b", "--argument=1", "--idempotency-key=once"), expected)
	}
	require.Contains(t, cli.withStdin("").requireExit(2, "eval", "-"), "script.source is empty")

	require.Contains(t, cli.withStdin("require-exists once\nscript `return seqkv.get(KEYS[1]) .. ARGV[1]`\n"+
		"script-key a,b\nscript-argument !").requireExit(0, "txn"), "\n  6!\n")
	require.Contains(t, cli.withStdin("script-key a").requireExit(2, "txn"), "must follow 'script SOURCE'")

	commit := func(mutations string) string {
		response, err := http.Post("http://"+cluster.Endpoint+"/seqkv.v1.KVService/Commit", "application/json",
			strings.NewReader(`{"transactionId":"`+cluster.DB.NewID().String()+`","mutations":[`+mutations+`]}`))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	const script = `{"script":{"source":"return seqkv.get(KEYS[1]) .. ARGV[1]","keys":["YSxi"],"arguments":["IQ=="]}}`
	require.Regexp(t, `"result": ?"NiE="`, commit(script))
	require.Contains(t, commit(script+`,{"delete":{"key":"YQ=="}}`), "must be the last mutation")
}
