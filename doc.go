// Package seqkv is the Go client of seqkv, a transactional key-value store.
//
// [Open] makes the calling process a node of a cluster, and [Dial] uses other nodes over the network.
// Both return a [DB], whose [DB.RunTransaction] runs a function as a serializable transaction:
//
//	outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
//		item, err := tx.Get(ctx, []byte("player/alice/item/sword"))
//		if err != nil {
//			return err
//		}
//		if !item.Exists {
//			return errItemMissing
//		}
//		tx.Delete(item.Key)
//		tx.Put([]byte("player/bob/item/sword"), item.Value)
//		tx.Add([]byte("player/bob/gold"), -50, seqkv.WithMin(0))
//		tx.Add([]byte("player/alice/gold"), 50)
//		return nil
//	}, seqkv.WithIdempotencyKey([]byte("trade/8812")))
//
// Package seqkvtest starts a cluster inside a test.
package seqkv
