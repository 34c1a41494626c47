package verdict

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const testOrigin = 7

type recordingHandler struct {
	results     chan Result
	unparseable chan []txn.ID
	gaps        chan struct{}
}

func (h *recordingHandler) HandleResult(result Result)     { h.results <- result }
func (h *recordingHandler) HandleUnparseable(ids []txn.ID) { h.unparseable <- ids }
func (h *recordingHandler) HandleGap()                     { h.gaps <- struct{}{} }

func startLink(t *testing.T) (*Hub, *Receiver, *recordingHandler) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &wire.Endpoint{}
	hub := NewHub(endpoint, func() []*pb.SequencerStatus_HotKey { return nil })
	go endpoint.Serve(t.Context(), listener)
	handler := &recordingHandler{make(chan Result, 16), make(chan []txn.ID, 16), make(chan struct{}, 16)}
	receiver := NewReceiver(t.Context(), &wire.Endpoint{}, testOrigin, handler)
	receiver.ObserveState(&pb.State{
		Epoch: 1, Holder: &pb.Slot{Candidate: &pb.Candidate{Origin: 1, Address: listener.Addr().String()}},
	})
	// One gap is for the new holder and one for the new link.
	<-handler.gaps
	<-handler.gaps
	require.True(t, receiver.IsLinked())
	return hub, receiver, handler
}

func newCommitRecord(id byte) txn.Record {
	return txn.AppendRecord(nil, txn.ID{id}, txn.Hash{id}, txn.StatusCommitted, 100+uint64(id),
		1_800_000_000_000_000, nil)
}

func TestVerdictsReachOnlyTheirOrigin(t *testing.T) {
	hub, receiver, handler := startLink(t)
	hub.Publish([]store.Verdict{
		{Origin: testOrigin + 1, Record: newCommitRecord(1)}, {Origin: testOrigin, Record: newCommitRecord(2)},
	})
	expected, err := DecodeRecord(newCommitRecord(2))
	require.NoError(t, err)
	require.Equal(t, expected, <-handler.results)
	status, err := receiver.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, uint32(1), status.Versions[0].NodeCount)
}

func TestUnparseableVerdictIsReportedWithItsID(t *testing.T) {
	hub, _, handler := startLink(t)
	hub.Publish([]store.Verdict{
		{Origin: testOrigin, Record: txn.AppendRecord(nil, txn.ID{3}, txn.Hash{3}, 99, 0, 0, nil)},
	})
	require.Equal(t, []txn.ID{{3}}, <-handler.unparseable)
	require.Empty(t, handler.results)
}

func TestClosedLinkReportsGapAndReconnects(t *testing.T) {
	hub, receiver, handler := startLink(t)
	hub.nodes.listConnections()[0].Close()
	<-handler.gaps
	<-handler.gaps
	require.Eventually(t, receiver.IsLinked, time.Minute, time.Millisecond)
}

// listSampleRecords returns one record of every kind.
func listSampleRecords() []txn.Record {
	records := []txn.Record{newCommitRecord(9), txn.NewExpiredRecord(txn.ID{1})}
	for index, outcome := range []*txn.Outcome{
		{
			Status: txn.StatusCommitted, Version: 3, CommitTime: 1_700_000_000_000_000,
			AddResults: []txn.AddResult{{Index: 1, Number: -2}},
		},
		{Status: txn.StatusConflict, Conflict: &txn.Conflict{Reason: txn.ConflictKey, Key: []byte("a"), Version: 2}},
		{
			Status: txn.StatusConflict, Conflict: &txn.Conflict{
				Reason: txn.ConflictRange, Range: txn.PrefixRange([]byte("a")), Version: 2, WinnerID: txn.ID{7},
			},
		},
		{
			Status:   txn.StatusConditionFailed,
			Failures: []txn.Failure{{Reason: txn.FailureBelowMin, Key: []byte("b"), Version: 1, Number: 4}},
		},
		{Status: txn.StatusDuplicate, Version: 2},
		{Status: txn.StatusAborted},
	} {
		records = append(records, txn.AppendRecord(nil, txn.ID{byte(index + 2)}, txn.Hash{1}, outcome.Status,
			outcome.Version, outcome.CommitTime, txn.AppendDetail(nil, outcome)))
	}
	return records
}

func encodeFrames(version uint8, records []txn.Record) (encoded []byte) {
	var builder frameBuilder
	for index, record := range records {
		if builder.add(record) || index == len(records)-1 {
			builder.frame.Type, builder.frame.Version = TypeVerdict, version
			encoded, builder = wire.AppendFrame(encoded, builder.frame, nil), frameBuilder{}
		}
	}
	return encoded
}

func TestEveryVersionCarriesTheSameOutcomes(t *testing.T) {
	var expected []Result
	for _, record := range listSampleRecords() {
		result, err := DecodeRecord(record)
		require.NoError(t, err)
		expected = append(expected, result)
	}
	for version := uint8(wire.MinVersion); version <= wire.MaxVersion; version++ {
		encoded := encodeFrames(version, listSampleRecords())
		golden.Check(t, fmt.Sprintf("verdicts_v%d", version), encoded)
		var actual []Result
		for reader := bufio.NewReader(bytes.NewReader(encoded)); len(actual) < len(expected); {
			frame, err := wire.ReadFrame(reader, wire.MaxFrameBytes)
			require.NoError(t, err)
			actual, err = decodeFrame(frame, actual)
			require.NoError(t, err)
		}
		require.Equal(t, expected, actual, "version %d", version)
	}
}

// BenchmarkFrameBytes reports the bytes per committed verdict by the verdicts that a node has in one batch.
func BenchmarkFrameBytes(b *testing.B) {
	for _, count := range []int{1, 4, 32} {
		var records []txn.Record
		for index := range count {
			records = append(records, txn.AppendRecord(nil, txn.ID{}, txn.Hash{}, txn.StatusCommitted,
				1e9+16*uint64(index), 1_800_000_000_000_000, nil))
		}
		for version := uint8(wire.MinVersion); version <= wire.MaxVersion; version++ {
			b.Run(fmt.Sprintf("verdicts=%d/version=%d", count, version), func(b *testing.B) {
				var encoded []byte
				for b.Loop() {
					encoded = encodeFrames(version, records)
				}
				b.ReportMetric(float64(len(encoded))/float64(count), "bytes/verdict")
			})
		}
	}
}

func FuzzDecodeVerdictFrame(f *testing.F) {
	f.Add(encodeFrames(4, listSampleRecords()))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(data)), wire.MaxFrameBytes)
		if err != nil {
			return
		}
		if results, err := decodeFrame(frame, nil); err == nil {
			require.Len(t, results, len(frame.IDs))
		}
	})
}
