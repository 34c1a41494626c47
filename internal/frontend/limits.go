package frontend

import (
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// DefaultBudgetBytes limits the memory of all calls, replies and events of authenticated clients.
	DefaultBudgetBytes = 512 << 20
	// MinBudgetBytes holds the largest read besides the watches, with its copies.
	MinBudgetBytes = 256 << 20
	// AdmissionTimeout refuses the first call of a transaction before its client takes 500 ms of silence for a failed node.
	AdmissionTimeout = 400 * time.Millisecond
	// MaxRequestBytes holds the largest valid request, a read of 10,000 keys of 1 KiB, in base64.
	MaxRequestBytes = 16 << 20
)

// ErrRequestTooLarge answers a request of more than MaxRequestBytes.
var ErrRequestTooLarge = txn.ErrInvalidArgument.Withf(
	"request exceeds the limit of %d bytes; a transaction is limited to %d bytes of keys and values",
	MaxRequestBytes, txn.MaxTransactionBytes)

const (
	// DecodedKeyBytes is the memory of an element of a list of keys, besides the key.
	DecodedKeyBytes = 32
	// decodedOperationBytes is that of any other operation, as a protobuf message and in a txn.Transaction.
	decodedOperationBytes = 256
)

// GetDecodedBytes returns the memory that transaction takes besides the bytes of its request.
func GetDecodedBytes(transaction *txn.Transaction) int {
	keyCount := len(transaction.ReadKeys)
	if script := transaction.Script; script != nil {
		keyCount += len(script.Keys) + len(script.Arguments)
	}
	return DecodedKeyBytes*keyCount +
		decodedOperationBytes*(len(transaction.ReadRanges)+len(transaction.Conditions)+len(transaction.Mutations))
}
