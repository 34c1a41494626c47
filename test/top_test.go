//go:build unix

package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/test/harness"
)

// generateBusyKeys reads and writes 250 KB without a conflict, and causes one on a small key. It accesses other keys
// more often than those.
func generateBusyKeys(ctx context.Context, db *seqkv.DB) error {
	request := seqkv.ReadRequest{Keys: [][]byte{[]byte("small/a"), []byte("small/b")}}
	snapshot, err := db.Read(ctx, request)
	if err != nil {
		return err
	}
	request.Keys = append(request.Keys, []byte("map/1"))
	for _, key := range []string{"save/1", "small/a", "small/a", "contended/1"} {
		value := make([]byte, map[string]int{"save/1": 250_000}[key])
		put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(key), Value: value}
		if _, err := db.Commit(ctx, &seqkv.Transaction{ID: db.NewID(), Mutations: []seqkv.Mutation{put}}); err != nil {
			return err
		}
	}
	if _, err := db.Read(ctx, request); err != nil {
		return err
	}
	_, err = db.Commit(ctx, &seqkv.Transaction{
		ID: db.NewID(), ReadVersion: snapshot.ReadVersion, HasReadVersion: true, ReadKeys: [][]byte{[]byte("contended/1")},
		Mutations: []seqkv.Mutation{{Kind: seqkv.MutationDelete, Key: []byte("small/b")}},
	})
	return err
}

func checkTop(top *seqkv.Top, prefix string, expectedStages ...string) error {
	var stages []string
	for _, stage := range top.Stages {
		stages = append(stages, stage.Name)
	}
	isConflicting := func(row *seqkvv1.Top_Usage) bool { return row.ConflictsPerSecond > 0 }
	switch {
	case len(top.Keys) == 0 || len(top.Prefixes) == 0 || string(top.Prefixes[0].Key) != prefix ||
		string(top.Keys[0].Key) != prefix+"1":
		return fmt.Errorf("the first rows are not under %q: %v", prefix, top)
	case isConflicting(top.Keys[0]) != (prefix == "contended/"):
		return fmt.Errorf("the conflicts under %q are wrong: %v", prefix, top)
	case !isConflicting(top.Keys[0]) &&
		top.Keys[0].BytesPerSecond < 249_000*(top.Keys[0].ReadsPerSecond+top.Keys[0].WritesPerSecond)/2:
		return fmt.Errorf("the bytes under %q are too few: %v", prefix, top)
	case slices.ContainsFunc(expectedStages, func(name string) bool { return !slices.Contains(stages, name) }):
		return fmt.Errorf("stages are %q, expected %q", stages, expectedStages)
	}
	return nil
}

// TestTopShowsRequestsOfEveryNode generates the load on an embedded node and asks a node process, and the reverse.
func TestTopShowsRequestsOfEveryNode(t *testing.T) {
	t.Parallel()
	for name, generatorIndex := range map[string]int{"sharded": 3, "postgres": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[name](t)
			generator, observer := cluster.Clients[generatorIndex].DB, cluster.Clients[3-generatorIndex].DB
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte("map/1"), Value: make([]byte, 250_000)}
				_, err := generator.Commit(ctx, &seqkv.Transaction{ID: generator.NewID(), Mutations: []seqkv.Mutation{put}})
				return err
			}))
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				if err := generateBusyKeys(ctx, generator); err != nil {
					return err
				}
				for _, prefix := range []string{"map/", "save/", "contended/"} {
					top, err := observer.GetTop(ctx, seqkv.TopRequest{Prefix: []byte(prefix)})
					if err == nil {
						err = checkTop(top, prefix, "read", "large_read", "enqueue", "queue", "commit")
					}
					if err != nil {
						return err
					}
					if prefix == "map/" && top.Keys[0].ReadsPerSecond == 0 {
						return fmt.Errorf("the large read is missing: %v", top)
					}
				}
				status, err := observer.GetStatus(ctx)
				if err == nil && (len(status.HotKeys) != 1 || string(status.HotKeys[0].Key) != "contended/1") {
					return fmt.Errorf("hot keys are %v, expected contended/1", status.HotKeys)
				}
				return err
			}))
		})
	}
}
