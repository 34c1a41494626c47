package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const goldenPath = "testdata/version1.backup"

// fixedSource emits dumps, and then fails with err if that is set.
type fixedSource struct {
	state *pb.State
	dumps []*pb.Dump
	err   error
}

func (s *fixedSource) Now() int64 { return 1_800_000_000_000_000 }

func (s *fixedSource) GetStatus(context.Context) (*pb.StoreStatus, error) {
	return &pb.StoreStatus{ClusterId: "cluster", State: s.state}, nil
}

func (s *fixedSource) Backup(_ context.Context, emit func(*pb.Dump) error) error {
	for _, dump := range s.dumps {
		if err := emit(dump); err != nil {
			return err
		}
	}
	return s.err
}

func newFixedSource() *fixedSource {
	return &fixedSource{dumps: []*pb.Dump{
		{
			Version: 9,
			Rows: []*pb.Row{
				{Key: []byte("a"), Value: []byte("first"), Version: 3}, {Key: []byte("empty"), Version: 9},
			},
		},
		{Version: 9, Rows: []*pb.Row{{Key: []byte("z"), Value: []byte("other"), Version: 4}}},
		{Version: 9, Outcomes: [][]byte{txn.AppendRecord(nil, txn.ID{1}, txn.Hash{2}, txn.StatusCommitted, 9, 5, nil)}},
		{Version: 9, Horizon: 7, Last: true},
	}}
}

func encodeSource(t testing.TB, source *fixedSource) []byte {
	var output bytes.Buffer
	_, err := Write(context.Background(), source, &output, 0, io.Discard)
	require.NoError(t, err)
	return output.Bytes()
}

func verifyBytes(data []byte) (Summary, error) {
	return Verify(context.Background(), bytes.NewReader(data), int64(len(data)), io.Discard)
}

func TestGoldenFile(t *testing.T) {
	expected, err := os.ReadFile(goldenPath)
	require.NoError(t, err)
	source := newFixedSource()
	require.Equal(t, expected, encodeSource(t, source))
	var dumps []*pb.Dump
	summary, err := Read(bytes.NewReader(expected), func(dump *pb.Dump, _ int) error {
		dumps = append(dumps, dump)
		return nil
	})
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(source.dumps, dumps, (*pb.Dump).EqualVT))
	require.Equal(
		t,
		Summary{
			ClusterID:    "cluster",
			Time:         source.Now(),
			Version:      9,
			Horizon:      7,
			RowCount:     3,
			OutcomeCount: 1,
			ByteCount:    int64(len(expected)),
		},
		summary,
	)
}

func TestDamageIsRefused(t *testing.T) {
	data := encodeSource(t, newFixedSource())
	for index := range data {
		_, err := verifyBytes(data[:index])
		require.ErrorIs(t, err, ErrDamaged, "truncated to %d bytes", index)
		for bit := range 8 {
			flipped := bytes.Clone(data)
			flipped[index] ^= 1 << bit
			_, err = verifyBytes(flipped)
			require.ErrorIs(t, err, ErrDamaged, "bit %d of byte %d flipped", bit, index)
		}
		// This includes every removal and every repetition of whole frames.
		for end := index + 1; end <= len(data); end++ {
			_, err = verifyBytes(slices.Concat(data[:index], data[end:]))
			require.ErrorIs(t, err, ErrDamaged, "bytes %d to %d removed", index, end)
			_, err = verifyBytes(slices.Concat(data[:end], data[index:]))
			require.ErrorIs(t, err, ErrDamaged, "bytes %d to %d repeated", index, end)
		}
	}
}

func TestInvalidContentIsRefused(t *testing.T) {
	for _, dump := range []*pb.Dump{
		{Version: 1, Rows: []*pb.Row{{Version: 1}}},
		{Version: 1, Rows: []*pb.Row{{Key: []byte("key")}}},
		{Version: 1, Rows: []*pb.Row{{Key: []byte("key"), Version: 2}}},
		{Version: 1, Outcomes: [][]byte{{1, 2, 3}}},
	} {
		_, err := verifyBytes(encodeSource(t, &fixedSource{dumps: []*pb.Dump{dump, {Last: true}}}))
		require.ErrorIs(t, err, ErrDamaged, "%v", dump)
	}
}

func TestFailedBackupKeepsThePreviousFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "daily.backup")
	_, err := Create(t.Context(), newFixedSource(), path, 0, io.Discard)
	require.NoError(t, err)
	interrupted := &fixedSource{dumps: newFixedSource().dumps[:1], err: errors.New("connection lost")}
	restoring := &fixedSource{dumps: newFixedSource().dumps, state: &pb.State{Restoring: true}}
	restoredMeanwhile := &fixedSource{dumps: []*pb.Dump{{Last: true, RestoreTime: 1}}}
	for _, source := range []*fixedSource{interrupted, restoring, restoredMeanwhile} {
		_, err = Create(t.Context(), source, path, 0, io.Discard)
		require.Error(t, err)
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, encodeSource(t, newFixedSource()), actual)
	}
	_, err = Create(t.Context(), newFixedSource(), filepath.Dir(path), 0, io.Discard)
	require.ErrorContains(t, err, "not a regular file")
}

func TestRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		row := &pb.Row{Key: []byte("key"), Value: make([]byte, txn.MaxValueBytes), Version: 1}
		chunk := &pb.Dump{Version: 1, Rows: slices.Repeat([]*pb.Row{row}, 12)}
		start := time.Now()
		_, err := Write(
			t.Context(),
			&fixedSource{dumps: []*pb.Dump{chunk, chunk, chunk, {Last: true}}},
			io.Discard,
			2<<20,
			io.Discard,
		)
		require.NoError(t, err)
		require.InDelta(t, 4, time.Since(start).Seconds(), 0.1, "9 MiB at 2 MiB/s after a burst of 1 MiB")
	})
}

func FuzzRead(f *testing.F) {
	f.Add(encodeSource(f, newFixedSource()))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second input has valid checksums, so that the fuzzer reaches the payload decoder.
		var framed bytes.Buffer
		e, err := newEncoder(&framed, "cluster", 1)
		require.NoError(t, errors.Join(err, e.writeFrame(data)))
		for _, input := range [][]byte{data, framed.Bytes()} {
			if summary, err := verifyBytes(input); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
			} else {
				require.Equal(t, int64(len(input)), summary.ByteCount)
			}
		}
	})
}
