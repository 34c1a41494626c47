package resp_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

const (
	writerToken = "writer-0123456789"
	readerToken = "reader-0123456789"
	scopedToken = "scoped-0123456789"
)

var testID = txn.NewID(1e15).String()

// addIdentity turns TLS on and returns the directory of the certificates.
func addIdentity(t *testing.T, policy *security.Policy) string {
	directory := t.TempDir()
	_, err := security.GenerateCertificates(directory, nil, time.Hour)
	require.NoError(t, err)
	policy.Identity, err = security.LoadIdentity(directory)
	require.NoError(t, err)
	return directory
}

func TestTokens(t *testing.T) {
	policy, path := frontendtest.NewPolicy(t, "read-write "+writerToken, "read-only "+readerToken,
		"read-write "+scopedToken+" prefix=b/ prefix=d/")
	client := connect(t, startServer(t, policy, seqkvtest.StartCluster(t).DB).address)
	for _, step := range [][2]string{
		{"GET a", "-NOAUTH "}, {"PING", "-NOAUTH "}, {"MULTI", "-NOAUTH "}, {"HELLO 3", "-NOAUTH "},
		{"SEQKV.NEWID", "-UNAUTHENTICATED "}, {"SEQKV.ASYNC 1 SEQKV.READ 1 a", "*2 $1 -UNAUTHENTICATED "},
		{"AUTH " + strings.Repeat("x", 20000), "-NOAUTH "}, {"AUTH other", "-WRONGPASS "},
		{"HELLO 2 AUTH default " + writerToken, "*14 $server $seqkv"}, {"MSET a/1 1 b/1 1 b/2 1 c/1 1 d/1 1", "+OK"},
		{"AUTH " + readerToken, "+OK"}, {"GET a/1", "$1"}, {"SET a/1 2", "-NOPERM "},
		{"SEQKV.GETOUTCOME " + testID, "-PERMISSION_DENIED "}, {"AUTH user " + scopedToken, "+OK"},
	} {
		actual := client.call(step[0])
		require.True(t, strings.HasPrefix(actual, step[1]), "%.40s: %s", step[0], actual)
	}
	replies := client.callPipeline("INCR b/1", "INCR a/1", "GET c/1", "GET b/1")
	require.Regexp(t, `^:2,-NOPERM .*,-NOPERM .*,\$2$`, strings.Join(replies, ","))
	require.Equal(t, []string{"$b/1", "$b/2", "$d/1"}, scanAll(client, " COUNT 1"))

	require.NoError(t, os.WriteFile(path, []byte("read-only "+readerToken), 0o600))
	require.Eventually(t, func() bool { return strings.HasPrefix(client.call("GET b/1"), "-NOAUTH ") },
		testTimeout, 20*time.Millisecond, "the revoked token still works")
}

func TestAuthWithoutTokensIsRefusedUnlessItNamesAUser(t *testing.T) {
	client := connect(t, startServer(t, security.Policy{}, &frontendtest.Database{}).address)
	require.Contains(t, client.call("AUTH secret"), "-ERR AUTH <password> called without any password configured")
	require.Equal(t, "+OK", client.call("AUTH default secret"))
}

func TestArrayWithNegativeLengthIsIgnored(t *testing.T) {
	client := connect(t, startServer(t, security.Policy{}, &frontendtest.Database{}).address)
	client.write("*-1\r\n*-25\r\n")
	require.Equal(t, "+PONG", client.call("PING"))
	client.write("*1\r\n$-1\r\n")
	require.Contains(t, client.receive(), "-ERR Protocol error")
}

func TestTLS(t *testing.T) {
	var policy security.Policy
	authority, err := security.LoadAuthority(addIdentity(t, &policy))
	require.NoError(t, err)
	address := startServer(t, policy, &frontendtest.Database{}).address
	conn, err := tls.Dial("tcp", address, authority.NewAPIClientConfig())
	require.NoError(t, err)
	require.Equal(t, "+OK", newTestClient(t, conn).call("SET a 1"))
	require.Equal(t, "-ERR this port requires TLS", connect(t, address).call("PING"))
}

func TestWebPageCannotWrite(t *testing.T) {
	database := &frontendtest.Database{}
	address := startServer(t, security.Policy{}, database).address
	for _, start := range []string{
		"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\n\r\n", "GET /a HTTP/1.1\r\n",
		"OPTIONS / HTTP/1.1\r\n", "POST /" + strings.Repeat("a", 100000) + " HTTP/1.1\r\n",
		"\x16\x03\x01\x02\x00\r\n", "\x00\x03\x00\x08\r\n",
	} {
		client := connect(t, address)
		client.write(start + "SET a 1\r\n" + encodeCommand("SET", "a", "1"))
		require.Contains(t, client.receive(), "-ERR Protocol error: ")
		client.requireClosed()
	}
	require.Empty(t, database.GetTransactions())
}

func TestLimits(t *testing.T) {
	value := strings.Repeat("v", txn.MaxValueBytes)
	database := &frontendtest.Database{Value: []byte(value)}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	for _, step := range [][2]string{
		{"SET a " + value + "v", "-ERR argument 2 has 262145 bytes, limit is 262144"},
		{"SEQKV.ASYNC 7 SEQKV.COMMIT " + testID + " PUT a v" + value, "*2 $7 -INVALID_ARGUMENT argument 6 has"},
		{"MSET" + strings.Repeat(" a "+value, 70), "-ERR request exceeds the limit"},
		{"MSET" + strings.Repeat(" a "+value, 17), "-ERR transaction has 4456465 bytes"},
		{"MGET" + strings.Repeat(" a", 10000), "-ERR reply exceeds the limit"},
		{"SEQKV.READ 10000" + strings.Repeat(" a", 10000) + " PUT a " + value, "-INVALID_ARGUMENT reply exceeds"},
		{"GET ", "-ERR keys[0]: key is empty"}, {"LPUSH a 1", `-ERR unknown command "LPUSH"`},
	} {
		require.Contains(t, client.call(step[0]), step[1])
	}
	commands := slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"SET a " + value}, 70), []string{"EXEC"})
	require.Contains(t, client.callPipeline(commands...)[71], "-EXECABORT ")
	require.Empty(t, database.GetTransactions())
}

// TestUnreadRepliesAreBounded requests 256 MiB without reading, and then reads it.
func TestConnectionAboveTheLimitGetsAnError(t *testing.T) {
	address := startServer(t, security.Policy{}, &frontendtest.Database{}).address
	for range 4096 {
		require.Equal(t, "+PONG", connect(t, address).call("PING"))
	}
	client := connect(t, address)
	require.Equal(t, "-ERR max number of clients reached; listener is at its limit of 4096 connections", client.call("PING"))
	client.requireClosed()
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	const commandCount = 1024
	server := startServer(t, security.Policy{}, &frontendtest.Database{Value: make([]byte, txn.MaxValueBytes)})
	client := connect(t, server.address)
	client.send(slices.Repeat([]string{"GET a"}, commandCount)...)
	require.Eventually(t, func() bool { return server.gateway.Budget.GetUsedBytes() > 32<<20 },
		testTimeout, time.Millisecond)
	require.Equal(t, "+OK", connect(t, server.address).call("SET a 1"))
	for range commandCount {
		require.Less(t, server.gateway.Budget.GetUsedBytes(), int64(128<<20))
		line, err := client.reader.ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "$262144\r\n", line)
		_, err = client.reader.Discard(txn.MaxValueBytes + 2)
		require.NoError(t, err)
	}
}

// newBlockingDatabase returns a database whose commits signal started and then wait for release.
func newBlockingDatabase() (database *frontendtest.Database, started, release chan struct{}) {
	started, release = make(chan struct{}, 100), make(chan struct{})
	return &frontendtest.Database{OnCommit: func(context.Context, *txn.Transaction) (*txn.Outcome, error) {
		started <- struct{}{}
		<-release
		return &txn.Outcome{Status: txn.StatusCommitted}, nil
	}}, started, release
}

func TestAsyncRepliesDoNotWaitForEarlierCommands(t *testing.T) {
	database, _, release := newBlockingDatabase()
	client := connect(t, startServer(t, security.Policy{}, database).address)
	client.send("SEQKV.ASYNC slow SEQKV.COMMIT " + testID + " PUT a 1")
	require.Contains(t, client.call("SEQKV.ASYNC fast SEQKV.READ 1 a"), "*2 $fast *3 ")
	require.Contains(t, client.call("SEQKV.ASYNC other GET a"), "*2 $other -INVALID_ARGUMENT ")
	close(release)
	require.Contains(t, client.receive(), "*2 $slow *7 $COMMITTED ")
}

func TestDrainAnswersReceivedCommands(t *testing.T) {
	database, started, release := newBlockingDatabase()
	server := startServer(t, security.Policy{}, database)
	idle, client := connect(t, server.address), connect(t, server.address)
	require.Equal(t, "+PONG", idle.call("PING"))
	client.send("SEQKV.ASYNC 1 SEQKV.COMMIT "+testID+" PUT a 1", "SET a 1")
	<-started
	<-started
	go server.Drain(context.WithoutCancel(t.Context()))
	idle.requireClosed()
	close(release)
	require.Regexp(t, `^(\+OK.*COMMITTED|.*COMMITTED.*\+OK)`, fmt.Sprint(client.receive(), client.receive()))
	client.requireClosed()
}

// FuzzCommands checks that no sequence of commands crashes the node or leaves bytes charged.
func FuzzCommands(f *testing.F) {
	f.Add("WATCH a b\nMGET a\nUNWATCH\nWATCH c\nMULTI\nSET a 1 NX GET\nINCRBY a 2\nDEL a\nEXEC\n")
	f.Add("SCAN 0 MATCH [a-\\* COUNT 1\n")
	f.Add("HELLO 3 AUTH a b SETNAME c\nCLIENT GETNAME\nCONFIG GET save\nMSET a 1 b\nSEQKV.ASYNC 1 SEQKV.NEWID\n")
	f.Add("SEQKV.READ 1 a ADD a 1 MIN 0 DELETE-RANGE a b\n")
	f.Add("SEQKV.SCAN RANGE a b LIMIT 1 REVERSE PUT a 1 READ-VERSION 1\n")
	f.Add("SEQKV.COMMIT " + testID + " REQUIRE-VERSION a 1 ADD a 1 CLAMP\n")
	f.Add("SEQKV.ASYNC 1\nSEQKV.LOOKUPOUTCOME " + testID + "\n")
	database := &frontendtest.Database{}
	database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		addResults := make([]txn.AddResult, len(transaction.Mutations))
		return &txn.Outcome{Status: txn.StatusCommitted, AddResults: addResults}, nil
	}
	server := startServer(f, security.Policy{}, database)
	f.Fuzz(func(t *testing.T, input string) {
		client := connect(t, server.address)
		client.write(input)
		require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
		_, err := io.Copy(io.Discard, client.reader)
		require.NoError(t, err)
		require.Zero(t, server.gateway.Budget.GetUsedBytes())
	})
}

func TestExecFailsAfterWatchOfOversizedKey(t *testing.T) {
	database := &frontendtest.Database{}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	replies := client.callPipeline("WATCH "+strings.Repeat("k", txn.MaxValueBytes+1)+" a", "MULTI", "SET a 1", "EXEC")
	require.Contains(t, replies[0], "-ERR argument 1 has")
	require.Equal(t, "*-1", replies[3])
	require.Empty(t, database.GetTransactions())
}

func TestErrorOfOnePipelinedCommandDoesNotFailTheOthers(t *testing.T) {
	database := &frontendtest.Database{Value: []byte("v")}
	database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		if slices.ContainsFunc(transaction.Mutations, func(m txn.Mutation) bool { return m.Kind == txn.MutationPut }) {
			return nil, txn.ErrDiskFull
		}
		return &txn.Outcome{Status: txn.StatusCommitted}, nil
	}
	client := connect(t, startServer(t, security.Policy{}, damagedDatabase{database}).address)
	require.Regexp(t, `^\$v,:1,-DISK_FULL `, strings.Join(client.callPipeline("GET a", "DEL b", "SET c 1"), ","))
	require.Regexp(t, `^\$v,:1,-STORAGE_CORRUPT `, strings.Join(client.callPipeline("GET a", "DEL b", "GET lost"), ","))
}

// damagedDatabase fails every read of the key "lost".
type damagedDatabase struct{ *frontendtest.Database }

func (d damagedDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if slices.ContainsFunc(request.Keys, func(key []byte) bool { return string(key) == "lost" }) {
		return nil, engine.ErrCorrupt
	}
	return d.Database.Read(ctx, request)
}

func TestInputBeforeAuthIsPaced(t *testing.T) {
	policy, _ := frontendtest.NewPolicy(t, "read-write "+writerToken)
	client, startTime := connect(t, startServer(t, policy, &frontendtest.Database{}).address), time.Now()
	// The first of these 3 MiB is a burst.
	client.write(strings.Repeat(strings.Repeat(" ", 1023)+"\n", 3<<10))
	require.Equal(t, "+OK", client.call("AUTH "+writerToken))
	require.Greater(t, time.Since(startTime), time.Second)
}
