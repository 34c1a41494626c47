package txn

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
)

var sampleID = ID{0x01, 0x9b, 0, 0, 0, 1, 0x70, 2, 0x80, 3, 4, 5, 6, 7, 8, 9}

func newSampleTransaction() *Transaction {
	return &Transaction{
		ID: sampleID, IdempotencyKey: []byte("trade/1"), ReadVersion: 300, HasReadVersion: true,
		ReadKeys:   [][]byte{[]byte("player/1/a"), []byte("player/1/b"), []byte("player")},
		ReadRanges: []Range{{Start: []byte("player/2/"), End: []byte("player/20")}, {Start: []byte("z")}},
		Conditions: []Condition{
			{Kind: ConditionVersion, Key: []byte("a"), Version: 7}, {Kind: ConditionExists, Key: []byte("b")},
			{Kind: ConditionAbsent, Key: []byte("c")},
			{Kind: ConditionValue, Key: []byte("d"), Value: bytes.Repeat([]byte("v"), 21)},
		},
		Mutations: []Mutation{
			{Kind: MutationPut, Key: []byte("e"), Value: bytes.Repeat([]byte("w"), 20)},
			{Kind: MutationPut, Key: []byte("f"), Value: []byte{}},
			{Kind: MutationDelete, Key: []byte("g")},
			{Kind: MutationDeleteRange, Key: []byte("h"), End: []byte("hz")},
			{Kind: MutationAdd, Key: []byte("i"), Delta: -5, HasMin: true, HasMax: true, Max: 9, Clamp: true},
		},
	}
}

var sampleOutcomes = map[string]*Outcome{
	"committed": {
		Status: StatusCommitted, Version: 301, CommitTime: 1_800_000_000_000_000,
		AddResults: []AddResult{{Index: 4, Number: -3}},
	},
	"key": {Status: StatusConflict, Conflict: &Conflict{Reason: ConflictKey, Key: []byte("a"), Version: 299}},
	"range": {
		Status:   StatusConflict,
		Conflict: &Conflict{Reason: ConflictRange, Range: Range{Start: []byte("a"), End: []byte("b")}, Version: 2},
	},
	"winner_v2": {
		Status:   StatusConflict,
		Conflict: &Conflict{Reason: ConflictKey, Key: []byte("a"), Version: 299, WinnerID: ID{7}},
	},
	"too_old": {Status: StatusConflict, Conflict: &Conflict{Reason: ConflictTooOld}},
	"failed": {Status: StatusConditionFailed, Failures: []Failure{
		{Reason: FailureKeyExists, Index: 2, Key: []byte("c"), Version: 4},
		{Reason: FailureBelowMin, Index: 4, Key: []byte("i"), Number: 1},
	}},
	"duplicate": {Status: StatusDuplicate, Version: 17},
	"aborted":   {Status: StatusAborted},
}

func encodeOutcome(outcome *Outcome) Record {
	return AppendRecord(nil, sampleID, Hash{1, 2, 3}, outcome.Status, outcome.Version, outcome.CommitTime,
		AppendDetail(nil, outcome))
}

func TestEntryFormatIsFrozen(t *testing.T) {
	entry := EncodeEntry(newSampleTransaction(), 42)
	golden.Check(t, "entry_v1", entry)
	golden.Check(t, "query_v1", EncodeQuery(sampleID, 42))
	var actual Transaction
	require.NoError(t, new(Decoder).Decode(entry, &actual))
	require.Equal(t, newSampleTransaction(), &actual)
	require.Equal(t, uint64(42), entry.Origin())
	require.Equal(t, entry.Hash(), EncodeEntry(&actual, 43).Hash(), "the hash must not depend on the node")
}

func TestSummaryReplacesOnlyLongValues(t *testing.T) {
	entry := EncodeEntry(newSampleTransaction(), 42)
	summary, err := new(Summarizer).AppendSummary(nil, entry)
	require.NoError(t, err)
	golden.Check(t, "summary_v1", summary)
	var actual Transaction
	require.NoError(t, new(Decoder).Decode(summary, &actual))
	expected := newSampleTransaction()
	require.NotEqual(t, expected.Conditions[3].Value, actual.Conditions[3].Value)
	expected.Conditions[3].Value = AppendValueSummary(nil, expected.Conditions[3].Value)
	require.Equal(t, expected, &actual)
	require.Equal(t, entry.Hash(), Entry(summary).Hash())
}

func TestRecordFormatIsFrozen(t *testing.T) {
	for name, outcome := range sampleOutcomes {
		record := encodeOutcome(outcome)
		golden.Check(t, "record_"+name, record)
		actual, err := record.Decode()
		require.NoError(t, err)
		expected := *outcome
		expected.ID = sampleID
		require.Equal(t, &expected, actual, name)
	}
}

func TestTruncatedEntryIsRefused(t *testing.T) {
	entry := EncodeEntry(newSampleTransaction(), 42)
	for length := range entry {
		require.ErrorIs(t, new(Decoder).Decode(entry[:length], &Transaction{}), ErrMalformed, "length %d", length)
		require.ErrorIs(t, new(Decoder).DecodeWrites(entry[:length], &Transaction{}), ErrMalformed, "length %d", length)
	}
}

// The keys share prefixes of all lengths, on both sides of shortKeyBytes, and one Decoder holds all transactions.
func TestDecodeWritesEqualsDecodeWithoutReads(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), []byte{}
	newKey := func() []byte {
		key = bytes.Clone(key[:random.IntN(len(key)+1)])
		for range random.IntN(shortKeyBytes) {
			key = append(key, byte(random.Uint32()))
		}
		return key
	}
	var full, writesOnly Decoder
	expected, actual := make([]Transaction, 2000), make([]Transaction, 2000)
	for index := range expected {
		transaction := &Transaction{ID: sampleID, IdempotencyKey: newKey()}
		transaction.ReadKeys = [][]byte{newKey(), newKey()}[random.IntN(3):]
		transaction.ReadRanges = []Range{{Start: newKey(), End: newKey()}}[random.IntN(2):]
		transaction.Conditions = []Condition{{Kind: ConditionValue, Key: newKey(), Value: key}}[random.IntN(2):]
		transaction.Mutations = []Mutation{{Kind: MutationDeleteRange, Key: newKey(), End: newKey()}}[random.IntN(2):]
		entry := EncodeEntry(transaction, 42)
		require.NoError(t, full.Decode(entry, &expected[index]))
		require.NoError(t, writesOnly.DecodeWrites(entry, &actual[index]))
		expected[index].ReadKeys, expected[index].ReadRanges, expected[index].Conditions = nil, nil, nil
	}
	require.Equal(t, expected, actual)
}

func TestValidateNamesFieldAndLimit(t *testing.T) {
	for expected, change := range map[string]func(*Transaction){
		"is not a UUIDv7":      func(x *Transaction) { x.ID[6] = 0x40 },
		"require read_version": func(x *Transaction) { x.HasReadVersion = false },
		"read_keys[1]: key has 1025 bytes, limit is 1024": func(x *Transaction) {
			x.ReadKeys[1] = make([]byte, 1025)
		},
		"conditions[0]: key is empty": func(x *Transaction) { x.Conditions[0].Key = nil },
		"mutations[0]: value has 262145 bytes, limit is 262144": func(x *Transaction) {
			x.Mutations[0].Value = make([]byte, MaxValueBytes+1)
		},
		"mutations[3]: delete_range requires a non-empty end": func(x *Transaction) { x.Mutations[3].End = nil },
		"mutations[4]: min 10 is greater than max 9":          func(x *Transaction) { x.Mutations[4].Min = 10 },
		`read_ranges[0]: start "player/2/" is after end "player"`: func(x *Transaction) {
			x.ReadRanges[0].End = []byte("player")
		},
		"operations, limit is 10000": func(x *Transaction) {
			x.ReadKeys = make([][]byte, MaxOperations)
		},
		"bytes of keys and values, limit is 4194304": func(x *Transaction) {
			for range 16 {
				x.Mutations = append(x.Mutations,
					Mutation{Kind: MutationPut, Key: []byte("k"), Value: make([]byte, MaxValueBytes)})
			}
		},
	} {
		transaction := newSampleTransaction()
		require.NoError(t, transaction.Validate())
		change(transaction)
		require.ErrorIs(t, transaction.Validate(), ErrInvalidArgument)
		require.ErrorContains(t, transaction.Validate(), expected)
	}
}

func TestEvaluateAdd(t *testing.T) {
	for _, test := range []struct {
		value    string
		add      Mutation
		expected int64
		reason   FailureReason
	}{
		{"5", Mutation{Delta: -5, HasMin: true}, 0, FailureNone},
		{"5", Mutation{Delta: -6, HasMin: true}, 5, FailureBelowMin},
		{"5", Mutation{Delta: -6, HasMin: true, Clamp: true}, 0, FailureNone},
		{"5", Mutation{Delta: 6, HasMax: true, Max: 10}, 5, FailureAboveMax},
		{"5", Mutation{Delta: math.MaxInt64}, 5, FailureOverflow},
		{"5", Mutation{Delta: math.MaxInt64, HasMax: true, Max: 10, Clamp: true}, 10, FailureNone},
		{"-5", Mutation{Delta: math.MinInt64, HasMax: true, Max: 10, Clamp: true}, -5, FailureOverflow},
		{"-9223372036854775808", Mutation{Delta: 1}, math.MinInt64 + 1, FailureNone},
		{"", Mutation{Delta: 1}, 0, FailureNotInteger},
		{"000000000000000000001", Mutation{Delta: 1}, 0, FailureNotInteger},
	} {
		actual, reason := test.add.EvaluateAdd([]byte(test.value), true)
		require.Equal(t, test.reason, reason, "%+v", test)
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestNewIDIsDatedUUIDv7(t *testing.T) {
	id := NewID(1_800_000_000_123_456)
	parsed, err := ParseID(id.String())
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	require.Equal(t, int64(1_800_000_000_123_000), id.Time())
}

func TestPrefixRange(t *testing.T) {
	require.Equal(t, []byte("b"), PrefixRange([]byte("a\xff\xff")).End)
	require.Empty(t, PrefixRange([]byte("\xff")).End)
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add([]byte(EncodeEntry(newSampleTransaction(), 42)))
	f.Add([]byte(EncodeQuery(sampleID, 42)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Transaction
		err := new(Decoder).Decode(data, &first)
		require.Equal(t, err, new(Decoder).DecodeWrites(data, &second))
		if err != nil {
			return
		}
		require.Equal(t, first.Mutations, second.Mutations)
		require.NoError(t, new(Decoder).Decode(Entry(data).AppendWithBody(nil, &first), &second))
		require.Equal(t, first.Validate() == nil, second.Validate() == nil)
		require.Len(t, second.Mutations, len(first.Mutations))
	})
}

func FuzzDecodeRecord(f *testing.F) {
	for _, outcome := range sampleOutcomes {
		f.Add([]byte(encodeOutcome(outcome)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Record(data).Decode()
		if err != nil {
			return
		}
		second, err := encodeOutcome(first).Decode()
		require.NoError(t, err)
		second.ID = first.ID
		require.Equal(t, first, second)
	})
}
