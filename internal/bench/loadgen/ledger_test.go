package loadgen

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func newTestLedger(t *testing.T, capacity int) *ledger {
	ledger, file, err := createLedger(capacity)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	t.Cleanup(ledger.close)
	return ledger
}

func collectRecords(ledger *ledger, workerExited bool) (records []Record) {
	ledger.collect(workerExited, func(record *Record) { records = append(records, *record) })
	return records
}

// Workers of other releases use this layout.
func TestLedgerLayoutIsFrozen(t *testing.T) {
	var r Record
	require.Equal(t, []uintptr{8, 12, 16, 24, 32, 48, 56, 60}, []uintptr{
		unsafe.Offsetof(r.State), unsafe.Offsetof(r.LatenessMicroseconds), unsafe.Offsetof(r.Start),
		unsafe.Offsetof(r.End),
		unsafe.Offsetof(r.ID), unsafe.Offsetof(r.Version), unsafe.Offsetof(r.Attempts), unsafe.Offsetof(r.Tag),
	})
	require.Equal(t, []int{64, 64, 2, 8}, []int{headerBytes, recordBytes, int(StateCommitted), int(StateDropped)})
}

func TestPendingRecordDoesNotBlockLedger(t *testing.T) {
	ledger := newTestLedger(t, 4)
	stuck := ledger.allocate(-1)
	for start := range Time(100) {
		ledger.allocate(start).storeState(StateCommitted)
		records := collectRecords(ledger, false)
		require.Len(t, records, 1)
		require.Equal(t, start, records[0].Start)
	}
	stuck.storeState(StateGivenUp)
	records := collectRecords(ledger, false)
	require.Len(t, records, 1)
	require.Equal(t, Time(-1), records[0].Start)
}

func TestFullLedgerReportsDroppedArrivals(t *testing.T) {
	ledger := newTestLedger(t, 2)
	for start := range Time(5) {
		require.Equal(t, start < 2, ledger.allocate(start) != nil)
	}
	var states []State
	for _, record := range collectRecords(ledger, true) {
		states = append(states, record.State)
	}
	require.Equal(t, []State{StatePending, StatePending, StateDropped, StateDropped, StateDropped}, states)
	require.Empty(t, collectRecords(ledger, true))
}
