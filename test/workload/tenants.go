package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/test/history"
)

// A tenant is a copy of the players' keys under its own prefix. Enough tenants exceed the row cache.
const (
	// Values of tenants are on both sides of the 2 KiB above which the row cache uses overflow pages.
	minTenantValueBytes = 512
	maxTenantValueBytes = 2560
	tenantValueCount    = 1 << 14
	// TenantBytes is the mean size of the values of one tenant.
	TenantBytes = playerCount * itemCount * (minTenantValueBytes + maxTenantValueBytes) / 2

	// sharedTenantInterval is how long all workers agree on one tenant.
	sharedTenantInterval = 50 * time.Millisecond
	// sharedTenantStride is a prime that separates consecutive shared tenants.
	sharedTenantStride = 7919
	loadConcurrency    = 8
)

// getTenantValues returns random values, which do not compress.
var getTenantValues = sync.OnceValue(func() []string {
	source := rand.NewChaCha8([32]byte{})
	random, values := rand.New(source), make([]string, tenantValueCount)
	for index := range values {
		value := make([]byte, minTenantValueBytes+random.IntN(maxTenantValueBytes-minTenantValueBytes))
		_, _ = source.Read(value) // ChaCha8 never returns an error.
		values[index] = string(value)
	}
	return values
})

func getTenantPrefix(tenant int) string { return fmt.Sprintf("member/tenant/%05d/", tenant) }

// buildTenantWrite returns a transaction that writes every item of the tenant of g.
func (g generator) buildTenantWrite() *history.Transaction {
	transaction := &history.Transaction{}
	for index := range playerCount * itemCount {
		key := g.tenantPrefix + GetPlayerPrefix(index/itemCount) + "item/" + strconv.Itoa(index%itemCount)
		transaction.Mutations = append(transaction.Mutations,
			history.Mutation{Kind: history.Put, Key: key, Value: pickOne(g, getTenantValues()...)})
	}
	return transaction
}

// LoadTenants commits the items of tenantCount tenants.
func LoadTenants(ctx context.Context, clients []*Client, tenantCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for tenant := range tenantCount {
		client := clients[tenant%len(clients)]
		g := generator{Rand: rand.New(rand.NewPCG(uint64(tenant), 0)), tenantPrefix: getTenantPrefix(tenant)}
		transaction := g.buildTenantWrite()
		group.Go(func() error {
			for {
				id := client.recorder.NewID(0)
				commit, err := RetryCall(ctx, func() history.Operation { return client.Commit(ctx, id, transaction) })
				switch {
				case err != nil:
					return err
				case commit.Outcome == nil:
					return fmt.Errorf("load tenant %d: %s", tenant, commit.ErrorText)
				case commit.Outcome.Status == history.Committed:
					return nil
				}
			}
		})
	}
	return group.Wait()
}

// switchTenant selects the keys of the next scenario: those without a tenant, those of a random
// tenant, or those of a tenant that the other workers use too, so that cache misses race with writes.
func (w *worker) switchTenant(tenantCount int) {
	switch choice := w.IntN(100); {
	case choice < 20:
		w.tenantPrefix = ""
	case choice < 60:
		w.tenantPrefix = getTenantPrefix(
			int(w.home.recorder.Now()/sharedTenantInterval) * sharedTenantStride % tenantCount)
	default:
		w.tenantPrefix = getTenantPrefix(w.IntN(tenantCount))
		// Deletes and short values would otherwise shrink the data.
		if w.hasChance(4) && w.home.recorder.hasClusterTime() {
			w.submitTransaction(w.buildTenantWrite())
		}
	}
}
