package storetest

import (
	"bytes"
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

// Deadlines has the deadline of each key that has one.
type Deadlines map[string]int64

// PutDeadlines commits keyCount keys that are spread over the keyspace. Their deadlines are within 100 µs
// of baseTime, and the first one has the longest key and value.
func (d *Driver) PutDeadlines(keyCount int, baseTime int64) Deadlines {
	deadlines := Deadlines{}
	var mutations []txn.Mutation
	for index := range keyCount {
		put := Put(fmt.Sprintf("%c/%d", ' '+index%95, index), strings.Repeat("v", index%50))
		if index == 0 {
			put = Put(strings.Repeat("\xff", txn.MaxKeyBytes), strings.Repeat("v", txn.MaxValueBytes))
		}
		put.ExpireTime = baseTime + int64(index%100)
		mutations, deadlines[string(put.Key)] = append(mutations, put), put.ExpireTime
	}
	d.Apply(d.NewWinner(mutations...))
	return deadlines
}

// ReadExpiryIndex returns the entries of backend from startTime on, read in pages of limit entries.
func (d *Driver) ReadExpiryIndex(backend store.Backend, startTime int64, limit uint32) (entries [][]byte) {
	start, end := store.AppendExpiryEntry(nil, startTime, nil), store.AppendExpiryEntry(nil, txn.MaxExpireTime, nil)
	for !bytes.Equal(start, end) {
		result := d.Read(backend, &pb.ReadRequest{
			MinSequence: new(d.State.Sequence), ExpiryScan: &pb.ExpiryScan{Start: start, End: end, Limit: limit},
		})
		require.LessOrEqual(d.t, len(result.ExpiryEntries), int(limit))
		require.Positive(d.t, bytes.Compare(result.ExpiryEnd, start), "the scan makes no progress")
		entries, start = append(entries, result.ExpiryEntries...), result.ExpiryEnd
	}
	require.True(d.t, slices.IsSortedFunc(entries, bytes.Compare))
	return entries
}

// CheckDeadlines asserts that every process has the values of the model and the expected deadlines: by
// key, in summaries, in scans, and in the expiry index.
func (d *Driver) CheckDeadlines(expected Deadlines) {
	d.t.Helper()
	model := d.GetModel()
	for _, backend := range d.Backends {
		for _, isSummarized := range []bool{false, true} {
			request := NewKeyRequest(slices.Collect(maps.Keys(model))...)
			request.Summarize = isSummarized
			values := txn.NewReader(d.Read(backend, request).Values)
			for _, key := range request.Keys {
				row := model[string(key)]
				if isSummarized {
					row.Value = string(txn.AppendValueSummary(nil, []byte(row.Value)))
				}
				version, value, expireTime := store.UnpackValue(store.ReadValue(&values))
				require.Equal(d.t, row, Row{row.Key, string(value), version})
				require.Equal(d.t, expected[row.Key], expireTime, "deadline of %.32q", key)
			}
		}
		rows := d.Read(backend, &pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}).Rows
		require.Equal(d.t, model.Scan("", "", false), ConvertRows(rows))
		require.Equal(d.t, expected, collectDeadlines(rows))
		missing := maps.Clone(expected)
		for _, entry := range d.ReadExpiryIndex(backend, d.State.ExpiredThrough+1, 37) {
			if expireTime, key := store.SplitExpiryEntry(entry); missing[string(key)] == expireTime {
				delete(missing, string(key))
			}
		}
		require.Empty(d.t, missing, "deadlines without an entry in the expiry index")
	}
}

func collectDeadlines(rows []*pb.Row) Deadlines {
	deadlines := Deadlines{}
	for _, row := range rows {
		if row.ExpireTime != 0 {
			deadlines[string(row.Key)] = row.ExpireTime
		}
	}
	return deadlines
}

// ExpireKeys commits a batch that deletes the keys of deadlines up to expiredThrough, and removes them there.
func (d *Driver) ExpireKeys(deadlines Deadlines, expiredThrough int64) {
	model := maps.Clone(d.GetModel())
	batch := &pb.Batch{
		Epoch: d.State.Epoch, Sequence: d.State.Sequence + 1, FirstVersion: d.State.Version + 1,
		LastVersion: d.State.Version + 1, Time: d.Backends[0].Now(), ExpiredThrough: expiredThrough,
	}
	for key, expireTime := range deadlines {
		if expireTime <= expiredThrough {
			batch.ExpiredKeys = append(batch.ExpiredKeys, []byte(key))
			delete(model, key)
			delete(deadlines, key)
		}
	}
	_, err := store.ApplyBatch(d.State, batch)
	require.NoError(d.t, err)
	d.Snapshots[batch.LastVersion] = model
	require.NoError(d.t, d.Commit(d.Backends[0], batch))
}

func testDeadlines(t *testing.T, d *Driver) {
	baseTime := d.Backends[0].Now() + time.Hour.Microseconds()
	deadlines := d.PutDeadlines(500, baseTime)
	d.CheckDeadlines(deadlines)

	counter := Put("counter", "1")
	counter.TTL = 2 * time.Hour
	winner := d.NewWinner(Put("!/1", "no deadline"), counter, Add("counter", 1))
	winner.Transaction.IdempotencyKey, winner.Transaction.IdempotencyTTL = []byte("order"), 3*time.Hour
	batch := d.Prepare(winner)
	delete(deadlines, "!/1")
	deadlines["counter"] = batch.Time + counter.TTL.Microseconds()
	deadlines["order"] = batch.Time + winner.Transaction.IdempotencyTTL.Microseconds()
	batch.AddExpiries = []*pb.AddExpiry{{Version: batch.LastVersion, Index: 2, ExpireTime: deadlines["counter"]}}
	require.NoError(t, d.Commit(d.Backends[0], batch))
	d.CheckDeadlines(deadlines)

	d.ExpireKeys(deadlines, baseTime+49)
	require.Len(t, deadlines, 252)
	d.CheckDeadlines(deadlines)
	var rows []*pb.Row
	require.NoError(t, d.Backup(d.Backends[0], func(dump *pb.Dump) error {
		rows = append(rows, dump.Rows...)
		return nil
	}))
	require.Equal(t, deadlines, collectDeadlines(rows))
	d.Acquire()
	d.WaitForView(d.Backends[0], func(view *pb.View) bool { return view.GetState().GetExpiredThrough() == baseTime+49 })
}

func testRestoredDeadlines(t *testing.T, d *Driver) {
	state, err := d.Backends[0].Update(d.NewContext(), &pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE})
	require.NoError(t, err)
	d.State = state.CloneVT()
	now := d.Backends[0].Now()
	rows := []*pb.Row{
		{Key: []byte("past"), Version: 1, ExpireTime: 1}, {Key: []byte("unexpired"), Version: 2, ExpireTime: 2 * now},
	}
	batch := &pb.Batch{
		Epoch: state.Epoch, Sequence: state.Sequence + 1, FirstVersion: 1, LastVersion: 2, Time: now,
		Restore: &pb.Dump{Rows: rows, RestoreTime: now, Last: true},
	}
	require.NoError(t, d.Commit(d.Backends[0], batch))
	_, err = store.ApplyBatch(d.State, batch)
	require.NoError(t, err)
	d.Snapshots[2] = Model{"past": {"past", "", 1}, "unexpired": {"unexpired", "", 2}}
	d.CheckDeadlines(collectDeadlines(rows))
	d.Acquire()
	d.WaitForView(d.Backends[0], func(view *pb.View) bool { return view.GetState().GetMaxExpireTime() == 2*now })
}
