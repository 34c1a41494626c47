package storetest

import (
	"fmt"
	"strings"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// ExceedIdleFeedBytes applies batches until the log is longer than what is kept without a feed.
func (d *Driver) ExceedIdleFeedBytes() {
	value := strings.Repeat("v", txn.MaxValueBytes)
	const valuesPerBatch = 4
	for range store.IdleFeedBytes / txn.MaxValueBytes / valuesPerBatch * 5 / 4 {
		var decisions []*Decision
		for index := range valuesPerBatch {
			decisions = append(decisions, d.NewWinner(Put(fmt.Sprint("large/", index), value)))
		}
		d.Apply(decisions...)
	}
}
