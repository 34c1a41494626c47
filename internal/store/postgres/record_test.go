package postgres

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// TestStoredFormats fails if a stored format changes, which needs a new schemaVersion.
func TestStoredFormats(t *testing.T) {
	state := &pb.State{
		Holder: &pb.Slot{
			Candidate: &pb.Candidate{Origin: 1, Name: "node", Address: "host:1", Priority: 2}, Renewal: 3,
		}, ClusterVersion: 1,
		Version: 4, Cursors: []uint64{5}, Horizon: 6, MaxIdTime: 7, RestoreTime: 8, Restoring: true,
	}
	statements := regexp.MustCompile(`(--.*|\s)+`).ReplaceAllString(schemaTemplate, " ")
	actual := fmt.Sprintf("schema %d %x\nlist %x\nlease %x\nprogress %x\n", schemaVersion,
		sha256.Sum256([]byte(statements)),
		appendElement(appendElement(nil, []byte("first")), nil), encodeLease(state), encodeProgress(state))
	expected, err := os.ReadFile("testdata/formats.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), actual)

	decoded := &pb.State{}
	require.NoError(t, mergeState(decoded, encodeLease(state), encodeProgress(state)))
	require.True(t, state.EqualVT(decoded))
}

func FuzzAddRecord(f *testing.F) {
	f.Add(appendElement(nil, txn.EncodeQuery(txn.ID{}, 1)), appendElement(nil, marshal(&pb.Batch{Sequence: 1})),
		uint64(1), uint64(1))
	f.Add([]byte{listFormat + 1}, []byte{listFormat, 9}, uint64(1), uint64(5))
	f.Fuzz(func(t *testing.T, entries, batches []byte, entryCount, sequence uint64) {
		r := newReplica(&pb.State{})
		if r.addRecord(&logRecord{
			entries: entries, batches: batches, entryCount: entryCount, state: &pb.State{Sequence: sequence},
		}) == nil {
			require.Len(t, r.entries, int(entryCount))
			require.Len(t, r.batches, int(sequence))
		}
		if records, err := splitRecords(entries); err == nil {
			for _, record := range records {
				require.GreaterOrEqual(t, len(record), txn.RecordHeaderBytes)
			}
		}
	})
}
