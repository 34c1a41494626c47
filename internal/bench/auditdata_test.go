package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/workload"
)

var tradeDataset = workload.GetDataset(workload.Trade)

func newTestAuditData(rowCount int64, versions ...uint64) *AuditData {
	auditData := &AuditData{StartVersion: 10, EndVersion: 14, Totals: &workload.Totals{RowCount: rowCount}}
	auditData.CounterGrowth[2] = 4
	for _, version := range versions {
		auditData.addCommit(version, 3)
	}
	return auditData
}

func TestCheckFindsEachViolation(t *testing.T) {
	require.NoError(t, newTestAuditData(20, 14, 11, 13, 12).check(tradeDataset, 2))
	require.ErrorContains(t, newTestAuditData(20, 11, 12, 13).check(tradeDataset, 2), "clients counted 3 commits")
	require.ErrorContains(t, newTestAuditData(20, 11, 12, 13, 14, 14).check(tradeDataset, 2),
		"clients counted 5 commits")
	require.ErrorContains(t, newTestAuditData(20, 11, 11, 14, 14).check(tradeDataset, 2), "not 11 to 14 once each")
	require.ErrorContains(t, newTestAuditData(19, 11, 12, 13, 14).check(tradeDataset, 2), "19 rows, expected 20")
	for message, plantBug := range map[string]func(*AuditData){
		"the counters sum to -1":       func(e *AuditData) { e.Totals.Sum-- },
		"bench/counter/0002 grew by 5": func(e *AuditData) { e.CounterGrowth[2]++ },
		"1 wrong answers":              func(e *AuditData) { e.WrongAnswerCount++ },
	} {
		auditData := newTestAuditData(20, 11, 12, 13, 14)
		plantBug(auditData)
		require.ErrorContains(t, auditData.check(tradeDataset, 2), message)
	}
}

func TestMergedAuditDataFindsAVersionReportedByTwoParts(t *testing.T) {
	merged := newTestAuditData(10, 11, 13)
	require.NoError(t, merged.merge(newTestAuditData(10, 12, 14)))
	require.NoError(t, merged.check(tradeDataset, 2))

	merged = newTestAuditData(10, 11, 13)
	require.NoError(t, merged.merge(newTestAuditData(10, 13, 14)))
	require.ErrorContains(t, merged.check(tradeDataset, 2), "once each")
}

func TestFaultNames(t *testing.T) {
	faults, ok := parseFaults("pause-both+kill-standby")
	require.True(t, ok)
	require.Equal(t,
		[]fault{{actionPause, targetSequencer}, {actionPause, targetStoreLeader}, {actionKill, targetStandby}}, faults)
	for _, name := range []string{"", "kill", "kill-node", "stop-sequencer", "kill-both+pause-sequencer"} {
		_, ok := parseFaults(name)
		require.False(t, ok, name)
	}
}
