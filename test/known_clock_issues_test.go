//go:build unix

package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// startClusterWithExpiredKey returns a cluster without a sequencer, in which session/00000 expired 1 s ago.
func startClusterWithExpiredKey(t *testing.T) *harness.Cluster {
	const ttl = 3 * time.Second
	cluster, _ := layouts["three-node"](t)
	db := cluster.Clients[3].DB
	putRows(t, db, "session/", 1, nil, db.NewID().Time()+ttl.Microseconds())
	killAll(cluster.Nodes)
	time.Sleep(ttl + time.Second)
	return cluster
}

// expiredKeyProgram prints a line after the first read of each attempt, and then the result of the last second read.
const expiredKeyProgram = `
import seqkv, sys
values = []
def read_session(transaction: seqkv.Transaction) -> None:
    transaction.get("player")
    print("started", flush=True)
    values.append(transaction.get("session/00000").value)
while True:
    try:
        seqkv.Client(sys.argv[1]).run_transaction(read_session)
        break
    except seqkv.Error as error:
        print(error, file=sys.stderr)
print(values[-1])
`

// The conformance suite has this case for each library, without a real expiry.
func TestPythonTransactionReadsNoKeyThatExpiredBeforeItsStart(t *testing.T) {
	t.Parallel()
	skipWithoutPython(t)
	cluster := startClusterWithExpiredKey(t)
	// This node cannot become the sequencer.
	node := cluster.Nodes[1]
	node.Command = append(node.Command, "--priority", "0")
	require.NoError(t, node.Start())
	command := exec.CommandContext(newTimeoutContext(t, 2*harness.RecoveryTimeout),
		"python3", "-B", "-c", expiredKeyProgram, node.RESPAddress)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=../clients/python/src"), t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	require.NoError(t, cluster.Nodes[0].Start())
	var lastLine string
	for lines.Scan() {
		lastLine = lines.Text()
	}
	require.NoError(t, command.Wait())
	require.Equal(t, "None", lastLine)
}

func TestTransactionReadsNoKeyThatExpiredBeforeItsStart(t *testing.T) {
	t.Parallel()
	key := []byte("session/00000")
	for name, checkExists := range map[string]func(*seqkv.Txn) (bool, error){
		"get": func(tx *seqkv.Txn) (bool, error) {
			item, err := tx.Get(t.Context(), key)
			return item.Exists, err
		},
		"scan": func(tx *seqkv.Txn) (bool, error) {
			page, err := tx.Scan(t.Context(), seqkv.ScanRequest{Prefix: key})
			return err == nil && len(page.Entries) > 0, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithExpiredKey(t)
			startSequencer := sync.OnceValue(cluster.Nodes[0].Start)
			var exists bool
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				_, err := cluster.Clients[3].DB.RunTransaction(ctx, func(tx *seqkv.Txn) (err error) {
					if _, err := tx.Get(ctx, []byte("player")); err != nil {
						return err
					}
					require.NoError(t, startSequencer())
					exists, err = checkExists(tx)
					return err
				})
				return err
			}))
			require.False(t, exists)
		})
	}
}

// Without a sequencer, the read that checks the expired key fails.
func TestTransactionFailsIfExpiredKeyCannotBeChecked(t *testing.T) {
	t.Parallel()
	db := startClusterWithExpiredKey(t).Clients[3].DB
	var exists bool
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		if _, err := tx.Get(t.Context(), []byte("player")); err != nil {
			return err
		}
		item, err := tx.Get(t.Context(), []byte("session/00000"))
		exists = item.Exists
		return err
	}, seqkv.WithMaxAttempts(1))
	require.True(t, exists, "the attempt has not read the expired key: %v", err)
	require.Error(t, err)
}

func TestKnownIssueFailoversDelayLoweredRetention(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[3].DB
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	for _, store := range cluster.Stores {
		store.Command = append(store.Command, "--outcome-retention", retention.String())
		require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}
	id, start := db.NewID(), time.Now()
	for time.Since(start) < retention*3/2 {
		getStatus(t, cluster).sequencer.Kill()
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
		time.Sleep(retention / 4)
	}
	var symptom error
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := db.LookupOutcome(ctx, id)
		if err == nil {
			symptom = fmt.Errorf("an ID of age %s has not expired, retention is %s", time.Since(start), retention)
		} else if errors.Is(err, seqkv.ErrIDExpired) {
			return nil
		}
		return err
	}))
	knownissue.ExpectFailure(t, "suspect-30", symptom)
}

func TestKnownIssueReturningGatewayStepsClusterTime(t *testing.T) {
	t.Parallel()
	const lossSeconds = 1.0
	url := pgtest.StartCluster(t).GetURL()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{PostgresURL: url}})
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	running, paused := cluster.Stores[0], cluster.Stores[2]
	getOffset := func(store *devcluster.Process) float64 {
		return getMetric(t, store, "seqkv_store_clock_offset_seconds")
	}
	require.NoError(t, harness.SendSignal(paused, syscall.SIGSTOP))
	for _, store := range cluster.Stores {
		require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.ClockOffset = -time.Hour }))
	}
	var offset float64
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		// The other gateways delete this row after 10 minutes.
		if _, err := connection.Exec(ctx, `DELETE FROM seqkv.members WHERE name IN
			(SELECT name FROM seqkv.members WHERE name = $1 FOR UPDATE SKIP LOCKED)`, paused.Name); err != nil {
			return err
		}
		if offset = getOffset(running); offset < time.Minute.Seconds() || offset > time.Hour.Seconds()-lossSeconds {
			return fmt.Errorf("offset is %f s, expected %f s below one hour", offset, lossSeconds)
		}
		return nil
	}))
	start := time.Now()
	require.NoError(t, harness.SendSignal(paused, syscall.SIGCONT))
	var nextOffset float64
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		pausedOffset := getOffset(paused)
		if nextOffset = getOffset(running); math.Abs(nextOffset-pausedOffset) > lossSeconds/4 {
			return fmt.Errorf("offsets are %f s and %f s", nextOffset, pausedOffset)
		}
		return nil
	}))
	var symptom error
	// The correction continues at 10% of the elapsed time.
	if step := nextOffset - offset + time.Since(start).Seconds()/10; step > lossSeconds/2 {
		symptom = fmt.Errorf("cluster time has stepped forward by %.1f s", step)
	}
	knownissue.ExpectFailure(t, "suspect-30", symptom)
}
