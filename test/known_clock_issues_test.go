//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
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

// The libraries for Python, C# and C++ send these two reads for a transaction.
func TestKnownIssueSecondReadReturnsExpiredKey(t *testing.T) {
	t.Parallel()
	db := startClusterWithExpiredKey(t).Clients[3].DB
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte("player")}})
	require.NoError(t, err)
	response, err = db.Read(t.Context(), seqkv.ReadRequest{
		Keys: [][]byte{[]byte("session/00000")}, ReadVersion: response.ReadVersion, HasReadVersion: true,
	})
	var symptom error
	if !errors.Is(err, seqkv.ErrSnapshotExpired) {
		require.NoError(t, err)
		if response.Entries[0].Exists {
			symptom = errors.New("a transaction that began after the deadline has read the key")
		}
	}
	knownissue.ExpectFailure(t, "suspect-16", symptom)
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
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				_, err := cluster.Clients[3].DB.RunTransaction(ctx, func(tx *seqkv.Txn) error {
					if _, err := tx.Get(ctx, []byte("player")); err != nil {
						return err
					}
					require.NoError(t, startSequencer())
					exists, err := checkExists(tx)
					require.False(t, exists)
					return err
				})
				return err
			}))
		})
	}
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
