package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestExportOfSeveralPages(t *testing.T) {
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	var input strings.Builder
	for index := range 45_000 {
		fmt.Fprintf(&input, `{"key":"k%05d","value":"v"}`+"\n", index)
	}
	cli.withStdin(input.String()).requireExit(0, "import")
	ordered := slices.Collect(strings.Lines(cli.runProgram(os.Args[0], "export").stdout))
	require.Len(t, ordered, 45_000)
	parallel := cli.runProgram(os.Args[0], "export", "--concurrency", "4")
	require.NotContains(t, parallel.stderr, "snapshot")
	require.True(t, slices.Equal(ordered, slices.Sorted(strings.Lines(parallel.stdout))))
}

func TestExportedLinesCanBeImported(t *testing.T) {
	source := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	target := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	const input = "\ufeff" + `{"key":"p/é","value":"a\u0000\"\n"}` + "\r\n\r\n" +
		`{"key_base64":"cC//","value_base64":"/g=="}
{"key":"q","value":""}`
	const expected = `{"exists":true,"key":"p/é","value":"a\u0000\"\n","version":1}
{"exists":true,"key_base64":"cC//","value_base64":"/g==","version":1}
`
	require.Contains(t, source.withStdin(input).requireExit(0, "import", "--verify-only"), "verified 3 keys")
	require.Empty(t, source.runProgram(os.Args[0], "export").stdout)
	require.Contains(t, source.withStdin(input).requireExit(0, "import"), "imported 3 keys")
	require.Equal(t, expected, source.runProgram(os.Args[0], "export", "p/").stdout)

	message := target.withStdin(expected+"key,value\n").requireExit(2, "import")
	require.Contains(t, message, "line 3: ")
	require.Contains(t, message, "--skip-lines 2")
	require.Equal(t, expected, target.runProgram(os.Args[0], "export").stdout)
}

func TestImportedIdempotencyKeyPreventsSecondCommit(t *testing.T) {
	source := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	target := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	payout := []string{"add", "gold", "50", "--idempotency-key", "order/1"}
	source.requireExit(0, payout...)
	target.withStdin(source.runProgram(os.Args[0], "export").stdout).requireExit(0, "import")
	target.requireExit(0, payout...)
	require.Equal(t, "50", target.runProgram(os.Args[0], "get", "--raw", "gold").stdout)
}
