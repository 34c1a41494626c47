//go:build unix

package conformance

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/history"
)

// lateReplyCount attempts of one read, over two endpoints, bring the next attempt back to the first endpoint.
const lateReplyCount = 2

// lateDatabase answers each read of a key with the number of that read. It answers the first
// lateReplyCount reads only when the next one has arrived, and before that one.
type lateDatabase struct {
	frontendtest.Database
	readCount atomic.Int64
	// held ends with release, or with the test.
	held      context.Context
	release   context.CancelFunc
	lateReads sync.WaitGroup
}

func (d *lateDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	response, err := d.Database.Read(ctx, request)
	if err != nil || len(request.Keys) == 0 {
		return response, err
	}
	number := d.readCount.Add(1)
	if number <= lateReplyCount {
		defer d.lateReads.Done()
		<-d.held.Done()
	} else if number == lateReplyCount+1 {
		d.release()
		d.lateReads.Wait()
	}
	response.Entries[0] = txn.Item{Key: request.Keys[0], Value: strconv.AppendInt(nil, number, 10), Exists: true}
	return response, nil
}

func TestLateReplyDoesNotAnswerAnotherRequest(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := &lateDatabase{}
		database.held, database.release = context.WithCancel(t.Context())
		database.lateReads.Add(lateReplyCount)
		address := serve(t, tested, security.Policy{}, database)
		run := tested.start(t, clientConfig{endpoints: []string{address, address}})
		for range 3 {
			earlierCount := max(database.readCount.Load(), lateReplyCount)
			finished := run(newPlan(newGet("n")))
			requireStatus(t, history.Committed, finished)
			number, err := strconv.ParseInt(finished.Attempts[0].Reads[0].Items[0].Value, 10, 64)
			require.NoError(t, err)
			require.Greater(t, number, earlierCount)
		}
	})
}

// runProgram runs the library's driver or interpreter with arguments against the node at address. It must succeed.
func (l library) runProgram(t *testing.T, address string, arguments ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, l.command[0], arguments...)
	command.Env = append(append(os.Environ(), l.environment...), "SEQKV_RESP_ENDPOINT="+address)
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// TestMisuse runs the tests that only one language can express: a fork, an interrupted call, an abandoned snapshot,
// and a transaction function that returns before it has finished. Those of Go are in package seqkv.
func TestMisuse(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if !tested.usesRESP() {
			t.Skip("package seqkv has these tests")
		}
		arguments := []string{"misuse"}
		if tested.name == "python" {
			arguments = []string{"-B", "../python/tests/test_misuse.py"}
		}
		database := &snapshotCounter{DB: seqkvtest.StartCluster(t).DB}
		tested.runProgram(t, serve(t, tested, security.Policy{}, database), arguments...)
		database.requireAllReleased(t)
	})
}
