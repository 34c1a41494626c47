package frontend_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frames"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestStalledStreamsDoNotExcludeOtherClients(t *testing.T) {
	readPath, commitPath := frontend.MethodRead.GetPath(), frontend.MethodCommit.GetPath()
	empty := &seqkvv1.ReadRequest{}
	for name, request := range map[string]streamRequest{
		"reads without a token":   {readPath, "", "application/json", []byte("{}")},
		"commits without a token": {commitPath, "", "application/json", []byte("{}")},
		"unknown path":            {"/unknown", "", "application/json", nil},
		"health checks":           newGRPCRequest("/grpc.health.v1.Health/Check", "", empty),
		"health watches":          newGRPCRequest("/grpc.health.v1.Health/Watch", "", empty),
		"gRPC reads":              newGRPCRequest(readPath, testToken, empty),
		"JSON commits":            {commitPath, testToken, "application/json", []byte("{}")},
		"watches":                 newGRPCRequest(frontend.MethodWatch.GetPath(), testToken, empty),
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, &frontendtest.Database{}, 16<<20)
			for range 6 {
				node.openZeroWindowStreams(request, streamsPerConnection)
			}
			node.requireSmallCallsSucceed()
			node.requireBoundedMemory()
		})
	}
}

// countingDatabase counts the reads that it has answered, and the watches that are open.
type countingDatabase struct {
	frontendtest.Database
	readCount, watchCount atomic.Int64
}

func (d *countingDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	defer d.readCount.Add(1)
	return d.Database.Read(ctx, request)
}

type countedWatcher struct {
	txn.Watcher
	database *countingDatabase
	isClosed atomic.Bool
}

func (d *countingDatabase) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	d.watchCount.Add(1)
	watcher, err := d.Database.Watch(ctx, request)
	return &countedWatcher{Watcher: watcher, database: d}, err
}

func (w *countedWatcher) Close() {
	if !w.isClosed.Swap(true) {
		w.database.watchCount.Add(-1)
	}
}

func TestUnreadLargeRepliesAreBoundedAndEvicted(t *testing.T) {
	// A reply exceeds the buffers of the kernel.
	const connectionCount, keyCount = 40, 32
	read := &seqkvv1.ReadRequest{}
	for range keyCount {
		read.Keys = append(read.Keys, []byte("a"))
	}
	path, keys := frontend.MethodRead.GetPath(), strings.Repeat(" a", keyCount)
	sendCommand := func(command string) func(*testNode) {
		return func(node *testNode) { node.sendBytes(node.respAddress, "AUTH "+testToken+"\r\n"+command+keys+"\r\n") }
	}
	headers := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + testToken + "\r\n"
	for name, sendRead := range map[string]func(*testNode){
		"MGET":        sendCommand("MGET"),
		"SEQKV.READ":  sendCommand(fmt.Sprint("SEQKV.READ ", keyCount)),
		"SEQKV.ASYNC": sendCommand(fmt.Sprint("SEQKV.ASYNC 1 SEQKV.READ ", keyCount)),
		"gRPC window": func(node *testNode) { node.openStreams(newGRPCRequest(path, testToken, read), 1, 0) },
		"gRPC socket": func(node *testNode) { node.openStreams(newGRPCRequest(path, testToken, read), 1, 1<<30) },
		"JSON": func(node *testNode) {
			body := `{"keys": ["YQ=="` + strings.Repeat(`,"YQ=="`, keyCount-1) + "]}"
			node.sendBytes(node.apiAddress, fmt.Sprintf(
				"POST %s%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", path, headers, len(body), body))
		},
		"frames": func(node *testNode) {
			conn := node.sendBytes(node.apiAddress, "GET "+frames.Path+headers+"Upgrade: seqkv-frames/1\r\n\r\n")
			requirePrefix(node.t, conn, "HTTP/1.1 101")
			_, err := conn.Write(wire.AppendFrame(nil, wire.Frame{Type: wire.FirstServiceType, RequestID: 1}, read))
			require.NoError(node.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			database := &countingDatabase{Database: frontendtest.Database{Value: make([]byte, txn.MaxValueBytes)}}
			node := startNode(t, database, testBudgetBytes)
			for range connectionCount {
				sendRead(node)
			}
			waitUntil(t, "every read has run", func() bool { return database.readCount.Load() == connectionCount })
			node.requireSmallCallsSucceed()
			node.requireBoundedMemory()
			// Only an eviction can make space for this before the timeouts of 10 s and more.
			remote := node.dialAPI(nil)
			require.Eventually(t, func() bool {
				_, err := remote.Read(t.Context(), txn.ReadRequest{Keys: read.Keys})
				return err == nil
			}, 8*time.Second, 50*time.Millisecond)
		})
	}
}

func TestStalledUploadsAreBoundedAndEvicted(t *testing.T) {
	const connectionCount, valueCount = 80, 8
	value := strings.Repeat(" ", txn.MaxValueBytes)
	arguments := strings.Repeat(fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), valueCount)
	request := "POST " + frontend.MethodRead.GetPath() + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " +
		testToken + "\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n{}" + strings.Repeat(value, valueCount)
	for name, sendPart := range map[string]func(*testNode){
		"JSON":    func(node *testNode) { node.sendBytes(node.apiAddress, fmt.Sprintf(request, 9<<20)) },
		"command": func(node *testNode) { node.sendBytes(node.respAddress, "AUTH "+testToken+"\r\n*99\r\n"+arguments) },
		"MULTI": func(node *testNode) {
			echo := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", len(value), value)
			node.sendBytes(node.respAddress, "AUTH "+testToken+"\r\nMULTI\r\n"+strings.Repeat(echo, valueCount))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, &frontendtest.Database{}, testBudgetBytes)
			for range connectionCount {
				sendPart(node)
			}
			node.requireSmallCallsSucceed()
			node.requireBoundedMemory()
			require.Eventually(t, func() bool {
				conn := node.sendBytes(node.apiAddress, fmt.Sprintf(request, len("{}")+valueCount*len(value)))
				status, _ := bufio.NewReader(conn).ReadString('\n')
				return strings.HasPrefix(status, "HTTP/1.1 200")
			}, 8*time.Second, 50*time.Millisecond)
		})
	}
}

// The slow clients hold 6 MiB of the 10 that large calls may fill, and never pause for budget.StallTimeout.
func TestSlowRESPClientsAreEvicted(t *testing.T) {
	const connectionCount, keyCount, keyBytes = 3, 2000, 1000
	var keys strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&keys, "$%d\r\n%0*d\r\n", keyBytes, keyBytes, index)
	}
	formatCommand := func(name string, argumentCount int) string {
		return fmt.Sprintf("*%d\r\n$%d\r\n%s\r\n%s", 1+argumentCount, len(name), name, &keys)
	}
	for name, test := range map[string]struct{ start, continuation string }{
		"MULTI":   {"MULTI\r\n" + formatCommand("MGET", keyCount), "PING\r\n"},
		"command": {formatCommand("MGET", 2*keyCount), "$1\r\na\r\n"},
		"WATCH":   {formatCommand("WATCH", keyCount), "PING\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, &frontendtest.Database{}, 16<<20)
			var conns []net.Conn
			for count := range int64(connectionCount) {
				conn := node.sendBytes(node.respAddress, "AUTH "+testToken+"\r\n"+test.start)
				if conns = append(conns, conn); name != "command" {
					requirePrefix(t, conn, "+OK\r\n+OK\r\n")
				}
				waitUntil(t, "the keys are charged", func() bool {
					return node.gateway.Budget.GetUsedBytes() > (count+1)*keyCount*keyBytes
				})
			}
			// The timeout of a command is 10 s.
			require.Eventually(t, func() bool {
				for _, conn := range conns {
					_, _ = io.WriteString(conn, test.continuation)
				}
				reservation := node.gateway.Budget.NewReservation()
				defer reservation.Release()
				return reservation.Add(6<<20, budget.PriorityCall) == nil
			}, 8*time.Second, budget.StallTimeout/20)
		})
	}
}

func TestClosedRESPConnectionReleasesItsWatches(t *testing.T) {
	const pollCount, expectedKeptCount = 5000, 4096
	database := &countingDatabase{}
	node := startNode(t, database, testBudgetBytes)
	conn := node.sendBytes(node.respAddress,
		"AUTH "+testToken+"\r\n"+strings.Repeat("SEQKV.WATCH\r\n", pollCount)+"PING\r\n")
	lines := bufio.NewScanner(conn)
	for lines.Scan() && lines.Text() != "+PONG" {
		require.NotEqual(t, byte('-'), (lines.Text() + " ")[0], lines.Text())
	}
	require.EqualValues(t, expectedKeptCount, database.watchCount.Load())
	// The node closes its side after it has released the watches.
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	require.False(t, lines.Scan())
	require.Zero(t, database.watchCount.Load())
}

func TestWatchesShareALargeEvent(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	session := startNode(t, cluster.DB, testBudgetBytes).gateway.NewSession(testToken, "")
	var watchers []txn.Watcher
	for range 3 {
		watcher, err := session.Watch(t.Context(), txn.WatchRequest{})
		require.NoError(t, err)
		defer watcher.Close()
		watchers = append(watchers, watcher)
	}
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("a"), Value: make([]byte, txn.MaxValueBytes)}
	_, err := cluster.DB.Commit(t.Context(), &txn.Transaction{ID: cluster.DB.NewID(), Mutations: []txn.Mutation{put}})
	require.NoError(t, err)
	valueAddresses := map[*byte]bool{}
	for _, watcher := range watchers {
		event := &txn.Event{}
		for len(event.Changes) == 0 {
			event, err = watcher.Next(t.Context())
			require.NoError(t, err)
		}
		valueAddresses[&event.Changes[0].Value[0]] = true
	}
	require.Len(t, valueAddresses, 1)
}

// Every watch gets each transaction, so together they are sent many times the budget.
func TestStalledWatchesAreBoundedAndLoseNoEvent(t *testing.T) {
	const stalledCount, commitCount = 200, 8
	cluster := seqkvtest.StartCluster(t)
	node := startNode(t, cluster.DB, testBudgetBytes)
	request := txn.WatchRequest{Prefix: []byte("mail/")}
	node.openZeroWindowStreams(
		newGRPCRequest(frontend.MethodWatch.GetPath(), testToken, &seqkvv1.WatchRequest{Prefix: request.Prefix}),
		stalledCount)
	session := node.gateway.NewSession(testToken, "")
	var watchers []txn.Watcher
	for range stalledCount {
		watcher, err := session.Watch(t.Context(), request)
		require.NoError(t, err)
		defer watcher.Close()
		_, err = watcher.Next(t.Context())
		require.NoError(t, err)
		watchers = append(watchers, watcher)
	}
	current, err := node.dialAPI(nil).Watch(t.Context(), request)
	require.NoError(t, err)
	defer current.Close()

	var versions []uint64
	for range commitCount {
		put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("mail/a"), Value: make([]byte, txn.MaxValueBytes)}
		transaction := &txn.Transaction{ID: cluster.DB.NewID(), Mutations: []txn.Mutation{put, put, put}}
		transaction.Mutations[1].Key, transaction.Mutations[2].Key = []byte("mail/b"), []byte("mail/c")
		outcome, err := cluster.DB.Commit(t.Context(), transaction)
		require.NoError(t, err)
		versions = append(versions, outcome.Version)
	}
	requireVersions := func(watcher txn.Watcher) {
		ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
		defer cancel()
		for index := 0; index < len(versions); {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			if len(event.Changes) > 0 {
				require.Equal(t, versions[index], event.Version)
				index++
			}
		}
	}
	requireVersions(current)
	node.requireSmallCallsSucceed()
	require.Less(t, (getLiveBytes()-node.initialHeapBytes)>>20, 4*testBudgetBytes>>20, "growth of memory in MiB")
	requireVersions(watchers[0])
	requireVersions(watchers[stalledCount-1])
}
