//go:build unix

package conformance

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/archivetest"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/seqkvtest"
)

// runGoHistory commits a labeled transaction. It returns the label that a watch shows, the rows of "p/" after and before
// that commit, and two pages of one entry from the history of "p/".
func runGoHistory(ctx context.Context, db *seqkv.DB) (finished result) {
	addLine := func(format string, arguments ...any) {
		finished.Lines = append(finished.Lines, fmt.Sprintf(format, arguments...))
	}
	outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Put([]byte("p/a"), []byte("new"))
		tx.Put([]byte("q/a"), []byte("other"))
		tx.DeleteRange([]byte("p/b"), []byte("q/"))
		return nil
	}, seqkv.WithLabel("tráde"))
	if err != nil {
		return newGoResult(nil, err)
	}
	prefix, event := []byte("p/"), &seqkv.Event{}
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: prefix, AfterVersion: outcome.Version - 1, HasAfterVersion: true})
	for err == nil && len(event.Changes) == 0 {
		event, err = watcher.Next(ctx)
	}
	if err != nil {
		return newGoResult(nil, err)
	}
	watcher.Close()
	addLine("%s", event.Label)
	for _, version := range []uint64{outcome.Version, outcome.Version - 1} {
		page, err := db.ScanAsOf(ctx, seqkv.ScanAsOfRequest{Prefix: prefix, Version: version, HasVersion: true})
		if err != nil {
			return newGoResult(nil, err)
		}
		for _, item := range page.Entries {
			addLine("%s=%s@%d", item.Key, item.Value, item.Version)
		}
	}
	request := seqkv.HistoryRequest{Prefix: prefix, Limit: 1}
	for range 2 {
		page, err := db.ReadHistory(ctx, request)
		if err != nil {
			return newGoResult(nil, err)
		}
		entry := page.Entries[0]
		request.ContinueVersion = page.ContinueVersion
		addLine("%d %s through %d", entry.Version, entry.Label, page.EndVersion)
		for _, change := range entry.Changes {
			addLine("%s was %s", change.Key, change.Previous.Value)
		}
		for _, key := range entry.OtherKeys {
			addLine("%s", key)
		}
		for _, other := range entry.OtherRanges {
			addLine("%s to %s", other.Start, other.End)
		}
	}
	return finished
}

func TestHistoryHasLabelsPreviousValuesAndOtherKeysInScope(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		cluster := seqkvtest.StartCluster(t)
		db := archivetest.OpenNode(t, cluster)
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			for _, key := range []string{"p/a", "p/b", "q/b", "secret"} {
				tx.Put([]byte(key), []byte("old"))
			}
			tx.DeleteRange([]byte("s/"), []byte("s0"))
			return nil
		})
		require.NoError(t, err)
		policy, _ := frontendtest.NewPolicy(t, "read-write "+testToken+" prefix=p prefix=q")
		runWith := func(db *seqkv.DB) result {
			return tested.start(t, clientConfig{endpoints: []string{serve(t, tested, policy, db)}, token: testToken})(plan{ReadsHistory: true})
		}
		finished := runWith(db)
		require.Equal(t, []string{
			"tráde", "p/a=new@2", "p/a=old@1", "p/b=old@1",
			"2 tráde through 2", "p/a was old", "p/b was old", "p/b was ", "q/a", "p/b to q/",
			"1  through 2", "p/a was ", "p/b was ", "q/b",
		}, finished.Lines, finished.Message)
		require.Equal(t, seqkv.ErrIncompatible.Reason, runWith(cluster.DB).Reason)
	})
}
