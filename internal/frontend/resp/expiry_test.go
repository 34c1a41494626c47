package resp_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// pickExpiryCommand uses TTLs that are multiples of 10,000 s, so that no key expires during a test.
func (g commandGenerator) pickExpiryCommand() string {
	key := g.pickKey()
	seconds := g.pick("10000", "20000", "30000", "30000", "0", "-1", "x", "9223372036854775807", "-9223372036854775808")
	milliseconds := g.pick("10000000", "40000000", "0", "-5", "1.5")
	switch choice := g.IntN(100); {
	case choice < 25:
		return "SET " + key + " 1 " + g.pick("EX "+seconds, "px "+milliseconds, "KEEPTTL", "EX", "EX 1 PX 1") +
			g.pick("", "", "", " NX", " XX", " GET", " KEEPTTL", " IFEQ 1", " ifeq 2 GET")
	case choice < 30:
		return g.pick("SETEX "+key+" "+seconds, "PSETEX "+key+" "+milliseconds) + " 2"
	case choice < 40:
		return g.pick("EXPIRE "+key+" "+seconds, "PEXPIRE "+key+" "+milliseconds) +
			g.pick("", "", " NX", " xx", " NX XX", " GT LT", " OTHER")
	case choice < 45:
		// These TTLs differ from all others, because the reply for an equal one depends on the elapsed time.
		return "EXPIRE " + key + " " + g.pick("15000 GT", "5000 LT", "25000 XX GT", "0 LT", "0 GT") + ";" +
			"TTL " + key + ";EXPIRE " + key + " 10000 XX"
	case choice < 50:
		return "PERSIST " + key
	case choice < 60:
		return g.pick("INCR ", "DECR ") + key + ";EXPIRE " + key + " " + seconds + g.pick("", "", "", " NX", " XX")
	case choice < 62:
		return "SET " + key + " text"
	case choice < 80:
		return "TTL " + key
	default:
		return g.pick("INCR "+key, "DEL "+key, "SET "+key+" 3", "MSET "+key+" 4", "GET "+key,
			"DELIFEQ "+key+" 1")
	}
}

var longTTLReply = regexp.MustCompile(`:\d{4,}`)

// roundTTLs rounds each TTL in reply up to a multiple of 5,000 s.
func roundTTLs(reply string) string {
	return longTTLReply.ReplaceAllStringFunc(reply, func(number string) string {
		seconds, _ := strconv.Atoi(number[1:])
		return fmt.Sprint(":", (seconds+4999)/5000*5000)
	})
}

func TestExpiryRepliesEqualValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	g := commandGenerator{Rand: rand.New(rand.NewPCG(1, 0))}
	for range 400 {
		var commands []string
		for range 1 + g.IntN(6) {
			commands = append(commands, strings.Split(g.pickExpiryCommand(), ";")...)
		}
		if g.IntN(3) == 0 {
			commands = append(append([]string{"MULTI"}, commands...), "EXEC")
		}
		expected, actual := pair.valkey.callPipeline(commands...), pair.seqkv.callPipeline(commands...)
		for index := range commands {
			require.Equal(t, roundTTLs(expected[index]), roundTTLs(actual[index]), "command %d of %q", index, commands)
		}
	}
}

func TestLockExpires(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	require.Equal(t, []string{"+OK", "$-1", ":3600000"},
		client.callPipeline("SET lock a NX PX 3600000", "SET lock b NX", "PTTL lock"))
	require.Regexp(t, `^:3\d{6}$`, client.call("PTTL lock"))
	require.Equal(t, ":1", client.call("PEXPIRE lock 20"))
	require.Eventually(t, func() bool { return client.call("SET lock b NX") == "+OK" }, testTimeout, time.Millisecond)
	require.Equal(t, ":-1", client.call("TTL lock"))
}

func TestOnlyTheOwnerRenewsAndReleasesALock(t *testing.T) {
	const clientCount, roundCount = 6, 10
	address := seqkvtest.StartCluster(t).RESPEndpoint
	var group sync.WaitGroup
	for token := range clientCount {
		client := connect(t, address)
		acquire, release := fmt.Sprint("SET lock ", token, " NX PX 3600000"), fmt.Sprint("DELIFEQ lock ", token)
		renew := fmt.Sprintf("SET lock %d IFEQ %d PX 3600000", token, token)
		group.Go(func() {
			for range roundCount {
				for client.call(acquire) != "+OK" {
					assert.Equal(t, []string{"$-1", ":0"}, client.callPipeline(renew, release))
				}
				number := max(parseNumber(client.call("GET n")), 0)
				assert.Equal(t, "+OK", client.call(renew))
				client.call(fmt.Sprint("SET n ", number+1))
				assert.Equal(t, ":1", client.call(release))
			}
		})
	}
	group.Wait()
	client := connect(t, address)
	require.Equal(t, fmt.Sprint("$", clientCount*roundCount), client.call("GET n"))
}

// readCounter counts reads. With refusesExpiringAdds, it is a node below cluster version 5.
type readCounter struct {
	frontend.Database
	readCount atomic.Int64
}

func (d *readCounter) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	d.readCount.Add(1)
	return d.Database.Read(ctx, request)
}

func TestIncrementWithExpireReadsNothing(t *testing.T) {
	const clientCount, roundCount = 4, 10
	db := seqkvtest.StartCluster(t).DB
	database := &readCounter{Database: db}
	address := startServer(t, security.Policy{}, database).address
	var group sync.WaitGroup
	for range clientCount {
		client := connect(t, address)
		group.Go(func() {
			for range roundCount {
				assert.Regexp(t, `^\*2 :\d+ :1$`, client.callPipeline("MULTI", "INCR n", "EXPIRE n 10000", "EXEC")[3])
			}
		})
	}
	group.Wait()
	require.Zero(t, database.readCount.Load())
	client := connect(t, address)
	require.Equal(t, fmt.Sprint("$", clientCount*roundCount), client.call("GET n"))
	require.Equal(t, ":10000", roundTTLs(client.call("TTL n")))
	client.callPipeline("MULTI", "INCR n", "PEXPIRE n 20", "EXEC")
	require.Eventually(t, func() bool { return client.call("EXISTS n") == ":0" }, testTimeout, time.Millisecond)
}

func TestNativeCommandsCarryDeadlines(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	commit := func(statements string) string {
		return client.call("SEQKV.COMMIT " + client.call("SEQKV.NEWID")[1:] + " " + statements)
	}
	outcome := strings.Split(commit("IDEMPOTENCY-KEY c IDEMPOTENCY-TTL 7200000 PUT a 1 TTL 3600000 "+
		"PUT b 2 EXPIRE-TIME 9000000000000000 PUT d 3"), " ")
	commitTime, err := strconv.ParseInt(outcome[4][1:], 10, 64)
	require.NoError(t, err)
	deadlines := fmt.Sprintf(" \\*4 :%d :9000000000000000 :%d :0$", commitTime+3600e6, commitTime+7200e6)
	require.Regexp(t, deadlines, client.call("SEQKV.READ 4 a b c d"))
	require.Regexp(t, deadlines, client.call("SEQKV.SCAN"))
	require.Regexp(t, `^\*3 `, client.call("SEQKV.READ 1 d"))
	invalidStatements := []string{
		"PUT a 1 TTL 0", "ADD a 1 TTL 5", "IDEMPOTENCY-TTL 5", "PUT a 1 TTL 5 EXPIRE-TIME 5",
		"PUT a 1 TTL 9999999999999",
	}
	for _, statements := range invalidStatements {
		require.Contains(t, commit(statements), "-INVALID_ARGUMENT", statements)
	}
}
