package storetest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// checkLookup asserts the answer of every process for id. An undecided ID has an empty answer.
func checkLookup(t *testing.T, d *Driver, id txn.ID, expected txn.Record) {
	t.Helper()
	for _, backend := range d.Backends {
		require.Equal(t, string(expected), string(d.Read(backend, NewOutcomeRequest(id)).Outcomes[0]))
	}
}

func newWinnerDated(d *Driver, offset time.Duration) *Decision {
	decision := d.NewWinner(Add("counter", 1))
	decision.Transaction.ID = txn.NewID(d.Backends[0].Now() + offset.Microseconds())
	return decision
}

func testOutcomes(t *testing.T, d *Driver) {
	decisions := []*Decision{
		d.NewWinner(Add("a", 5), Add("b", -5)), d.NewLoser(), newWinnerDated(d, 4*time.Minute),
		newWinnerDated(d, -48*time.Hour),
	}
	for _, outcome := range []txn.Outcome{
		{
			Status:   txn.StatusConditionFailed,
			Failures: []txn.Failure{{Reason: txn.FailureBelowMin, Key: []byte("gold"), Version: 1, Number: 3}},
		},
		{Status: txn.StatusDuplicate, Version: 1},
		{Status: txn.StatusAborted},
	} {
		decision := d.NewWinner(Put("loser", "value"))
		decision.Outcome, decision.IsQuery = outcome, outcome.Status == txn.StatusAborted
		decisions = append(decisions, decision)
	}
	d.Enqueue(decisions...)
	checkLookup(t, d, decisions[0].Transaction.ID, nil)
	require.NoError(t, d.Commit(d.Backends[0], d.Decide(decisions...)))
	d.CheckOutcomes()
	// The entries of a resend are skipped, which leaves the first outcomes and writes nothing.
	d.Apply(decisions...)
	d.CheckOutcomes()
	d.CheckContent("loser")
	checkLookup(t, d, txn.NewID(d.Backends[0].Now()), nil)
}

func testOutcomeExpiry(t *testing.T, d *Driver) {
	old, boundary, recent := newWinnerDated(d, -3*time.Hour), newWinnerDated(d, -2*time.Hour), newWinnerDated(d, 0)
	d.Apply(old, boundary, recent)
	d.CheckOutcomes()
	d.State.Horizon = boundary.Transaction.ID.Time()
	d.Apply()
	for _, id := range []txn.ID{old.Transaction.ID, txn.NewID(d.State.Horizon - 1000)} {
		checkLookup(t, d, id, txn.NewExpiredRecord(id))
	}
	checkLookup(t, d, txn.NewID(d.State.Horizon), nil)
	delete(d.Records, old.Transaction.ID)
	d.CheckOutcomes()
}

// testBackup commits after the first chunk, and expects the backup to be one snapshot.
func testBackup(t *testing.T, d *Driver) {
	for round := range 3 {
		var decisions []*Decision
		for index := range 400 {
			decisions = append(decisions,
				d.NewWinner(Put(fmt.Sprintf("%c/%d/%d", 'a'+index%26, round, index), strings.Repeat("v", 4000))))
		}
		d.Apply(append(decisions, d.NewLoser())...)
	}
	d.State.Horizon = d.Backends[0].Now() - time.Hour.Microseconds()
	d.Apply(d.NewWinner(DeleteRange("c", "e"), Put("empty", "")))
	for index, backend := range d.Backends {
		expectedState, expectedRows, expectedRecords := d.State.CloneVT(), d.GetModel(), maps.Clone(d.Records)
		rows, records := Model{}, map[txn.ID]txn.Record{}
		var last *pb.Dump
		require.NoError(t, d.Backup(backend, func(dump *pb.Dump) error {
			require.False(t, last.GetLast(), "a chunk follows the last one")
			if last == nil {
				d.Apply(d.NewWinner(Put("a/new", fmt.Sprint(index)), Put("z/new", fmt.Sprint(index)),
					DeleteRange("y", "z")))
			}
			require.Equal(t, expectedState.Version, dump.Version)
			for _, row := range ConvertRows(dump.Rows) {
				require.NotContains(t, rows, row.Key)
				rows[row.Key] = row
			}
			for _, record := range dump.Outcomes {
				records[txn.Record(record).ID()] = record
			}
			last = dump
			return nil
		}))
		require.True(t, last.GetLast())
		require.Equal(t, expectedState.Sequence, last.Sequence)
		require.Equal(t, expectedState.Horizon, last.Horizon)
		require.True(t, maps.Equal(expectedRows, rows), "backup has %d rows that differ from the %d of the model",
			len(rows), len(expectedRows))
		require.Equal(t, expectedRecords, records)
	}
	require.ErrorIs(t, d.Backup(d.Backends[0], func(*pb.Dump) error { return errStop }), errStop)
}

// testRestore sends the batches as internal/archive does: the first one moves the version.
func testRestore(t *testing.T, d *Driver) {
	const baseVersion = 1 << 48
	state, err := d.GetBackend(1).Update(d.NewContext(), &pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE})
	require.NoError(t, err)
	require.True(t, state.Restoring)
	d.State = state.CloneVT()
	_, err = d.Backends[0].Update(d.NewContext(),
		&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: state.Epoch, Candidate: newCandidate(origin, 1)})
	require.ErrorIs(t, err, txn.ErrFenced)

	restoreTime := d.Backends[0].Now()
	model := Model{}
	for index, keys := range [][]string{{"m", "z"}, {"a", "b"}, nil} {
		id := txn.NewID(restoreTime - int64(index+1)*time.Minute.Microseconds())
		d.Records[id] = txn.AppendRecord(nil, id, txn.Hash{1}, txn.StatusCommitted, uint64(index+1), id.Time(), nil)
		dump := &pb.Dump{Outcomes: [][]byte{d.Records[id]}, RestoreTime: restoreTime, Last: keys == nil}
		for _, key := range keys {
			model[key] = Row{key, "restored " + key, uint64(10 - index)}
			dump.Rows = append(dump.Rows,
				&pb.Row{Key: []byte(key), Value: []byte(model[key].Value), Version: model[key].Version})
		}
		batch := &pb.Batch{
			Epoch: d.State.Epoch, Sequence: d.State.Sequence + 1, FirstVersion: d.State.Version + 1,
			LastVersion: baseVersion,
			Time:        restoreTime, Horizon: restoreTime - time.Hour.Microseconds(),
			MaxIdTime: restoreTime, Restore: dump,
		}
		require.NoError(t, d.Commit(d.Backends[0], batch))
		_, err = store.ApplyBatch(d.State, batch)
		require.NoError(t, err)
	}
	d.Snapshots[baseVersion] = model
	for _, backend := range d.Backends {
		d.WaitForView(backend, func(view *pb.View) bool {
			return view.GetState().GetRestoreTime() == restoreTime && !view.State.Restoring
		})
	}
	d.CheckContent()
	d.CheckOutcomes()
	unknown := txn.NewID(restoreTime - 1000)
	checkLookup(t, d, unknown, txn.NewExpiredRecord(unknown))
	checkLookup(t, d, txn.NewID(restoreTime+1000), nil)

	d.Acquire()
	require.Equal(t, uint64(baseVersion+1), d.Apply(d.NewWinner(Put("a", "new"), Delete("z"))).LastVersion)
	d.CheckContent("z")
	checkSnapshot(t, d, baseVersion, slices.Collect(maps.Keys(model))...)
	require.NoError(t, d.Backup(d.Backends[0], func(dump *pb.Dump) error {
		if dump.Last {
			require.Equal(t, restoreTime, dump.RestoreTime)
		}
		return nil
	}))
}
