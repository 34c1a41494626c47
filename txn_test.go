package seqkv

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/txn"
)

var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 'c'}), 1, 2)

func drawRange(t *rapid.T) Range {
	start, end := string(keyGenerator.Draw(t, "start")), string(keyGenerator.Draw(t, "end"))
	keyRange := Range{Start: []byte(min(start, end)), End: []byte(max(start, end))}
	if rapid.IntRange(0, 3).Draw(t, "isStartOpen") == 0 {
		keyRange.Start = nil
	}
	return keyRange
}

func formatItems(items []Item) (lines []string) {
	for _, item := range items {
		lines = append(lines,
			fmt.Sprintf("%q=%q version=%d exists=%t", item.Key, item.Value, item.Version, item.Exists))
	}
	return lines
}

// checkScan pages through a random range and compares the rows and the covered ranges with expected.
func checkScan(t *rapid.T, tx *Txn, expected modelState) {
	keyRange := drawRange(t)
	if rapid.Bool().Draw(t, "isEndOpen") {
		keyRange.End = nil
	}
	request := ScanRequest{
		Start: keyRange.Start, End: keyRange.End, Limit: rapid.IntRange(0, 3).Draw(t, "limit"),
		Reverse: rapid.Bool().Draw(t, "reverse"),
	}
	var items []Item
	for {
		page, err := tx.Scan(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, formatItems(expected.listItems(page.Covered, request.Reverse)), formatItems(page.Entries))
		lastRead := tx.request.ReadRanges[len(tx.request.ReadRanges)-1]
		require.Equal(t, fmt.Sprintf("%q", page.Covered), fmt.Sprintf("%q", lastRead))
		items = append(items, page.Entries...)
		if !page.More {
			break
		}
		require.Len(t, page.Entries, request.Limit)
		if request.Reverse {
			request.End = page.ContinueKey
		} else {
			request.Start = page.ContinueKey
		}
	}
	require.Equal(t, formatItems(expected.listItems(keyRange, request.Reverse)), formatItems(items))
}

func TestReadsEqualSerialExecution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		db, model := newModelDB()
		for index, key := range rapid.SliceOfN(keyGenerator, 0, 30).Draw(t, "storedKeys") {
			model.state.applyMutation(Mutation{Kind: MutationPut, Key: key, Value: fmt.Append(nil, index)},
				model.version)
		}
		expected := maps.Clone(model.state)
		// overwritten has the keys whose value no longer depends on the snapshot.
		var overwritten []Range
		_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
			recordMutation := func() {
				mutation := tx.request.Mutations[len(tx.request.Mutations)-1]
				expected.applyMutation(mutation, 0)
				if mutation.Kind == MutationDeleteRange {
					overwritten = append(overwritten, Range{Start: mutation.Key, End: mutation.End})
				} else if mutation.Kind != MutationAdd {
					overwritten = append(overwritten,
						Range{Start: mutation.Key, End: slices.Concat(mutation.Key, []byte{0})})
				}
			}
			t.Repeat(map[string]func(*rapid.T){
				"put": func(t *rapid.T) {
					tx.Put(keyGenerator.Draw(t, "key"), fmt.Append(nil, rapid.Int8().Draw(t, "value")))
					recordMutation()
				},
				"delete": func(t *rapid.T) { tx.Delete(keyGenerator.Draw(t, "key")); recordMutation() },
				"deleteRange": func(t *rapid.T) {
					keyRange := drawRange(t)
					tx.DeleteRange(keyRange.Start, keyRange.End)
					recordMutation()
				},
				"add": func(t *rapid.T) {
					tx.Add(keyGenerator.Draw(t, "key"), int64(rapid.Int8().Draw(t, "delta")), WithMax(100), WithClamp())
					recordMutation()
				},
				"get": func(t *rapid.T) {
					keys := rapid.SliceOfN(keyGenerator, 0, 4).Draw(t, "keys")
					items, err := tx.GetMany(t.Context(), keys)
					require.NoError(t, err)
					require.Len(t, items, len(keys))
					for index, key := range keys {
						item := expected[string(key)]
						item.Key = key
						require.Equal(t, formatItems([]Item{item}), formatItems(items[index:index+1]))
						containsKey := func(keyRange Range) bool { return keyRange.Contains(key) }
						if !slices.ContainsFunc(overwritten, containsKey) &&
							!slices.ContainsFunc(tx.request.ReadRanges, containsKey) {
							require.Contains(t, tx.request.ReadKeys, key)
						}
					}
				},
				"scan": func(t *rapid.T) { checkScan(t, tx, expected) },
			})
			return nil
		})
		require.NoError(t, err)
	})
}

func TestCallerMayReuseBuffers(t *testing.T) {
	db, model := newModelDB("a", "1")
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		buffer := []byte("a")
		item, err := tx.Get(t.Context(), buffer)
		require.NoError(t, err)
		buffer[0] = 'b'
		require.Equal(t, "a", string(item.Key))
		item.Key[0] = 'x'
		tx.Put(buffer, buffer)
		written, err := tx.Get(t.Context(), buffer)
		require.NoError(t, err)
		buffer[0], written.Value[0] = 'c', 'y'
		require.Equal(t, [][]byte{[]byte("a")}, tx.Request().ReadKeys)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "b", string(model.state["b"].Value))
}

func TestReadAfterFailingAddFailsTransaction(t *testing.T) {
	db, model := newModelDB("gold", "30")
	outcome, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		tx.Put([]byte("item"), nil)
		tx.Add([]byte("gold"), -50, WithMin(0))
		_, err := tx.Get(t.Context(), []byte("gold"))
		return err
	})
	require.ErrorIs(t, err, ErrConditionFailed)
	require.EqualError(t, err, `condition failed: mutations[1]: key "gold" is 30 and the sum is below min`)
	require.Equal(t, []Failure{{Reason: FailureBelowMin, Index: 1, Key: []byte("gold"), Version: 7, Number: 30}},
		outcome.Failures)
	require.Empty(t, model.committedIDs)
}

func TestScanSkipsDeletedRange(t *testing.T) {
	db, model := newModelDB("a", "first", "z", "last")
	for index := range 1000 {
		model.state.applyMutation(Mutation{Kind: MutationPut, Key: fmt.Append(nil, "m", index)}, 1)
	}
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		tx.DeleteRange([]byte("m"), []byte("n"))
		for _, reverse := range []bool{false, true} {
			page, err := tx.Scan(t.Context(), ScanRequest{Limit: 2, Reverse: reverse})
			require.NoError(t, err)
			require.Len(t, page.Entries, 2)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 4, model.scanCount)
}

func TestScanWithOwnWritesRespectsByteLimit(t *testing.T) {
	db, model := newModelDB()
	for index := range 20 {
		model.state.applyMutation(Mutation{
			Kind: MutationPut, Key: fmt.Append(nil, index), Value: make([]byte, MaxValueBytes),
		}, 1)
	}
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		tx.Delete([]byte("0"))
		page, err := tx.Scan(t.Context(), ScanRequest{})
		require.True(t, page.More)
		require.Len(t, page.Entries, MaxScanBytes/MaxValueBytes-1)
		return err
	})
	require.NoError(t, err)
}

func TestRepeatedReadsCountOnceTowardLimit(t *testing.T) {
	db, _ := newModelDB()
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		_, err := tx.GetMany(t.Context(), slices.Repeat([][]byte{[]byte("a"), []byte("b")}, MaxOperations/2))
		tx.Put([]byte("a"), nil)
		return err
	})
	require.NoError(t, err)
}

// constantBackend answers without allocating, so that only the allocations of Txn remain.
type constantBackend struct {
	backend
	response ReadResponse
	outcome  Outcome
}

func (b *constantBackend) NewID() ID { return txn.NewID(1e15) }

func (b *constantBackend) Read(context.Context, ReadRequest) (*ReadResponse, error) {
	return &b.response, nil
}

func (b *constantBackend) Commit(context.Context, *Transaction) (*Outcome, error) {
	return &b.outcome, nil
}

// BenchmarkTxn times the library alone. The time per key must not grow with the key count.
func BenchmarkTxn(b *testing.B) {
	for _, keyCount := range []int{12, 500, 5000} {
		db := &DB{
			backend: &constantBackend{
				response: ReadResponse{Entries: make([]Item, keyCount)}, outcome: Outcome{Status: StatusCommitted},
			},
		}
		keys, value := make([][]byte, keyCount), make([]byte, 100)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "player/%08d/item/1", index)
		}
		runBenchmark := func(name string, function func(*Txn) error) {
			b.Run(fmt.Sprintf("%s/keys=%d", name, keyCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if _, err := db.RunTransaction(b.Context(), function); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runBenchmark("trade", func(tx *Txn) error {
			_, err := tx.GetMany(b.Context(), keys)
			for _, key := range keys[:keyCount/2] {
				tx.Put(key, value)
			}
			return err
		})
		runBenchmark("readOwnWrites", func(tx *Txn) error {
			for _, key := range keys {
				tx.Put(key, value)
				if _, err := tx.Get(b.Context(), key); err != nil {
					return err
				}
			}
			return nil
		})
	}
}
