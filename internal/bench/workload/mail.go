package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv"
)

const (
	// mailPerTransaction is the number of keys that SendMail inserts.
	mailPerTransaction = 500
	// MailTransactionBytes is the size of their keys and values.
	MailTransactionBytes = mailPerTransaction * (len(mailPrefix+"00000000/0000000000000000") + minValueBytes)

	mailPrefix = "bench/mail/"
	// mailCountKey has the number of keys under mailPrefix.
	mailCountKey = "bench/mail-count"
	mailTTL      = 30 * 24 * time.Hour
)

// SendMail is the transaction of the job in the bulk-job workload: blind writes of new keys, with a TTL, under random
// players.
func SendMail(tx *seqkv.Txn, playerCount int, random *rand.Rand) {
	var key, value []byte
	for range mailPerTransaction {
		key = fmt.Appendf(key[:0], "%s%08d/%016x", mailPrefix, random.IntN(playerCount), random.Uint64())
		value = appendValue(value[:0], key, 0, minValueBytes, random)
		tx.Put(key, value, seqkv.WithTTL(mailTTL))
	}
	tx.Add([]byte(mailCountKey), mailPerTransaction)
}
