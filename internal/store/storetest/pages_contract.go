package storetest

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// testPages reads two adjacent ranges of rows and of outcomes, and moves to the next store process at
// every resume key.
func testPages(t *testing.T, d *Driver) {
	for round := range 4 {
		var decisions []*Decision
		for index := range 1500 {
			key := fmt.Sprintf("%c/%d/%d", 'a'+index%26, round, index)
			decisions = append(decisions, d.NewWinner(Put(key, strings.Repeat("v", 200))))
		}
		d.Apply(append(decisions, d.NewLoser())...)
	}
	middleTime := d.Apply(d.NewWinner(DeleteRange("c", "e"))).Time - 100_000
	idBound, keyBound := txn.NewID(middleTime), []byte("k/2")
	pending := []*pb.PageRequest{
		{End: keyBound}, {Start: keyBound}, {HasOutcomes: true, End: idBound[:7]},
		{HasOutcomes: true, Start: idBound[:7]},
	}
	rows, records := Model{}, map[txn.ID]txn.Record{}
	for index := 0; index < len(pending); index++ {
		request := pending[index]
		open := func(emit func(*pb.Dump) error) error {
			return d.GetBackend(index).ReadPages(d.NewContext(), request, emit)
		}
		err := runStream(d, open, func(page *pb.Dump) error {
			require.Equal(t, d.State.Version, page.Version)
			for _, row := range ConvertRows(page.Rows) {
				require.Empty(t, rows[row.Key].Key, "a row is repeated")
				rows[row.Key] = row
			}
			for _, record := range page.Outcomes {
				require.Empty(t, records[txn.Record(record).ID()], "an outcome is repeated")
				records[txn.Record(record).ID()] = record
			}
			if page.Last || len(page.ResumeKey) == 0 || !(txn.Range{End: request.End}).Contains(page.ResumeKey) {
				return nil
			}
			require.Positive(t, bytes.Compare(page.ResumeKey, request.Start))
			pending = append(pending,
				&pb.PageRequest{HasOutcomes: request.HasOutcomes, Start: page.ResumeKey, End: request.End})
			return errStop
		})
		if err != nil {
			require.ErrorIs(t, err, errStop)
		}
	}
	require.Greater(t, len(pending), 4, "no range was resumed")
	require.True(t, maps.Equal(d.GetModel(), rows), "pages have %d rows, expected %d", len(rows), len(d.GetModel()))
	require.Equal(t, d.Records, records)
}
