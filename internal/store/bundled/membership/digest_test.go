package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// digestLink passes the digests of source to table.
type digestLink struct {
	source       digestSource
	table        digestTable
	knownVersion uint64
}

// transfer returns the size of the digest.
func (l *digestLink) transfer(t *testing.T) int {
	encoded, report := l.source.appendChanges(nil, l.knownVersion), &clusterpb.Report{}
	require.NoError(t, report.UnmarshalVT(encoded))
	l.knownVersion = l.source.version
	l.table, _ = l.table.applyDigest(report.Digest)
	return len(encoded)
}

func newBusyReport(index int, tick int64) *clusterpb.Report {
	return &clusterpb.Report{
		Name: fmt.Sprint("store-", index), Time: tick, SendTime: tick, AppliedSequence: uint64(tick), Load: uint64(tick),
		Delay: 100 + tick, ReadLatency: 500 + tick, Extents: []*clusterpb.Extent{{Start: make([]byte, 1000)}},
	}
}

func TestDigestsHaveOnlySignificantChanges(t *testing.T) {
	const processCount = 200
	link := &digestLink{source: digestSource{entries: map[string]*digestEntry{}}}
	observeAll := func(tick int64) {
		for index := range processCount {
			link.source.observeReport(newBusyReport(index, tick), true)
		}
	}
	observeAll(1)
	link.transfer(t)
	require.Len(t, link.table, processCount)
	observeAll(2)
	require.Less(t, link.transfer(t), 10)

	for name, change := range map[string]func(*clusterpb.Report){
		"lag":        func(report *clusterpb.Report) { report.Lag = time.Second.Microseconds() },
		"checkpoint": func(report *clusterpb.Report) { report.DurableSequence = 2 },
		"full disk":  func(report *clusterpb.Report) { report.IsDiskFull = true },
		"misses":     func(report *clusterpb.Report) { report.MissDelay = 1 },
	} {
		expected := newBusyReport(7, 3)
		change(expected)
		link.source.observeReport(expected, true)
		require.Less(t, link.transfer(t), 100, "the digest of %s repeats the extents", name)
		expected.Time = 0
		require.True(t, expected.EqualVT(link.table["store-7"].Report), name)
	}

	// A subscriber that was skipped gets the extents of the earlier change too.
	moved := newBusyReport(7, 4)
	moved.Extents = nil
	link.source.observeReport(moved, true)
	link.source.observeReport(moved, false)
	link.transfer(t)
	require.Empty(t, link.table["store-7"].Report.Extents)
	require.False(t, link.table["store-7"].IsLive)

	link.source.removeOthers(map[string]*clusterpb.Process{"store-1": {}})
	link.transfer(t)
	require.Len(t, link.table, 1)
	require.NotEmpty(t, link.table["store-1"].Report.Extents)
}

func TestProcessIsLiveWhileAnyReplicaHearsIt(t *testing.T) {
	newTable := func(sendTime int64, isLive bool) digestTable {
		return digestTable{"a": {Report: &clusterpb.Report{SendTime: sendTime}, IsLive: isLive}}
	}
	best := findForwarded([]digestTable{newTable(3, false), newTable(1, true), newTable(2, true), {}}, "a")
	require.True(t, best.IsLive)
	require.EqualValues(t, 2, best.Report.SendTime)
}

func TestRelaysOfLargeClusterUseAllQueuePartitions(t *testing.T) {
	const processCount, partitionCount, relayCount = 200, 3, 24
	view := &View{Topology: &clusterpb.Topology{UsesDigests: true}, Reports: map[string]*clusterpb.Report{}}
	view.Topology.Processes = make([]*clusterpb.Process, processCount)
	for partition := range uint32(partitionCount) {
		name := fmt.Sprint("leader-", partition)
		view.Topology.Partitions = append(view.Topology.Partitions, &clusterpb.Partition{IsCreated: true})
		view.Leaders, view.Reports[name] = append(view.Leaders, Leader{Partition: partition, Name: name}), &clusterpb.Report{}
	}
	counts := make([]int, partitionCount)
	for view.Rank = range relayCount {
		counts[view.selectQueueLeader().Partition]++
	}
	require.Equal(t, []int{8, 8, 8}, counts)
}
