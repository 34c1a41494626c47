package workload

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// memoryStore is a Txn that applies each write at once.
type memoryStore struct {
	rows     btree.Map[string, []byte]
	addCount int
	// skipsPut plants a lost write.
	skipsPut bool
}

func newMemoryStore(dataset *Dataset, playerCount int) *memoryStore {
	store := &memoryStore{}
	dataset.GenerateRows(0, playerCount, func(key, value []byte) { store.Put(key, value) })
	return store
}

func (s *memoryStore) GetMany(_ context.Context, keys [][]byte) (items []seqkv.Item, _ error) {
	for _, key := range keys {
		value, exists := s.rows.Get(string(key))
		items = append(items, seqkv.Item{Key: key, Value: value, Exists: exists})
	}
	return items, nil
}

func (s *memoryStore) Scan(_ context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	response := &seqkv.ScanResponse{}
	s.rows.Ascend(string(request.Prefix), func(key string, value []byte) bool {
		isInRange := bytes.HasPrefix([]byte(key), request.Prefix)
		if isInRange {
			response.Entries = append(response.Entries, seqkv.Item{Key: []byte(key), Value: value})
		}
		return isInRange
	})
	return response, nil
}

func (s *memoryStore) Put(key, value []byte, _ ...seqkv.PutOption) {
	if !s.skipsPut {
		s.rows.Set(string(key), bytes.Clone(value))
	}
	s.skipsPut = false
}

func (s *memoryStore) Delete(key []byte)                     { s.rows.Delete(string(key)) }
func (s *memoryStore) Add([]byte, int64, ...seqkv.AddOption) { s.addCount++ }

func (s *memoryStore) checkTotals(t *testing.T, dataset *Dataset, playerCount int) error {
	var totals Totals
	ranges := slices.Concat(dataset.ListRanges(0, 7, playerCount), dataset.ListRanges(7, playerCount, playerCount))
	s.rows.Scan(func(key string, value []byte) bool {
		require.True(t, slices.ContainsFunc(ranges, func(r seqkv.Range) bool { return r.Contains([]byte(key)) }), key)
		require.NoError(t, dataset.AddRow(&totals, []byte(key), value))
		return true
	})
	return totals.Check(dataset, playerCount)
}

func newTestTransaction(t testing.TB, spec Spec) *Transaction {
	workload, err := New(spec)
	require.NoError(t, err)
	return workload.NewTransaction(rand.New(rand.NewPCG(1, 2)))
}

func TestEveryWorkloadConservesTotalsAndExposesALostWrite(t *testing.T) {
	const playerCount, transactionCount = 300, 5000
	for _, name := range Names {
		t.Run(name, func(t *testing.T) {
			dataset, transaction := GetDataset(name), newTestTransaction(t, Spec{Name: name, PlayerCount: playerCount})
			store := newMemoryStore(dataset, playerCount)
			for index := range transactionCount {
				transaction.Draw(loadgen.Time(0).Add(time.Duration(index) * time.Millisecond))
				require.NoError(t, transaction.Run(t.Context(), store))
			}
			require.NoError(t, store.checkTotals(t, dataset, playerCount))
			require.Equal(t, name == HotKey || name == Guild, store.addCount == transactionCount)

			for store.skipsPut = true; store.skipsPut; {
				transaction.Draw(0)
				require.NoError(t, transaction.Run(t.Context(), store))
			}
			require.Error(t, store.checkTotals(t, dataset, playerCount))
		})
	}
}

func TestLostBlobIsExposed(t *testing.T) {
	store, transaction := newMemoryStore(&blobDataset, 200), newTestTransaction(t, Spec{Name: Blobs, PlayerCount: 200})
	store.skipsPut = true
	transaction.writeBlob(store)
	require.ErrorContains(t, store.checkTotals(t, &blobDataset, 200), "the counters sum to")
}

func TestBlobsMatchTheirDefinition(t *testing.T) {
	transaction := newTestTransaction(t, Spec{Name: Blobs, PlayerCount: 200, NodeIndex: 1, NodeCount: 2})
	var largeCount, hugeCount int
	for index := range 10_000 {
		transaction.Draw(loadgen.Time(0).Add(time.Duration(index) * time.Millisecond))
		if transaction.isPeriodic {
			hugeCount++
		} else if transaction.IsLarge {
			largeCount++
		}
	}
	require.Equal(t, 5, hugeCount)
	require.InDelta(t, 200, largeCount, 50)
}

func TestDocumentsMatchTheirDefinition(t *testing.T) {
	const playerCount, transactionCount = 20_000, 20_000
	store := newMemoryStore(&documentDataset, playerCount)
	transaction, size := newTestTransaction(t, Spec{Name: Documents, PlayerCount: playerCount}), 0
	for range transactionCount {
		transaction.Draw(0)
		require.NoError(t, transaction.Run(t.Context(), store))
		for _, key := range transaction.Keys {
			document, _ := store.rows.Get(string(key))
			require.True(t, json.Valid(document) && len(document) <= maxDocumentBytes, "%s", document)
			size += len(document)
		}
	}
	require.InDelta(t, 3<<10, size/transactionCount, 400)
}

func TestSplitKeysAscend(t *testing.T) {
	for _, name := range Names {
		keys := GetDataset(name).GetSplitKeys(1000, 12)
		require.True(t, slices.IsSorted(keys) && len(slices.Compact(keys)) == 11, "%s: %q", name, keys)
	}
}

func TestTradeMatchesItsDefinition(t *testing.T) {
	transaction := newTestTransaction(t, Spec{Name: Trade, PlayerCount: 1_000_000})
	readCounts := map[int]int{}
	for range 3200 {
		transaction.Draw(0)
		keys, players := map[string]bool{}, map[string]bool{}
		for _, key := range transaction.Keys {
			require.Regexp(t, `^player/00\d{6}/item/\d$`, string(key))
			keys[string(key)], players[string(key[:15])] = true, true
		}
		require.Len(t, keys, len(transaction.Keys))
		require.LessOrEqual(t, len(players), 2)
		require.Equal(t, int(math.Ceil(float64(len(keys))/2)), transaction.WriteCount)
		readCounts[len(keys)]++
	}
	require.Len(t, readCounts, 16)
	for count := 5; count <= 20; count++ {
		require.InDelta(t, 200, readCounts[count], 60)
	}
}

func TestRowsAreSortedAndHalfCompressible(t *testing.T) {
	var keys [][]byte
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	GenerateRows(95, 195, func(key, value []byte) {
		require.Len(t, value, ValueBytes)
		require.Equal(t, bytes.Repeat([]byte{constantByte}, 46), value[54:])
		require.True(t, GetKeyRange(95, 195).Contains(key))
		keys = append(keys, key)
		_, _ = writer.Write(value)
	})
	require.NoError(t, writer.Close())
	require.True(t, slices.IsSortedFunc(keys, bytes.Compare))
	require.GreaterOrEqual(t, compressed.Len(), 54*len(keys))
}

func TestValueOfAnotherKeyIsAWrongAnswer(t *testing.T) {
	value := appendValue(nil, []byte("a"), 7, ValueBytes, rand.New(rand.NewPCG(1, 2)))
	counter, err := ParseValue([]byte("a"), value)
	require.NoError(t, err)
	require.EqualValues(t, 7, counter)
	for _, row := range [][2][]byte{{[]byte("b"), value}, {[]byte("a"), value[:99]}, {[]byte("a"), nil}} {
		_, err := ParseValue(row[0], row[1])
		require.ErrorIs(t, err, ErrWrongAnswer)
	}
}

func TestMixedValuesSpanAllowedSizes(t *testing.T) {
	transaction := newTestTransaction(t, Spec{Name: Mixed, PlayerCount: 1000})
	low, high := math.MaxInt, 0
	for range 300_000 {
		length := transaction.drawValueLength()
		low, high = min(low, length), max(high, length)
	}
	require.Equal(t, minValueBytes, low)
	require.InDelta(t, seqkv.MaxValueBytes-16<<10, high, 16<<10)
}

func TestZipfMatchesExactProbabilities(t *testing.T) {
	const rankCount, sampleCount = 1000, 1_000_000
	for _, exponent := range []float64{playerExponent, counterExponent} {
		distribution, random := newZipf(rankCount, exponent), rand.New(rand.NewPCG(3, 4))
		var counts [rankCount]float64
		for range sampleCount {
			counts[distribution.drawRank(random)]++
		}
		var totalWeight, chiSquare float64
		for rank := range rankCount {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank, actual := range counts {
			expected := sampleCount * math.Pow(float64(rank+1), -exponent) / totalWeight
			chiSquare += (actual - expected) * (actual - expected) / expected
		}
		require.Less(t, chiSquare, rankCount+4*math.Sqrt(2*rankCount), "exponent %g", exponent)
	}
}

func TestPermutationIsABijection(t *testing.T) {
	for _, count := range []int{200, 1000, 4096, 30_030} {
		permutation, seen := newPermutation(count, 9), map[int]bool{}
		for index := range count {
			seen[permutation.apply(index)] = true
		}
		require.Len(t, seen, count)
		require.Equal(t, count-1, slices.Max(slices.Collect(maps.Keys(seen))))
	}
}

func TestOnlineSetShiftsAtLoginRate(t *testing.T) {
	transaction := newTestTransaction(t, Spec{Name: Trade, PlayerCount: 1_000_000, OnlineCount: 200, LoginRate: 5})
	start, players := loadgen.Time(1_800_000_000*time.Second), map[int]bool{}
	for step, now := range []loadgen.Time{start, start.Add(10 * time.Second)} {
		for range 20_000 {
			players[transaction.workload.getPlayer(now, transaction.workload.playerRanks.drawRank(transaction.random))] = true
		}
		require.Len(t, players, 200+50*step)
	}
}

// fixedStore answers every read with the same items, so that only the workload allocates.
type fixedStore struct {
	Txn
	items []seqkv.Item
}

func (s *fixedStore) Put(_, _ []byte, _ ...seqkv.PutOption) {}

func (s *fixedStore) GetMany(_ context.Context, keys [][]byte) ([]seqkv.Item, error) {
	random := rand.New(&rand.PCG{})
	for index, key := range keys {
		s.items[index].Value = appendValue(s.items[index].Value[:0], key, 0, minValueBytes, random)
	}
	return s.items[:len(keys)], nil
}

func BenchmarkTrade(b *testing.B) {
	transaction := newTestTransaction(b, Spec{Name: Trade, PlayerCount: 1_000_000})
	store := &fixedStore{items: make([]seqkv.Item, maxReadCount)}
	b.ReportAllocs()
	for b.Loop() {
		transaction.Draw(0)
		if err := transaction.Run(b.Context(), store); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPlayerPrefixesKeepOrderBeyondEightDigits(t *testing.T) {
	var prefixes []string
	for _, player := range []int{0, 99_999_999, 100_000_000, shortPlayerCount - 1, shortPlayerCount, MaxPlayerCount - 1} {
		prefixes = append(prefixes, string(AppendPlayerPrefix(nil, player)))
	}
	require.Equal(t, []string{
		"player/00000000/", "player/99999999/", "player/A0000000/", "player/Z9999999/", "player/a0000000/", "player/mNJ99999/",
	}, prefixes)
}
