//go:build unix

package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/erase"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// commitRecorded returns the version of transaction, which is part of the history.
func commitRecorded(ctx context.Context, node *workload.Client, transaction *history.Transaction) (uint64, error) {
	operation := node.Commit(ctx, node.DB.NewID().String(), transaction)
	if operation.Outcome == nil || operation.Outcome.Status != history.Committed {
		return 0, fmt.Errorf("transaction did not commit: %s", operation.ErrorText)
	}
	return operation.Outcome.Version, nil
}

// eraseMarker writes marker under erasedPrefix, unless that fails, and makes one attempt to erase it.
func eraseMarker(ctx context.Context, cluster *harness.Cluster, marker string) error {
	node := cluster.Clients[len(cluster.Clients)-1]
	if _, err := commitRecorded(ctx, node, newPut(erasedPrefix+marker[:4], marker)); err != nil {
		return err
	}
	stores, err := client.Open(ctx, client.Config{Endpoint: &wire.Endpoint{Name: "erase"}, Addresses: cluster.StoreAddresses})
	if err != nil {
		return err
	}
	defer stores.Close()
	_, err = erase.Run(ctx, stores, erase.Config{
		Ranges: []txn.Range{txn.PrefixRange([]byte(erasedPrefix))}, Timeout: harness.RecoveryTimeout, Progress: io.Discard,
		WatchDelay: time.Second,
		DeleteRanges: func(ctx context.Context, ranges []txn.Range) (uint64, error) {
			return commitRecorded(ctx, node, &history.Transaction{Mutations: []history.Mutation{
				{Kind: history.DeleteRange, Key: string(ranges[0].Start), End: string(ranges[0].End)},
			}})
		},
	})
	return err
}

// TestLongFaultsDuringErasures injects two rounds of faults into each erasure. That must harm no other key, and an erasure that
// succeeds must leave no marker. It has the flags of TestLongFaults.
func TestLongFaultsDuringErasures(t *testing.T) {
	if *faultDuration == 0 {
		t.Skip("set -fault-duration to run it")
	}
	for index, name := range strings.Split(*faultLayouts, ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, catalog := layouts[name](t)
			runFaults(t, cluster, *faultSeed+uint64(index), func(injector *harness.Injector) error {
				for deadline := time.Now().Add(*faultDuration); time.Now().Before(deadline); {
					if err := eraseDuringFaults(t, cluster, injector, catalog); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

func eraseDuringFaults(t *testing.T, cluster *harness.Cluster, injector *harness.Injector, catalog []harness.Fault) error {
	marker, start := rand.Text(), time.Now()
	var erasure sync.WaitGroup
	var eraseErr error
	erasure.Go(func() { eraseErr = eraseMarker(t.Context(), cluster, marker) })
	var err error
	for range 2 {
		if err == nil {
			err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
		}
	}
	erasure.Wait()
	t.Logf("erasure and faults took %s: %v", time.Since(start).Round(time.Second), eraseErr)
	if err == nil && eraseErr != nil {
		require.NoError(t, eraseMarker(t.Context(), cluster, marker))
	}
	for _, store := range cluster.Stores {
		if err == nil && store.DataDirectory != "" {
			assert.Empty(t, findMarkerFiles(t, store.DataDirectory, []byte(marker)), store.Name)
		}
	}
	return err
}
