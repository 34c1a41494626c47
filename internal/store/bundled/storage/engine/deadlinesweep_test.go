package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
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

func TestSweepOnAFullDiskWaitsForCompactions(t *testing.T) {
	const keyCount, keyBytes = 16_000, 1000
	e := openEngine(t, Options{IsSpaceLow: func() bool { return true }, tableBytes: 1 << 20})
	e.SetExpiresAtCheckpoints(true)
	source, puts := rand.NewChaCha8([32]byte{}), make([]store.Write, keyCount)
	var deletes []store.Write
	for index := range puts {
		puts[index] = makePut(make([]byte, keyBytes), nil)
		puts[index].ExpireTime = int64(1 + index)
		if _, _ = source.Read(puts[index].Key); index%3 == 0 {
			deletes = append(deletes, store.Write{Kind: txn.MutationDelete, Key: puts[index].Key})
		}
	}
	getIndexBytes := func() uint64 {
		byteCount, err := e.estimateSpanBytes(deadlineKeyspace.getBounds())
		require.NoError(t, err)
		return byteCount
	}
	applyWrites(t, e, puts...)
	makeCheckpoint(t, e)
	// No compaction frees an entry while the snapshot is open.
	snapshot, indexBytes := e.db.NewSnapshot(), getIndexBytes()
	applyWrites(t, e, deletes...)
	makeCheckpoint(t, e)
	waitUntil(t, func() bool { return getIndexBytes() > indexBytes+1<<20 })
	time.Sleep(garbagePollInterval)
	peakBytes := getIndexBytes()
	require.NoError(t, snapshot.Close())
	require.Less(t, peakBytes, indexBytes*5/4)
	waitUntil(t, func() bool { return getIndexBytes() < indexBytes*9/10 })
}
