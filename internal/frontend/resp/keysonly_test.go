package resp_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestCommandsOnKeysIgnoreTheReadLimit(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprintf("key/%03d", index))
	}
	for part := range slices.Chunk(keys, 50) {
		pairSuffix := " " + strings.Repeat("v", 40_000) + " "
		require.Equal(t, "+OK", client.call("MSET "+strings.Join(part, pairSuffix)+strings.TrimRight(pairSuffix, " ")))
	}
	allKeys := strings.Join(keys, " ")
	require.Equal(t, "+OK", client.call("SET small value EX 1000"))
	require.Contains(t, client.call("MGET "+allKeys), "exceed the limit")

	require.Equal(t, ":1000", client.call("EXISTS absent "+allKeys))
	reply := client.call("SEQKV.READ 1000 " + allKeys + " KEYS-ONLY")
	require.Contains(t, reply, "*2000")
	require.NotContains(t, reply, "vvv")
	require.NotContains(t, client.call("SEQKV.SCAN PREFIX key/ KEYS-ONLY"), "vvv")
	require.Contains(t, client.call("SEQKV.READ 1 small KEYS-ONLY DELETE small"), "cannot be combined")

	require.Equal(t, "+OK", client.call("WATCH "+allKeys))
	replies := client.callPipeline("MULTI", "EXISTS "+allKeys, "GET small", "SET key/000 new KEEPTTL", "EXEC")
	require.Equal(t, "*3 :1000 $value +OK", replies[4])
	require.Equal(t, ":1000", client.call("DEL "+allKeys))
	require.Equal(t, ":1", client.call("UNLINK small "+allKeys))
}
