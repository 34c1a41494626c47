//go:build unix

package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
)

func TestKnownIssueRestartedNodeUsesFormerPrimary(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	p.promoteStandby()
	killStores(p.standby.Stores...)
	p.restartStores(p.primary.Stores...)
	db := p.openNode("restarted", p.primary, seqkv.Config{StandbyStoreAddresses: p.standby.StoreAddresses})
	outcome, err := db.RunTransaction(newTimeoutContext(t, harness.RecoveryTimeout),
		func(tx *seqkv.Txn) error { tx.Put([]byte("key"), nil); return nil })
	var symptom error
	if !errors.Is(err, seqkv.ErrStandby) {
		require.NoError(t, err)
		symptom = fmt.Errorf("the former primary committed version %d after the promotion, expected STANDBY", outcome.Version)
	}
	knownissue.ExpectFailure(t, "restarted-node-uses-former-primary", symptom)
}

func TestKnownIssuePromotionAbortsLostIDDatedAhead(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	heal, id := p.cutLink(), txn.NewID(time.Now().Add(4*time.Minute).UnixMicro())
	outcome, err := p.openNode("former", p.primary, seqkv.Config{}).Commit(t.Context(),
		&seqkv.Transaction{ID: id, Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte("key")}}})
	require.NoError(t, err)
	require.Equal(t, seqkv.StatusCommitted, outcome.Status)
	killStores(p.primary.Stores...)
	p.primary.Network.Reset(isBetweenRegions)
	heal()
	p.promoteStandby()
	db := p.openNode("promoted", p.standby, seqkv.Config{})
	requirePut(t, db, "other", "value")
	var symptom error
	if outcome, err = db.GetOutcome(t.Context(), id); !errors.Is(err, seqkv.ErrIDExpired) {
		require.NoError(t, err)
		require.Equal(t, seqkv.StatusAborted, outcome.Status)
		symptom = fmt.Errorf("an ID that the former primary committed has %s, expected ID_EXPIRED", outcome.Status)
	}
	knownissue.ExpectFailure(t, "promotion-id-dated-ahead", symptom)
}
