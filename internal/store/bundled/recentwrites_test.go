package bundled

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/recent"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// frameStall blocks the replies on those accepted connections that have had a request of frameType.
type frameStall struct {
	diskStall
	frameType wire.Type
}

type stallingListener struct {
	net.Listener
	stall *frameStall
}

func (l stallingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stallingConn{Conn: conn, stall: l.stall}, nil
}

type stallingConn struct {
	net.Conn
	stall      *frameStall
	isAffected atomic.Bool
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	const typeOffset = 4
	count, err := c.Conn.Read(buffer)
	if count > typeOffset && wire.Type(buffer[typeOffset]) == c.stall.frameType {
		c.isAffected.Store(true)
	}
	return count, err
}

func (c *stallingConn) Write(buffer []byte) (int, error) {
	if c.isAffected.Load() {
		c.stall.mutex.RLock()
		defer c.stall.mutex.RUnlock()
	}
	return c.Conn.Write(buffer)
}

// startWithStalledStorage returns a cluster whose copies stop at the rows "a" to "e" and "x". The result of prepare is
// committed after that, and endStall lets the copies apply it.
func startWithStalledStorage(
	t *testing.T, prepare func(*storetest.Driver) []*pb.Batch,
) (driver *storetest.Driver, readers []store.Backend, endStall func()) {
	stall := &frameStall{frameType: transport.TypeStream}
	c := startCluster(t, clusterShape{
		processCount: 7, partitionCount: 1, hasDedicatedLog: true, splitKeys: []string{"m"},
		wrapListener: func(_ string, listener net.Listener) net.Listener { return stallingListener{listener, stall} },
	})
	driver = storetest.NewDriver(t, c.getBackends()[:3])
	decision := driver.NewWinner()
	for _, key := range []string{"a", "b", "c", "d", "e", "x"} {
		decision.Transaction.Mutations = append(decision.Transaction.Mutations, storetest.Put(key, "1"))
	}
	driver.Apply(decision)
	batches, lastApplied := prepare(driver), uint64(1)
	for _, process := range c.processes[3:] {
		require.NoError(t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), lastApplied))
	}
	// The first query starts the index.
	c.waitUntil(func() error {
		round, _, err := c.processes[3].barrier.Start(barrier.Request{Queries: [][]byte{recent.Query{}.Encode()}})
		if err != nil {
			return err
		} else if result, err := round.Await(c.newContext()); result.Writes == nil {
			return errors.Join(errors.New("the leader has no index"), err)
		}
		return nil
	})
	resume := stall.begin(t)
	for _, batch := range batches {
		require.NoError(t, driver.Commit(driver.GetBackend(0), batch))
	}
	// The leader of the log and a store with shards.
	return driver, []store.Backend{c.findLeader(0).Backend, c.processes[6].Backend}, func() {
		for _, process := range c.processes[3:] {
			require.Equal(t, lastApplied, process.shards.GetStore().GetAppliedSequence())
		}
		resume()
	}
}

func TestReadsDoNotWaitForStorage(t *testing.T) {
	t.Parallel()
	var middle *pb.Batch
	var ids []txn.ID
	driver, readers, endStall := startWithStalledStorage(t, func(d *storetest.Driver) []*pb.Batch {
		winner := d.NewWinner(storetest.Delete("a"), storetest.Add("b", 5), storetest.Put("bb", "2"), storetest.Put("x", "2"))
		loser := d.NewLoser(storetest.Put("c", "lost"))
		middle, ids = d.Prepare(winner), []txn.ID{winner.Transaction.ID, loser.Transaction.ID}
		return []*pb.Batch{middle, d.Prepare(d.NewWinner(storetest.Put("a", "3"), storetest.Delete("x"))), d.Prepare(loser)}
	})
	keys := []string{"a", "b", "bb", "c", "x", "absent"}
	for _, reader := range readers {
		for _, version := range []*uint64{nil, &middle.LastVersion} {
			request := storetest.NewKeyRequest(keys...)
			request.Version = version
			result := driver.Read(reader, request)
			require.Equal(t, *cmp.Or(version, &driver.State.Version), result.Version)
			model := driver.Snapshots[result.Version]
			require.Equal(t, model.Get(keys...), driver.DecodeValues(request, result))
			for _, isReverse := range []bool{false, true} {
				scan := &pb.ScanRange{End: []byte("m"), Limit: 2, Reverse: isReverse}
				require.Equal(t, model.Scan("", "m", isReverse), driver.ScanAll(reader, version, scan))
			}
		}
		prefetch := storetest.NewKeyRequest(keys...)
		prefetch.MinSequence = &driver.State.Sequence
		require.Equal(t, driver.GetModel().Get(keys...), driver.DecodeValues(prefetch, driver.Read(reader, prefetch)))
		require.Equal(t, [][]byte{driver.Records[ids[0]], driver.Records[ids[1]]},
			driver.Read(reader, storetest.NewOutcomeRequest(ids...)).Outcomes)
	}
	endStall()
}

func TestOnlyReadsOfDeletedRangeOrLargeValueWaitForStorage(t *testing.T) {
	t.Parallel()
	driver, readers, endStall := startWithStalledStorage(t, func(d *storetest.Driver) []*pb.Batch {
		return []*pb.Batch{d.Prepare(d.NewWinner(
			storetest.DeleteRange("a", "c"), storetest.Put("d", strings.Repeat("v", 64<<10)), storetest.Put("e", "2")))}
	})
	readKeys := func(keys ...string) []storetest.Row {
		request := storetest.NewKeyRequest(keys...)
		result, err := driver.TryRead(readers[1], request)
		assert.NoError(t, err)
		return driver.DecodeValues(request, result)
	}
	var waiting sync.WaitGroup
	for _, key := range []string{"b", "d"} {
		waiting.Go(func() { assert.Equal(t, driver.GetModel().Get(key), readKeys(key)) })
	}
	require.Equal(t, driver.GetModel().Get("c", "e"), readKeys("c", "e"))
	// A wrong answer would need no longer than this read.
	require.Equal(t, driver.GetModel().Get("x"), readKeys("x"))
	endStall()
	waiting.Wait()
}

func TestCallsThatShareFrameGetOwnResults(t *testing.T) {
	const keyCount = 64
	cluster := startCluster(t, shardedLayout)
	driver := storetest.NewDriver(t, cluster.getBackends())
	decision := driver.NewWinner()
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%c%d", 'a'+index%26, index))
		decision.Transaction.Mutations = append(decision.Transaction.Mutations, storetest.Put(keys[index], keys[index]))
	}
	driver.Apply(decision)
	reader := cluster.processes[0].Backend
	for _, p := range reader.cluster.GetView().Peers {
		p.SetRoundTrip(membership.MaxCoalescingInterval)
	}
	requests, results := make([]*pb.ReadRequest, keyCount), make([]*pb.ReadResult, keyCount)
	var readers sync.WaitGroup
	for index := range keyCount {
		requests[index] = storetest.NewKeyRequest(keys[index:]...)
		readers.Go(func() { results[index] = driver.Read(reader, requests[index]) })
	}
	readers.Wait()
	for index := range keyCount {
		require.Equal(t, driver.GetModel().Get(keys[index:]...), driver.DecodeValues(requests[index], results[index]))
	}
}
