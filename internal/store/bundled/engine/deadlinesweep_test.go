package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
)

func TestObsoleteDeadlinesFreeTheirSpace(t *testing.T) {
	const keyCount, keyBytes, refreshCount = 500, 1000, 32
	e, source := openEngine(t, Options{IsSpaceLow: func() bool { return true }}), rand.NewChaCha8([32]byte{})
	e.SetExpiresAtCheckpoints(true)
	writes := make([]store.Write, keyCount)
	for index := range writes {
		writes[index] = makePut(make([]byte, keyBytes), nil)
		_, _ = source.Read(writes[index].Key)
	}
	setDeadlines := func(getDeadline func(index int) int) {
		for index := range writes {
			writes[index].ExpireTime = int64(1 + getDeadline(index))
		}
		applyWrites(t, e, writes...)
	}
	for round := range refreshCount {
		// The entries that stay valid are spread over the index.
		setDeadlines(func(index int) int { return (index + round) % refreshCount })
	}
	makeCheckpoint(t, e)
	// This makes entries valid again that are obsolete in the checkpoint.
	setDeadlines(func(index int) int { return (index + refreshCount - 1 - index%2) % refreshCount })

	waitUntil(t, func() bool { return e.db.Metrics().Total().TablesSize < keyCount*keyBytes*refreshCount/4 })
	entries := readExpiryIndex(t, reopenEngine(t, e))
	for index, write := range writes {
		_, isFound := slices.BinarySearchFunc(entries, store.AppendExpiryEntry(nil, write.ExpireTime, write.Key), bytes.Compare)
		require.True(t, isFound, "key %d has no entry in the expiry index", index)
	}
}
