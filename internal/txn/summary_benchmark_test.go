package txn

import (
	"bytes"
	"fmt"
	"testing"
)

// BenchmarkSummary has the shape of a trade.
func BenchmarkSummary(b *testing.B) {
	transaction := Transaction{HasReadVersion: true}
	for index := range 12 {
		key := fmt.Appendf(nil, "player/%08d/item/%d", 1234567*(index%2+1), index)
		if transaction.ReadKeys = append(transaction.ReadKeys, key); index < 6 {
			transaction.Mutations = append(transaction.Mutations,
				Mutation{Kind: MutationPut, Key: key, Value: bytes.Repeat([]byte{1}, 100)})
		}
	}
	entry := EncodeEntry(&transaction, 1)
	var summarizer Summarizer
	var buffer []byte
	for b.Loop() {
		buffer, _ = summarizer.AppendSummary(buffer[:0], entry)
	}
}
