package recipes

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestExpiredListingIsReturnedAndExported(t *testing.T) {
	db := seqkvtest.StartCluster(t).DB
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var members errgroup.Group
	var exported []*seqkv.Event
	for range 2 {
		members.Go(func() error { return ReturnExpiredListings(ctx, db) })
	}
	members.Go(func() error {
		return ExportChanges(ctx, db, func(events []*seqkv.Event) error { exported = events; stop(); return nil })
	})
	require.Eventually(t, func() bool {
		statuses, _ := db.ListConsumers(ctx, "")
		return len(statuses) == 2
	}, time.Minute, 10*time.Millisecond)
	commit(t, db, func(tx *seqkv.Txn) {
		tx.Put([]byte("listing/shield"), []byte("bob/wood"), seqkv.WithTTL(time.Millisecond))
		tx.Delete([]byte("listing/shield"))
		tx.Put([]byte("listing/sword"), []byte("alice/iron"), seqkv.WithTTL(time.Millisecond))
	})
	require.ErrorIs(t, members.Wait(), context.Canceled)
	require.Equal(t, map[string]string{"player/alice/item/sword": "iron"}, listValues(t, db, "player/"))
	require.Equal(t, "iron", string(exported[0].Changes[0].Value))
}
