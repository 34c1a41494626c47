package resp_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestNativeCommands(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	const anyID = `\$[0-9a-f-]{36}`
	check := func(command, pattern string) {
		t.Helper()
		require.Regexp(t, "^"+strings.ReplaceAll(pattern, "ID", anyID)+"$", client.call(command), command)
	}
	newID := func() string { return client.call("SEQKV.NEWID")[1:] }
	firstID := newID()
	check("SEQKV.LOOKUPOUTCOME "+firstID, `\*-1`)
	for range 2 {
		check("seqkv.commit "+firstID+" idempotency-key once PUT p/a 1 PUT p/b x ADD p/c 9 MAX 5 CLAMP",
			`\*7 \$COMMITTED ID :1 :\d+ \*1 \*2 :2 :5 \*-1 \*0`)
	}
	require.Contains(t, client.call("SEQKV.COMMIT "+firstID+" PUT other 1"), "-ID_REUSED ")
	check("SEQKV.READ 2 p/a absent", `\*3 :1 ID \*4 \$1 :1 \$-1 :0`)
	check("SEQKV.READ 2 p/a p/b ADD p/a 2 DELETE p/b", `\*3 :1 ID \*4 \$3 :0 \$-1 :0`)
	check("SEQKV.READ 1 p/b ADD p/b 2", `\*7 \$CONDITION_FAILED .* \*5 \$NOT_INTEGER :0 \$p/b :1 :0`)
	check("SEQKV.READ 1 p/a IDEMPOTENCY-KEY once", `\*7 \$DUPLICATE \$ :1 .*`)
	check("SEQKV.SCAN PREFIX p/ IDEMPOTENCY-KEY once", `\*7 \$DUPLICATE \$ :1 .*`)
	check("SEQKV.SCAN PREFIX p/ LIMIT 1 REVERSE", `\*6 :1 ID \*3 \$p/c \$5 :1 \$p/c \$p/c \$p0`)
	check("SEQKV.SCAN RANGE p q DELETE-RANGE p/a p/c PUT p/d 1", `\*6 :1 ID \*6 \$p/c \$5 :1 \$p/d \$1 :0 \$-1 \$p \$q`)
	check("SEQKV.COMMIT "+newID()+" READ-VERSION 1 READ-RANGE p q DELETE p/a", `\*7 \$COMMITTED ID :2 .*`)
	check("SEQKV.COMMIT "+newID()+" READ-VERSION 1 READ-KEY p/a PUT p/a 2",
		`\*7 \$CONFLICT ID :0 :0 \*0 \*6 \$KEY_WRITTEN \$p/a \$ \$ :2 ID \*0`)
	check("SEQKV.COMMIT "+newID()+" REQUIRE-ABSENT p/a REQUIRE-EXISTS p/b REQUIRE-VALUE p/b x REQUIRE-VERSION p/c 7",
		`\*7 \$CONDITION_FAILED ID .* \*1 \*5 \$VERSION_MISMATCH :3 \$p/c :1 :0`)
	check("SEQKV.GETOUTCOME "+newID(), `\*7 \$ABORTED .*`)
	for _, command := range []string{
		"SEQKV.READ 2 a", "SEQKV.READ -1", "SEQKV.READ 1 a LIMIT 1", "SEQKV.SCAN LIMIT x", "SEQKV.COMMIT x",
		"SEQKV.COMMIT " + firstID + " PUT a", "SEQKV.COMMIT " + firstID + " PUT a b MIN 0", "SEQKV.GETOUTCOME",
		"SEQKV.READ 0 IDEMPOTENCY-KEY p/b", "SEQKV.READ 0 IDEMPOTENCY-KEY ",
	} {
		require.Contains(t, client.call(command), "-INVALID_ARGUMENT ", command)
	}
}

func TestLongSnapshotCommands(t *testing.T) {
	address := seqkvtest.StartCluster(t).RESPEndpoint
	creator, client := connect(t, address), connect(t, address)
	client.call("MSET p/a 1 p/b 2 p/c 3 q 4")
	created := creator.call("SEQKV.CREATESNAPSHOT")
	require.Regexp(t, `^\*2 :1 \$1-[0-9a-f]{16}$`, created)
	require.NoError(t, creator.conn.Close())
	id := strings.Fields(created)[2][1:]
	client.call("MSET p/a 5 p/b 5 p/d 5")

	require.Regexp(t, `^\*3 :1 \S+ \*4 \$1 :1 \$-1 :0$`, client.call("SEQKV.READ 2 p/a p/d SNAPSHOT "+id))
	scan := "SEQKV.SCAN PREFIX p/ SNAPSHOT " + id
	require.Regexp(t, ` \*6 \$p/b \$2 :1 \$p/c \$3 :1 \$-1 `, client.call(scan+" CONTINUE p/a\x00"))
	require.Regexp(t, ` \*3 \$p/a \$1 :1 \$-1 `, client.call(scan+" REVERSE CONTINUE p/b"))
	for _, command := range []string{
		scan + " CONTINUE q", scan + " READ-VERSION 1", scan + " SNAPSHOT " + id, "SEQKV.READ 0 SNAPSHOT 1",
		"SEQKV.READ 0 SNAPSHOT", "SEQKV.RELEASESNAPSHOT 1",
		"SEQKV.COMMIT " + client.call("SEQKV.NEWID")[1:] + " SNAPSHOT " + id + " PUT a 1",
	} {
		require.Contains(t, client.call(command), "-INVALID_ARGUMENT ", command)
	}
	for range 2 {
		require.Equal(t, "+OK", client.call("SEQKV.RELEASESNAPSHOT "+id))
	}
	require.Contains(t, client.call(scan), "-SNAPSHOT_EXPIRED ")
}

// TestConcurrentCommandsAreSerializable contends for one lock, one counter and two accounts.
func TestConcurrentCommandsAreSerializable(t *testing.T) {
	const clientCount, roundCount = 6, 25
	address := seqkvtest.StartCluster(t).RESPEndpoint
	var lockCount atomic.Int64
	var group sync.WaitGroup
	for range clientCount {
		client := connect(t, address)
		group.Go(func() {
			for round := range roundCount {
				lock := fmt.Sprint("SET lock/", round, " 1 NX")
				replies := client.callPipeline(lock, "INCR n", "GET n",
					"MULTI", "GET b", "DECR a", "INCR b", "GET a", "EXEC")
				if replies[0] == "+OK" {
					lockCount.Add(1)
				}
				assert.GreaterOrEqual(t, parseNumber(replies[2]), parseNumber(replies[1]))
				results := strings.Split(replies[8], " ")
				assert.Zero(t, parseNumber(results[3])+parseNumber(results[4]), results)
				for {
					value := parseNumber(client.callPipeline("WATCH w", "GET w")[1])
					if client.callPipeline("MULTI", fmt.Sprint("SET w ", max(value, 0)+1), "EXEC")[2] != "*-1" {
						break
					}
				}
			}
		})
	}
	group.Wait()
	require.EqualValues(t, roundCount, lockCount.Load())
	require.Equal(t, "*4 $150 $-150 $150 $150", connect(t, address).call("MGET n a b w"))
}

func parseNumber(reply string) int {
	number, _ := strconv.Atoi(reply[1:])
	return number
}

func TestPipelineSharesCommits(t *testing.T) {
	database := &frontendtest.Database{}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	replies := client.callPipeline(slices.Repeat([]string{"SET a 1", "GET a"}, 100)...)
	require.Equal(t, slices.Repeat([]string{"+OK", "$1"}, 100), replies)
	require.Less(t, len(database.GetTransactions()), 10)
}

func TestPipelinedMultiBlocksShareCommits(t *testing.T) {
	database := &frontendtest.Database{}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	replies := client.callPipeline(slices.Repeat([]string{"MULTI", "SET a 1", "GET a", "EXEC", "PING"}, 1000)...)
	require.Equal(t, slices.Repeat([]string{"+OK", "+QUEUED", "+QUEUED", "*2 +OK $1", "+PONG"}, 1000), replies)
	require.Less(t, len(database.GetTransactions()), 50)
}

func TestFailedMultiBlockOfAPipelineHasNoEffect(t *testing.T) {
	hotKey := []byte("hot")
	for reason, refusal := range map[string]*txn.Error{
		"-DISK_FULL ": txn.ErrDiskFull, "-OVERLOADED ": (&txn.Refusal{Key: hotKey}).NewError(),
	} {
		commits := make(chan []string, 16)
		database := &frontendtest.Database{}
		database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
			var keys []string
			for _, mutation := range transaction.Mutations {
				keys = append(keys, string(mutation.Key))
			}
			if slices.Contains(keys, "hot") {
				return nil, refusal
			}
			commits <- keys
			return &txn.Outcome{Status: txn.StatusCommitted}, nil
		}
		replies := connect(t, startServer(t, security.Policy{}, database).address).callPipeline(
			"SET a 1", "MULTI", "SET b 1", "SET hot 1", "EXEC", "MULTI", "SET c 1", "SET d 1", "EXEC")
		require.Contains(t, replies[4], reason)
		require.Equal(t, []string{"+OK", "+OK", "+QUEUED", "+QUEUED", "+OK", "+QUEUED", "+QUEUED", "*2 +OK +OK"},
			slices.Delete(replies, 4, 5))
		require.Len(t, database.GetTransactions()[0].Mutations, 5)
		var committedKeys []string
		for len(commits) > 0 {
			committedKeys = append(committedKeys, <-commits...)
		}
		require.Equal(t, []string{"a", "c", "d"}, committedKeys)
	}
}

func TestConflictsCostAPipelineFewCommits(t *testing.T) {
	database := &frontendtest.Database{}
	database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		if len(transaction.ReadKeys) > 0 {
			return &txn.Outcome{Status: txn.StatusConflict, Conflict: &txn.Conflict{}}, nil
		}
		return &txn.Outcome{Status: txn.StatusCommitted}, nil
	}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	replies := client.callPipeline(slices.Repeat([]string{"GET hot", "SET a 1"}, 64)...)
	require.Equal(t, slices.Repeat([]string{"$-1", "+OK"}, 64), replies)
	require.Less(t, len(database.GetTransactions()), 64+16)
}

// TestPipelineExceedsLimitsOfOneTransaction writes and reads 35 MiB.
func TestPipelineExceedsLimitsOfOneTransaction(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	value := strings.Repeat("v", txn.MaxValueBytes)
	var writes, reads []string
	for index := range txn.MaxReadBytes/txn.MaxValueBytes + 12 {
		writes, reads = append(writes, fmt.Sprint("SET ", index, " ", value)), append(reads, fmt.Sprint("GET ", index))
	}
	require.Equal(t, []string{"+OK"}, slices.Compact(client.callPipeline(writes...)))
	for _, reply := range client.callPipeline(reads...) {
		require.True(t, reply == "$"+value, "%.100s", reply)
	}
}

// faultyDatabase loses the answers to commits and outcome queries, or reports reads as too old.
type faultyDatabase struct {
	frontend.Database
	losesCommits, losesQueries, forgetsReads atomic.Bool
}

func (d *faultyDatabase) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if d.forgetsReads.Load() && len(transaction.ReadKeys) > 0 {
		return &txn.Outcome{Status: txn.StatusConflict, Conflict: &txn.Conflict{Reason: txn.ConflictTooOld}}, nil
	}
	outcome, err := d.Database.Commit(ctx, transaction)
	if d.losesCommits.Load() {
		return nil, txn.ErrDeadlineExceeded
	}
	return outcome, err
}

func (d *faultyDatabase) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	if d.losesQueries.Load() {
		return nil, txn.ErrOverloaded
	}
	return d.Database.GetOutcome(context.WithoutCancel(ctx), id)
}

func TestUnknownOutcome(t *testing.T) {
	database := &faultyDatabase{Database: seqkvtest.StartCluster(t).DB}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	database.losesCommits.Store(true)
	require.Equal(t, ":1", client.call("INCR n"), "the node resolves the outcome")
	require.Equal(t, "*1 :2", client.callPipeline("WATCH n", "MULTI", "INCR n", "EXEC")[3])

	database.losesQueries.Store(true)
	require.Contains(t, client.call("SEQKV.COMMIT "+client.call("SEQKV.NEWID")[1:]+" ADD n 1"), "-OUTCOME_UNKNOWN ")
	replies := client.callPipeline("WATCH n", "MULTI", "INCR n", "EXEC", "INCR n", "PING")
	require.Regexp(t, `^-OUTCOME_UNKNOWN transaction [0-9a-f-]{36}: `, replies[3])
	require.Contains(t, replies[4], "-UNAVAILABLE command was not run")
	require.Equal(t, "+PONG", replies[5])

	database.losesQueries.Store(false)
	require.Equal(t, "$4", client.call("GET n"))
	require.Contains(t, client.call("SEQKV.GETOUTCOME "+strings.Fields(replies[3])[2][:36]), "$COMMITTED")
}

func TestScopedTokenGetsResolvedIncrement(t *testing.T) {
	token, line := security.GenerateToken(security.RoleReadWrite, "n")
	policy, _ := frontendtest.NewPolicy(t, line)
	database := &faultyDatabase{Database: seqkvtest.StartCluster(t).DB}
	client := connect(t, startServer(t, policy, database).address)
	require.Equal(t, "+OK", client.call("AUTH "+token))
	database.losesCommits.Store(true)
	require.Equal(t, ":1", client.call("INCR n"))
}

func TestWatch(t *testing.T) {
	database := &faultyDatabase{Database: seqkvtest.StartCluster(t).DB}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	execute := func(commands ...string) string {
		return client.callPipeline(append(commands, "MULTI", "SET result 1", "EXEC")...)[len(commands)+2]
	}
	client.call("MSET a 1 b 1")
	require.Equal(t, "*1 +OK", execute("WATCH a", "SET b 2", "WATCH b"), "b changed before it was watched")
	require.Equal(t, "*-1", execute("WATCH a", "SET a 2", "WATCH a absent"))
	require.Equal(t, "*-1", execute("WATCH c", "SET c 1", "WATCH a", "DEL c"), "c was created and deleted")
	require.Equal(t, "*-1", execute("WATCH "+strings.Repeat("k", txn.MaxKeyBytes+1)), "the WATCH failed")

	database.forgetsReads.Store(true)
	require.Equal(t, "*1 +OK", execute("WATCH a"), "an existing key can be watched for any time")
	require.Equal(t, "*-1", execute("WATCH a", "SET a 3"))
	require.Equal(t, "*-1", execute("WATCH absent"))
}
