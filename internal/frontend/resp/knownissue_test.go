package resp_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// The database stands for a key that another client increments between each read and the next commit.
func TestKnownIssuePipelineOfIncrementAndGetConflicts(t *testing.T) {
	var conflictCount atomic.Int64
	database := &frontendtest.Database{Value: []byte("1")}
	database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		if len(transaction.ReadKeys) > 0 {
			conflictCount.Add(1)
			return &txn.Outcome{Status: txn.StatusConflict, Conflict: &txn.Conflict{}}, nil
		}
		return &txn.Outcome{Status: txn.StatusCommitted, AddResults: []txn.AddResult{{Number: 1}}}, nil
	}
	client := connect(t, startServer(t, security.Policy{}, database).address)
	expected := []string{":1", "$1"}
	require.Equal(t, expected, []string{client.call("INCR visits"), client.call("GET visits")})
	require.Zero(t, conflictCount.Load(), "conflicts of the separate commands")

	require.Equal(t, expected, client.callPipeline("INCR visits", "GET visits"))
	var symptom error
	if count := conflictCount.Load(); count > 0 {
		symptom = fmt.Errorf("the pipeline had %d conflicts, expected 0 as for its separate commands", count)
	}
	knownissue.ExpectFailure(t, "PipelineOfIncrementAndGetConflicts", symptom)
}

func TestKnownIssueOneTokenTakesAllLongSnapshots(t *testing.T) {
	const snapshotLimit = 16
	policy, _ := frontendtest.NewPolicy(t, "read-write "+writerToken, "read-only "+readerToken)
	address := startServer(t, policy, seqkvtest.StartCluster(t).DB).address
	reader, writer := connect(t, address), connect(t, address)
	require.Equal(t, "+OK", reader.call("AUTH "+readerToken))
	require.Equal(t, "+OK", writer.call("AUTH "+writerToken))
	openCount := 0
	for range snapshotLimit {
		// A refusal of the read-only token is no error, since a quota would cause it.
		if strings.HasPrefix(reader.call("SEQKV.CREATESNAPSHOT"), "*2 ") {
			openCount++
		}
	}
	var symptom error
	if reply := writer.call("SEQKV.CREATESNAPSHOT"); !strings.HasPrefix(reply, "*2 ") {
		require.Contains(t, reply, "-OVERLOADED ")
		symptom = fmt.Errorf("a read-only token has %d long snapshots, and the first of another token got %q", openCount, reply)
	}
	knownissue.ExpectFailure(t, "OneTokenTakesAllLongSnapshots", symptom)
}
