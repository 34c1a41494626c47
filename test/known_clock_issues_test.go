//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

func TestKnownIssueSecondReadReturnsExpiredKey(t *testing.T) {
	t.Parallel()
	const ttl = 3 * time.Second
	cluster, _ := layouts["three-node"](t)
	db := cluster.Clients[3].DB
	putRows(t, db, "session/", 1, nil, db.NewID().Time()+ttl.Microseconds())
	// Expiry is behind while there is no sequencer.
	killAll(cluster.Nodes)
	time.Sleep(ttl + time.Second)
	var symptom error
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		if _, err := tx.Get(t.Context(), []byte("player")); err != nil {
			return err
		}
		item, err := tx.Get(t.Context(), []byte("session/00000"))
		if item.Exists {
			symptom = errors.New("a transaction that began after the deadline has read the key")
		}
		return err
	}, seqkv.WithMaxAttempts(1))
	if !errors.Is(err, seqkv.ErrSnapshotExpired) {
		require.NoError(t, err)
	}
	knownissue.ExpectFailure(t, "suspect-16", symptom)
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
