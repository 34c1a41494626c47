package shard

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// viewCluster implements only GetView.
type viewCluster struct {
	Cluster
	view atomic.Pointer[membership.View]
}

func (c *viewCluster) GetView() *membership.View { return c.view.Load() }

// A machine that loses power closes no connection.
func TestImportLeavesSilentSourceThatIsNoLongerLive(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, extent, cluster := listener.Addr().String(), &clusterpb.Extent{}, &viewCluster{}
	cluster.view.Store(&membership.View{
		Reports: map[string]*clusterpb.Report{"source": {Extents: []*clusterpb.Extent{extent}}},
		Peers:   map[string]*membership.Peer{"source": {Address: address}},
	})
	source := &wire.Endpoint{Name: "source"}
	source.Handle(transport.ServiceName, func(conn *wire.Conn) {
		for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
			cluster.view.Store(&membership.View{})
		}
	})
	go source.Serve(t.Context(), listener)

	storage, err := engine.Open(engine.Options{Dir: t.TempDir(), MemoryBytes: 64 << 20})
	require.NoError(t, err)
	defer storage.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timing.TransferTimeout/2)
	defer cancel()
	config := &Config{Cluster: cluster, Exports: NewExportClient(&wire.Endpoint{Name: "importer"}, 1<<20), pacer: newPacer(1 << 20)}
	job := &importer{
		Store: &Store{config: config, engine: storage, ctx: ctx}, extent: extent,
		target: storage.NewImporter(txn.Range{}),
	}
	_, err = job.importPart(address, txn.Range{}, true)
	require.ErrorIs(t, err, txn.ErrUnavailable)
	require.NoError(t, ctx.Err(), "the import waited for the silent source")
}

func TestImportAvoidsSourceWithSlowTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		extents, cluster := []*clusterpb.Extent{{}}, &viewCluster{}
		config := &Config{Cluster: cluster}
		setSlowTables := func(isSlow bool) {
			cluster.view.Store(&membership.View{
				Reports: map[string]*clusterpb.Report{"a": {Extents: extents, HasSlowTables: isSlow}, "b": {Extents: extents}},
				Peers:   map[string]*membership.Peer{"a": {Address: "a"}, "b": {Address: "b"}},
			})
		}
		setSlowTables(false)
		earlier, stopEarlier := config.watchSource(t.Context(), extents[0], "a")
		defer stopEarlier()
		setSlowTables(true)
		later, stopLater := config.watchSource(t.Context(), extents[0], "a")
		defer stopLater()
		time.Sleep(time.Second)
		require.Error(t, earlier.Err())
		require.NoError(t, later.Err(), "a slow source may be the only one")
		for range 100 {
			sources := config.findSources(extents[0])
			require.Equal(t, []string{"b", "a"}, []string{sources[0].address, sources[1].address})
		}
	})
}
