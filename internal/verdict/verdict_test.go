package verdict

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const testOrigin = 7

type recordingHandler struct {
	results     chan Result
	unparseable chan []txn.ID
}

func (h *recordingHandler) HandleResult(result Result)     { h.results <- result }
func (h *recordingHandler) HandleUnparseable(ids []txn.ID) { h.unparseable <- ids }
func (h *recordingHandler) HandleGap()                     {}

func newCommitRecord(id byte) txn.Record {
	return txn.AppendRecord(nil, txn.ID{id}, txn.Hash{id}, txn.StatusCommitted, 100+uint64(id),
		1_800_000_000_000_000, nil)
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
			builder.frame.Type, builder.frame.Version = store.TypeVerdict, version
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
		// The golden frames have type 18, which had the same body.
		golden.Check(t, fmt.Sprintf("verdicts_v%d", version), slices.Concat(encoded[:4], []byte{18}, encoded[5:]))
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
