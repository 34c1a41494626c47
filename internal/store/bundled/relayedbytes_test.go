package bundled

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestBytesOfAHostRelayOpenPartitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(clusterShape{processCount: 4, hasElasticQueue: true}, func(config *Config) {
		config.PartitionRate, config.BalanceInterval = 1, timing.TickInterval
	}))
	conn, err := transport.Dial(t.Context(), &wire.Endpoint{IsRelay: true}, c.findLeader(0).config.Address, timing.CallTimeout)
	require.NoError(t, err)
	defer conn.Close()
	caller := wire.NewCaller(conn, nil)
	// The header has the format, the kind of entries, no time, and one element.
	record := binary.LittleEndian.AppendUint32(append([]byte{codec.FormatVersion, 1}, make([]byte, 8)...), 1)
	record = txn.AppendBytes(record, txn.EncodeQuery(txn.NewID(1e15), 1))
	c.waitUntil(func() error {
		// A store that has lost its leadership counts the bytes too.
		_ = caller.Call(c.newContext(), transport.TypePropose, &clusterpb.ProposeRequest{Record: record}, &clusterpb.ProposeResult{})
		return c.checkPartitions(4, 4)
	})
}
