//go:build unix

package conformance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// largeReplyValueCount values of the maximum size make a reply of largeReplyBytes.
const (
	largeReplyValueCount = 3
	largeReplyBytes      = largeReplyValueCount * seqkv.MaxValueBytes
)

// openListener returns a listener that is silent until somebody accepts its connections.
func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startSlowLink makes listener a proxy for target, over which largeReplyBytes of replies take transferTime.
func startSlowLink(listener net.Listener, target string, transferTime time.Duration) string {
	forward := func(conn net.Conn) {
		defer conn.Close()
		node, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(node, conn)
			_ = node.Close()
		}()
		buffer := make([]byte, 16<<10)
		// delay is negative after a late wake-up, so that scheduling latency does not accumulate in the transfer time.
		var delay time.Duration
		for count, err := node.Read(buffer); err == nil; count, err = node.Read(buffer) {
			_, _ = conn.Write(buffer[:count])
			delay += transferTime * time.Duration(count) / largeReplyBytes
			start := time.Now()
			time.Sleep(delay)
			delay -= time.Since(start)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forward(conn)
		}
	}()
	return listener.Addr().String()
}

// The event takes longer than any timeout of a call.
func TestWatchReceivesLargeEventOverSlowLink(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		for index := range largeReplyValueCount {
			tx.Put(fmt.Append(nil, index), []byte(strings.Repeat("v", seqkv.MaxValueBytes)))
		}
		return nil
	})
	require.NoError(t, err)
	forEachLibrary(t, func(t *testing.T, tested library) {
		address := startSlowLink(openListener(t), serve(t, tested, security.Policy{}, db), 6*time.Second)
		run, watched := tested.start(t, clientConfig{endpoints: []string{address}}), make(chan result, 1)
		go func() { watched <- run(plan{Watch: &watchPlan{AfterVersion: new(uint64), Count: 1}}) }()
		select {
		case actual := <-watched:
			require.Empty(t, actual.Reason, actual.Message)
			require.Len(t, actual.Events[0].Changes, largeReplyValueCount)
		case <-time.After(time.Minute):
			t.Fatal("the event has not arrived")
		}
	})
}

// newLargeRead returns a database, and a step that reads largeReplyBytes from it.
func newLargeRead() (*frontendtest.Database, step) {
	get := newGet()
	for index := range largeReplyValueCount {
		get.Keys = append(get.Keys, fmt.Sprint(index))
	}
	return &frontendtest.Database{Value: []byte(strings.Repeat("v", seqkv.MaxValueBytes))}, get
}

// waitForLargeRead runs get with a new client until it succeeds. A loaded machine can delay the reply beyond the
// timeout of a call, so one success is enough.
func waitForLargeRead(t *testing.T, tested library, endpoints []string, get step) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		finished := tested.start(t, clientConfig{endpoints: endpoints})(newPlan(get))
		if finished.Reason != "" {
			return errors.New(finished.Message)
		}
		require.Len(t, finished.Attempts[0].Reads[0].Items, largeReplyValueCount)
		return nil
	}))
}

// The reply takes longer than each attempt of a call whose timeout doubles, but less than the call.
func TestLargeReadOverSlowLinkWithTwoEndpoints(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	startEndpoints := func(t *testing.T, tested library) []string {
		address := startSlowLink(openListener(t), serve(t, tested, security.Policy{}, database), 2200*time.Millisecond)
		return []string{address, address}
	}
	forEachLibrary(t, func(t *testing.T, tested library) {
		waitForLargeRead(t, tested, startEndpoints(t, tested), get)
	})
	t.Run("go over gRPC", func(t *testing.T) {
		t.Parallel()
		config := client.Config{Endpoints: startEndpoints(t, library{name: "go"}), NewLink: client.NewGRPCLink}
		remote, err := client.Dial(t.Context(), config)
		require.NoError(t, err)
		defer remote.Close()
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			_, err := remote.Read(ctx, txn.ReadRequest{Keys: get.encodeKeys()})
			return err
		}))
	})
}

// The reply of the first endpoint arrives steadily, but takes longer than the timeout of a call.
func TestLargeReadLeavesEndpointWithSlowLink(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	forEachLibrary(t, func(t *testing.T, tested library) {
		address := serve(t, tested, security.Policy{}, database)
		endpoints := []string{startSlowLink(openListener(t), address, 7*time.Second), address}
		waitForLargeRead(t, tested, endpoints, get)
	})
}

// The reply takes 4 s on the link to each endpoint, and the first call must succeed.
func TestFirstLargeReadSucceedsOverSeparateSlowLinks(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	tested := library{name: "go"}
	address := startSlowLink(openListener(t), serve(t, tested, security.Policy{}, database), 4*time.Second)
	remote, err := client.Dial(t.Context(), client.Config{Endpoints: []string{address, address}})
	require.NoError(t, err)
	defer remote.Close()
	_, err = remote.Read(t.Context(), txn.ReadRequest{Keys: get.encodeKeys()})
	require.NoError(t, err)
}

// A node that is cut off from the stores answers no commit, but still issues transaction IDs.
func TestClientLeavesNodeThatOnlyIssuesIDs(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		first, second := &frontendtest.Database{}, &frontendtest.Database{}
		first.OnCommit = func(context.Context, *txn.Transaction) (*txn.Outcome, error) {
			<-t.Context().Done()
			return nil, txn.ErrUnavailable
		}
		run := tested.start(t, clientConfig{endpoints: []string{
			serve(t, tested, security.Policy{}, first), serve(t, tested, security.Policy{}, second),
		}})
		requireStatus(t, history.Committed, run(newPlan(newGet("n"))))
		var group sync.WaitGroup
		for ticks := time.Tick(100 * time.Millisecond); len(second.GetTransactions()) == 0; <-ticks {
			group.Go(func() { run(newPlan(newAdd("n"))) })
		}
		group.Wait()
		for _, unanswered := range first.GetTransactions() {
			hasSameID := func(resent *txn.Transaction) bool { return resent.ID == unanswered.ID }
			require.True(t, slices.ContainsFunc(second.GetTransactions(), hasSameID), "a commit was not resent")
		}
	})
}

// A loaded machine can silence the healthy node for 500 ms, so one success is enough.
func TestGoReachesLastEndpointBehindSilentOnes(t *testing.T) {
	t.Parallel()
	const silentCount = 4
	address := serve(t, library{name: "go"}, security.Policy{}, &frontendtest.Database{})
	for _, method := range []string{"Dial", "Watch"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			var dropper replyDropper
			endpoints := append(slices.Repeat([]string{dropper.listen(t, address)}, silentCount), address)
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				dropper.isSilent.Store(method == "Dial")
				db, err := seqkv.Dial(ctx, endpoints...)
				if err != nil {
					return err
				}
				defer db.Close()
				dropper.isSilent.Store(true)
				_, err = db.Watch(ctx, seqkv.WatchRequest{})
				return err
			}))
		})
	}
}

// slowIDDatabase takes longer to issue an ID than the first attempt at each endpoint lasts.
type slowIDDatabase struct{ frontendtest.Database }

func (d *slowIDDatabase) NewID() txn.ID {
	time.Sleep(600 * time.Millisecond)
	return d.Database.NewID()
}

func TestGoDialsEndpointsThatAreAllSlow(t *testing.T) {
	t.Parallel()
	address := serve(t, library{name: "go"}, security.Policy{}, &slowIDDatabase{})
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		db, err := seqkv.Dial(ctx, address, address)
		if err != nil {
			return err
		}
		return db.Close()
	}))
}

// heldKeyDatabase never answers a read of the key "held", nor any read if isSilent is set.
type heldKeyDatabase struct {
	frontendtest.Database
	isSilent bool
}

func (d *heldKeyDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if d.isSilent || len(request.Keys) > 0 && string(request.Keys[0]) == "held" {
		<-ctx.Done()
		return nil, txn.ErrUnavailable
	}
	return d.Database.Read(ctx, request)
}

func TestCanceledCallLeavesOnlyASilentNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name != "go" && tested.name != "csharp" {
			t.Skip("calls cannot be canceled")
		}
		second := serve(t, tested, security.Policy{}, &frontendtest.Database{Value: []byte("second")})
		startClient := func(first *heldKeyDatabase) planRunner {
			first.Value = []byte("first")
			return tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, first), second}})
		}
		checkValue := func(expected string, finished result) error {
			if finished.Reason != "" || finished.Attempts[0].Reads[0].Items[0].Value != expected {
				return fmt.Errorf("the %s node has not answered: %s", expected, finished.Message)
			}
			return nil
		}
		// A loaded machine can silence a healthy node for 500 ms, so one success is enough.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			run := startClient(&heldKeyDatabase{})
			requireStatus(t, history.Committed, run(newPlan(newGet("n"))))
			if run(plan{CancelAfter: 200, Steps: []step{newGet("held")}}).Reason == "" {
				return errors.New("the second node got the read that must be canceled")
			}
			return checkValue("first", run(newPlan(newGet("n"))))
		}))
		run := startClient(&heldKeyDatabase{isSilent: true})
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			return checkValue("second", run(plan{CancelAfter: 200, Steps: []step{newGet("n")}}))
		}))
	})
}

// slowSnapshotDatabase takes longer to create a snapshot than an ordinary call waits for a silent node.
type slowSnapshotDatabase struct {
	*seqkv.DB
	createCount atomic.Int64
}

func (d *slowSnapshotDatabase) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	d.createCount.Add(1)
	time.Sleep(700 * time.Millisecond)
	return d.DB.CreateSnapshot(ctx)
}

func TestSlowSnapshotIsCreatedOnce(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := &slowSnapshotDatabase{DB: seqkvtest.StartCluster(t).DB}
		address := serve(t, tested, security.Policy{}, database)
		run := tested.start(t, clientConfig{endpoints: []string{address, address}})
		// A loaded machine can cause a resend, so one trial without it is enough.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			finished := run(newSnapshotPlan(false))
			if count := database.createCount.Swap(0); count != 1 || finished.Reason != "" {
				return fmt.Errorf("%d snapshots were created, expected 1: %s", count, finished.Message)
			}
			return nil
		}))
	})
}

func TestIPv6Endpoint(t *testing.T) {
	t.Parallel()
	directory, db := t.TempDir(), seqkvtest.StartCluster(t).DB
	_, err := security.Issue(security.IssueRequest{
		AuthorityDirectory: directory, OutputDirectory: directory, Validity: time.Hour, KeyType: security.KeyTypeRSA,
		Hosts: []string{"::1"},
	})
	require.NoError(t, err)
	identity, err := security.LoadIdentity(directory)
	require.NoError(t, err)
	commit := func(t *testing.T, tested library) {
		listener, err := net.Listen("tcp", "[::1]:0")
		if err != nil {
			t.Skip("no IPv6: ", err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		address := startSlowLink(listener, serve(t, tested, security.Policy{Identity: identity}, db), 0)
		run := tested.start(t, clientConfig{endpoints: []string{address}, tlsDirectory: directory})
		finished := run(newPlan(newAdd("n")))
		require.Empty(t, finished.Reason, finished.Message)
	}
	forEachLibrary(t, commit)
	runOnMono(t, commit)
}
