package seqkv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/overlay"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// Get reads key. An absent key is not an error: check Item.Exists. An Item that this transaction
// wrote has Version 0.
func (tx *Txn) Get(ctx context.Context, key []byte) (Item, error) {
	items, err := tx.GetMany(ctx, [][]byte{key})
	if err != nil {
		return Item{}, err
	}
	return items[0], nil
}

// GetMany reads keys in one round trip and returns their items in the same order. The transaction
// conflicts if another one writes any of them first.
func (tx *Txn) GetMany(ctx context.Context, keys [][]byte) ([]Item, error) {
	if err := tx.beginCall(); err != nil {
		return nil, err
	}
	defer tx.endCall()
	if tx.err != nil {
		return nil, tx.err
	}
	if err := txn.ValidateKeys(keys); err != nil {
		return nil, tx.failAttempt(err)
	}
	if len(tx.request.Mutations) == 0 {
		return tx.fetchItems(ctx, keys)
	}

	writes := tx.updateWriteIndex()
	items := make([]Item, len(keys))
	var storedKeys [][]byte
	var storedIndexes []int
	for index, key := range keys {
		if writes.NeedsStoredValue(key) {
			storedKeys, storedIndexes = append(storedKeys, key), append(storedIndexes, index)
		} else {
			items[index].Key = bytes.Clone(key)
		}
	}
	storedItems, err := tx.fetchItems(ctx, storedKeys)
	if err != nil {
		return nil, err
	}
	for position, index := range storedIndexes {
		items[index] = storedItems[position]
	}
	for index := range items {
		if err := tx.applyOwnWrites(&items[index]); err != nil {
			return nil, err
		}
	}
	return items, nil
}

// fetchItems reads keys from the snapshot and adds them to the read set.
func (tx *Txn) fetchItems(ctx context.Context, keys [][]byte) ([]Item, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	// The items refer to this copy of the keys, which belongs to the caller afterwards.
	keyBytes := bytes.Join(keys, nil)
	tx.fetchKeys = tx.fetchKeys[:0]
	for _, key := range keys {
		tx.fetchKeys = append(tx.fetchKeys, keyBytes[:len(key):len(key)])
		keyBytes = keyBytes[len(key):]
		tx.request.ReadKeys = append(tx.request.ReadKeys, tx.copyBytes(key))
	}
	readsIdempotencyKey := tx.isIdempotencyKeyUnread && len(keys) < MaxOperations
	if readsIdempotencyKey {
		tx.fetchKeys = append(tx.fetchKeys, tx.request.IdempotencyKey)
	}
	response, err := tx.db.backend.Read(tx.markContext(ctx), ReadRequest{
		Keys: tx.fetchKeys, ReadVersion: tx.request.ReadVersion, HasReadVersion: tx.request.HasReadVersion,
		Background: tx.request.Background,
	})
	if err != nil {
		return nil, tx.failAttempt(err)
	}
	tx.adoptResponse(response)
	if readsIdempotencyKey {
		tx.checkIdempotencyKey(response.Entries[len(keys)])
		if tx.err != nil {
			return nil, tx.err
		}
	}
	return slices.Clip(response.Entries[:len(keys)]), nil
}

// adoptResponse makes the version of response the snapshot. It records the keys that had expired before the first
// attempt, which the node does not check for a read at a version. The keys that expire later are not recorded, so
// that the retries end.
func (tx *Txn) adoptResponse(response *ReadResponse) {
	isFirstRead := !tx.request.HasReadVersion
	tx.request.ReadVersion, tx.request.HasReadVersion = response.ReadVersion, true
	if tx.expiryCutoff == 0 {
		tx.expiryCutoff = tx.computeExpiryCutoff(response)
	}
	for _, item := range response.Entries {
		if !isFirstRead && item.ExpireTime != 0 && item.ExpireTime <= tx.expiryCutoff {
			tx.expiredItems = append(tx.expiredItems,
				Item{Key: bytes.Clone(item.Key), Version: item.Version, ExpireTime: item.ExpireTime})
		}
	}
}

func (tx *Txn) computeExpiryCutoff(response *ReadResponse) int64 {
	return response.GetExpiryClock() - (time.Since(tx.startTime) + clustertime.MaxError).Microseconds()
}

// checkExpiredItems fails an attempt that sends no commit if the sequencer agrees that one of tx.expiredItems has
// expired. It has all of them deleted, so that one retry is enough.
func (tx *Txn) checkExpiredItems(ctx context.Context) (expiryErr error) {
	// Each read waits for a commit. Protocol versions 5 and 6 ignore KeysOnly, and then the reply for fallbackKeysPerRead keys
	// is below txn.MaxReadBytes with any values.
	const fallbackKeysPerRead = 100
	keysPerRead := 1000
	for offset := 0; offset < len(tx.expiredItems); {
		items := tx.expiredItems[offset:min(offset+keysPerRead, len(tx.expiredItems))]
		offset += len(items)
		if !slices.ContainsFunc(items, func(item Item) bool { return item.ExpireTime <= tx.expiryCutoff }) {
			continue
		}
		keys := make([][]byte, len(items))
		for index, item := range items {
			keys[index] = item.Key
		}
		// A fresh read waits for the deletion of the keys that have expired by the sequencer's clock.
		fresh, err := tx.db.backend.Read(ctx, ReadRequest{Keys: keys, KeysOnly: true})
		if errors.Is(err, ErrInvalidArgument) && len(items) > fallbackKeysPerRead {
			offset, keysPerRead = offset-len(items), fallbackKeysPerRead
			continue
		}
		if err != nil {
			return tx.failAttempt(err)
		}
		// The cutoff from a scan over gRPC is too late by the lag of the expiry clock.
		tx.expiryCutoff = min(tx.expiryCutoff, tx.computeExpiryCutoff(fresh))
		if !slices.EqualFunc(items, fresh.Entries, func(item, current Item) bool {
			return item.ExpireTime > tx.expiryCutoff || item.Version == current.Version
		}) {
			expiryErr = tx.failAttempt(ErrSnapshotExpired.Withf("snapshot has a key that expired before the transaction began"))
		}
	}
	return expiryErr
}

// markContext keeps the first request from waiting for admission if the transaction has already waited, or if it is
// a retry, whose keys the sequencer reserves.
func (tx *Txn) markContext(ctx context.Context) context.Context {
	if !tx.request.HasReadVersion && (tx.isRetry || tx.reservation != nil) {
		return node.MarkReserved(ctx, tx.reservation)
	}
	return ctx
}

func (tx *Txn) decideLocally(outcome *Outcome) error {
	tx.localOutcome, tx.err = outcome, &OutcomeError{Outcome: outcome}
	return tx.err
}

func (tx *Txn) decideFailure(failure *Failure) error {
	return tx.decideLocally(&Outcome{Status: StatusConditionFailed, Failures: []Failure{*failure}})
}

func (tx *Txn) failAttempt(err error) error {
	// An embedded node keeps nothing of a refused request, and an overload has many of those.
	isReusable := tx.db.node != nil && errors.Is(err, ErrOverloaded)
	tx.err, tx.mayBeInUse = err, tx.mayBeInUse || !isReusable
	return err
}

func (tx *Txn) updateWriteIndex() *overlay.Index {
	if tx.writes == nil {
		tx.writes = &overlay.Index{}
	}
	tx.writes.Update(tx.request.Mutations)
	return tx.writes
}

// applyOwnWrites lays the transaction's mutations over item, the stored state of its key. If an
// add fails on this snapshot, so does the transaction.
func (tx *Txn) applyOwnWrites(item *Item) error {
	if failure := tx.writes.ApplyTo(item); failure != nil {
		return tx.decideFailure(failure)
	}
	return nil
}
