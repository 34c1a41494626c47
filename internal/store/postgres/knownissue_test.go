//go:build unix

package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// loseCommitsWithoutWitness commits without one standby, stops all gateways, and promotes that standby. It returns
// the ID of a lost commit, which is dated ahead.
func (f *faultFixture) loseCommitsWithoutWitness() txn.ID {
	t := f.t
	primary, promoted, current := f.servers.GetPrimary(), f.servers.GetStandbys()[0], f.servers.GetStandbys()[1]
	waitForCondition(t, promoted, f.formatLogQuery("max(sequence) = 1"))
	promoted.Kill()
	require.NoError(t, f.Commit(f.Backends[0], f.batch))
	lost := f.NewWinner(storetest.Put("key", "lost"))
	lost.Transaction.ID = txn.NewID(f.Backends[0].Now() + (4 * time.Minute).Microseconds())
	f.Apply(lost)
	for _, backend := range f.Backends {
		require.NoError(t, backend.Close())
	}
	primary.Kill()
	current.Kill()
	require.NoError(t, promoted.Start(t.Context()))
	require.NoError(t, f.servers.PromoteUnchecked(t.Context(), promoted))
	require.NoError(t, current.Rebuild(t.Context()))
	return lost.Transaction.ID
}

func TestKnownIssueLossIsUnnoticedWithoutRunningGateway(t *testing.T) {
	f := newFaultFixture(t)
	f.loseCommitsWithoutWitness()
	var symptom error
	if gateway, err := Open(t.Context(), f.config); !errors.Is(err, errLostCommits) {
		require.NoError(t, err)
		require.NoError(t, gateway.Close())
		version := gateway.head.Load().state.Version
		require.Less(t, version, f.State.Version)
		symptom = fmt.Errorf("gateway starts at version %d, but version %d was acknowledged", version, f.State.Version)
	}
	knownissue.ExpectFailure(t, "suspect-3", symptom)
}

func TestKnownIssueLostIDDatedAheadIsUndecided(t *testing.T) {
	f := newFaultFixture(t)
	id := f.loseCommitsWithoutWitness()
	f.config.AcceptLostCommits = f.Backends[0].(*Gateway).GetClusterID()
	outcome := f.Read(openGateway(t, f.config, "accepting"), &pb.ReadRequest{OutcomeIds: [][]byte{id[:]}}).Outcomes[0]
	var symptom error
	if len(outcome) == 0 {
		symptom = fmt.Errorf("lost transaction %s is undecided, expected expired", id)
	} else {
		require.Equal(t, []byte(txn.NewExpiredRecord(id)), outcome)
	}
	knownissue.ExpectFailure(t, "suspect-3", symptom)
}

// A locked row stands for the time that the delete of tens of millions of rows takes.
func TestKnownIssueLongRangeDeleteRefusesOtherCommits(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.MemoryBytes, config.timing = 2<<20, fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	d.Apply(d.NewWinner(storetest.Put("deleted", "value")))
	waitForFlush(t, d)
	defer holdTransaction(t, servers.GetPrimary(), fmt.Sprintf("SELECT FROM %s.rows FOR UPDATE", config.Schema))()
	d.Apply(d.NewWinner(storetest.DeleteRange("d", "e")))
	var symptom error
	for index := 0; index < 32 && symptom == nil; index++ {
		winner := d.NewWinner(storetest.Put(fmt.Sprint(index), strings.Repeat("v", 64<<10)))
		symptom = storetest.WaitForCallback(func(done func(error)) {
			d.Backends[0].Enqueue(txn.EncodeEntry(&winner.Transaction, 1), done)
		})
		if symptom == nil {
			require.NoError(t, d.Commit(d.Backends[0], d.Decide(winner)))
		} else {
			require.ErrorIs(t, symptom, txn.ErrOverloaded)
		}
	}
	knownissue.ExpectFailure(t, "suspect-29", symptom)
}
