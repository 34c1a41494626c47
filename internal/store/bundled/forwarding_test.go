package bundled

import (
	"crypto/rand"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestCopiesForwardChangesAndOutlastTheirForwarder(t *testing.T) { testForwarding(t, 1) }

func TestCopiesForwardChangesOfSeveralPartitions(t *testing.T) { testForwarding(t, 3) }

func testForwarding(t *testing.T, partitionCount uint32) {
	const valueBytes, batchCount = 16 << 10, 8
	stalls := map[string]*frameStall{}
	c := startCluster(t, clusterShape{
		processCount: 6, partitionCount: partitionCount, hasDedicatedLog: true,
		configure: func(config *Config) { config.ForwardRate = 1 },
		wrapListener: func(name string, listener net.Listener) net.Listener {
			stalls[name] = &frameStall{frameType: transport.TypeStream}
			return stallingListener{Listener: listener, stall: stalls[name]}
		},
	})
	clusterVersion := uint32(wire.ClusterVersion6)
	if partitionCount > 1 {
		clusterVersion = wire.ClusterVersion7
	}
	for _, process := range c.processes {
		process.config.Endpoint.SetClusterVersion(clusterVersion)
	}
	w := c.startWorkload()
	w.Backends = c.getBackends()[:3]
	applyValues := func() {
		for range batchCount {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value)
			w.Apply(w.NewWinner(storetest.Put(w.newKey(), string(value))))
			for _, process := range c.processes[3:] {
				require.NoError(t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
			}
		}
	}
	// On a loaded machine, a copy may turn to the log for a while.
	c.waitUntil(func() error {
		fromLog, fromPeers := readCounter(t, "seqkv_store_stream_bytes_total"), readCounter(t, "seqkv_store_forwarded_bytes_total")
		applyValues()
		if readCounter(t, "seqkv_store_stream_bytes_total")-fromLog > (batchCount+1)*valueBytes ||
			readCounter(t, "seqkv_store_forwarded_bytes_total")-fromPeers < 2*batchCount*valueBytes {
			return errors.New("the log has sent a value to more than one copy")
		}
		return nil
	})
	// One of the three is the forwarder of the only shard. It stays live, but its streams stall.
	for _, process := range c.processes[3:] {
		endStall := stalls[process.name].begin(t)
		applyValues()
		endStall()
	}
	w.Backends = c.getBackends()
	w.checkAll()
}
