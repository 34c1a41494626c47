package convert

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

func marshal(t testing.TB, message Message) []byte {
	data, err := message.MarshalVT()
	require.NoError(t, err)
	return data
}

func FuzzDirectDecoding(f *testing.F) {
	key, id := []byte("key"), txn.NewID(1e15)
	put := txn.Mutation{Kind: txn.MutationPut, Key: key, Value: bytes.Repeat(key, 50)}
	read := marshal(f, EncodeReadRequest(txn.ReadRequest{Keys: [][]byte{key, {}}, HasReadVersion: true}))
	commit := marshal(f, EncodeTransaction(&txn.Transaction{
		ID: id, IdempotencyKey: []byte{}, ReadVersion: 300, HasReadVersion: true, ReadKeys: [][]byte{key, key},
		Mutations: []txn.Mutation{put, {Kind: txn.MutationPut, Key: key}}, Background: true, FirstAttempt: true,
	}))
	require.NotNil(f, DecodeSimpleRead(read))
	commit = append(commit, marshal(f, &seqkvv1.CommitRequest{TimeoutMs: 250})...)
	simpleCommit, _ := DecodeSimpleCommit(commit)
	require.NotNil(f, simpleCommit)
	for _, data := range [][]byte{read, commit} {
		f.Add(append(bytes.Clone(data), data...))
		for length := range len(data) + 1 {
			f.Add(data[:length])
		}
	}
	f.Add(marshal(f, EncodeReadRequest(txn.ReadRequest{Keys: [][]byte{key}, SnapshotID: "1"})))
	for _, transaction := range []txn.Transaction{
		{IdempotencyKey: key, IdempotencyTTL: time.Hour},
		{ReadRanges: []txn.Range{{Start: key}}},
		{Conditions: []txn.Condition{{Kind: txn.ConditionExists, Key: key}}},
		{Mutations: []txn.Mutation{put, {Kind: txn.MutationDelete, Key: key}}},
		{Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: key, TTL: time.Hour}}},
	} {
		transaction.ID = id
		f.Add(marshal(f, EncodeTransaction(&transaction)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual := DecodeSimpleRead(data); actual != nil {
			var message seqkvv1.ReadRequest
			require.NoError(t, message.UnmarshalVTUnsafe(data))
			require.Equal(t, DecodeReadRequest(&message), *actual)
		}
		if actual, timeout := DecodeSimpleCommit(data); actual != nil {
			var message seqkvv1.CommitRequest
			require.NoError(t, message.UnmarshalVTUnsafe(data))
			expected, err := DecodeTransaction(&message)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.Equal(t, message.TimeoutMs, timeout)
		}
	})
}

func TestSimpleReadResponseEqualsGeneratedEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func(bitCount int) uint64 { return random.Uint64() >> (64 - random.IntN(bitCount+1)) }
	for range 1000 {
		response := &txn.ReadResponse{ReadVersion: drawNumber(64), TransactionID: txn.NewID(1e15)}
		response.ExpiryClockLag = int64(drawNumber(40))
		for range random.IntN(4) {
			response.Entries = append(response.Entries, txn.Item{
				Key:     bytes.Repeat([]byte("k"), int(drawNumber(9))),
				Value:   bytes.Repeat([]byte("v"), int(drawNumber(15))),
				Version: drawNumber(64), Exists: drawNumber(2) > 0,
			})
		}
		message := NewSimpleReadResponse(response)
		actual := make([]byte, message.SizeVT())
		length, err := message.MarshalToSizedBufferVT(actual)
		require.NoError(t, err)
		require.Equal(t, marshal(t, EncodeReadResponse(response)), actual[len(actual)-length:])
	}
	require.Nil(t, NewSimpleReadResponse(&txn.ReadResponse{Entries: []txn.Item{{ExpireTime: 1}}}))
}
