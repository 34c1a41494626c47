package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// deferWrite returns the ID of an entry that the holder n has deferred, and whose request to resend it still withholds.
func (n *node) deferWrite() txn.ID {
	write := txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: counterKey}}}
	n.enqueue(0, write)
	n.enqueue(0, write)
	// With 64 reads, the first conflict reserves the keys exclusively.
	reader := newRead(counterKey, 1)
	for index := range 64 {
		reader.ReadKeys = append(reader.ReadKeys, fmt.Append(nil, index))
	}
	n.enqueue(0, reader)
	n.waitForVerdicts(time.Second, 3)

	write.ID = txn.NewID(n.Now())
	n.change(func() { n.store.Enqueue(0, txn.EncodeEntry(&write, 1), n.Now()) })
	n.waitUntil(time.Second, func() bool { return n.store.Coverage["deferred"] == 1 })
	synctest.Wait()
	n.change(func() { require.Len(n.t, n.verdicts, 3, "the request to resend is not withheld") })
	return write.ID
}

func (n *node) waitForResendRequest(id txn.ID) {
	n.t.Helper()
	n.waitUntil(timing.ResponseTimeout, func() bool {
		return slices.ContainsFunc(n.verdicts, func(verdict txn.Record) bool {
			return verdict.ID() == id && verdict.Status() == txn.StatusDeferred
		})
	})
}

// Each of the two requests would hide the omission of the other from a node.
func TestHolderAndSuccessorRequestResendAtHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startDeferringCluster(t)
		holder, successor := c.startNode(1), c.startNode(1)
		id := holder.deferWrite()
		holder.member.Shutdown(t.Context())
		holder.waitForResendRequest(id)
		successor.waitForResendRequest(id)
	})
}
