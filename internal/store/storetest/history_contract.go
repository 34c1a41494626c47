package storetest

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// ReadChanges returns the events and the outcomes of the batches after afterSequence, through the last
// prepared one.
func (d *Driver) ReadChanges(backend store.Backend, afterSequence uint64) ([]txn.Event, []txn.Record, error) {
	var events []txn.Event
	var outcomes []txn.Record
	var err error
	emit := func(batch *pb.ChangeBatch) error {
		afterSequence++
		require.Equal(d.t, afterSequence, batch.Sequence)
		for _, encoded := range batch.Events {
			var event txn.Event
			require.NoError(d.t, event.Decode(bytes.Clone(encoded)))
			require.Equal(d.t, batch.Time, event.CommitTime)
			events = append(events, event)
		}
		for _, record := range batch.Outcomes {
			outcomes = append(outcomes, bytes.Clone(record))
		}
		if batch.Sequence == d.State.Sequence {
			return errStop
		}
		return nil
	}
	d.retry(func() error {
		err = store.StreamChangeBatches(d.NewContext(), backend, afterSequence, emit)
		return err
	})
	if afterSequence == d.State.Sequence {
		err = nil
	}
	return events, outcomes, err
}

// CheckHistory checks that backend continues after version with exactly the events that follow it.
func (d *Driver) CheckHistory(backend store.Backend, version uint64, all []txn.Event) {
	var sequence uint64
	var err error
	d.retry(func() error {
		sequence, err = backend.FindSequence(d.NewContext(), version)
		return err
	})
	require.NoError(d.t, err)
	events, _, err := d.ReadChanges(backend, sequence)
	require.NoError(d.t, err)
	require.NotEmpty(d.t, events)
	require.LessOrEqual(d.t, events[0].Version, version+1)
	require.Equal(d.t, all[events[0].Version-1:], events)
}

func testHistory(t *testing.T, d *Driver) {
	mixed := d.NewWinner(Put("a", "1"), Delete("z"), DeleteRange("b", "y"), Add("n", 5))
	d.Apply(mixed)
	d.Apply(d.NewLoser(Put("lost", "1")))
	for index := range 20 {
		key := fmt.Sprint("key/", index)
		d.Apply(d.NewWinner(Put(key, "1")), d.NewLoser(Put(key, "2")), d.NewWinner(Put(key, "3")))
	}
	for _, backend := range d.Backends {
		events, outcomes, err := d.ReadChanges(backend, 0)
		require.NoError(t, err)
		require.Len(t, events, int(d.State.Version))
		require.Equal(t, mixed.Transaction.ID, events[0].ID)
		require.Equal(t, []txn.Change{
			{Kind: txn.MutationPut, Key: []byte("a"), Value: []byte("1")},
			{Kind: txn.MutationDelete, Key: []byte("z")},
			{Kind: txn.MutationDeleteRange, Key: []byte("b"), End: []byte("y")},
			{Kind: txn.MutationPut, Key: []byte("n"), Value: []byte("5")},
		}, events[0].Changes)
		for index, event := range events {
			version, _, _ := d.Records[event.ID].Split()
			require.Equal(t, []uint64{uint64(index + 1), uint64(index + 1)}, []uint64{event.Version, version})
		}
		require.Len(t, outcomes, len(d.Records))
		for _, record := range outcomes {
			require.Equal(t, d.Records[record.ID()], record)
		}
		for _, version := range []uint64{0, 1, 2, 3, 20, d.State.Version - 1} {
			d.CheckHistory(backend, version, events)
		}
	}
}
