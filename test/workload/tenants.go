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

	// shortValueDivisor gives the values of Options.HasShortTenantValues 16 to 79 bytes.
	shortValueDivisor = 32

	// sharedTenantInterval is how long all workers agree on one tenant.
	sharedTenantInterval = 50 * time.Millisecond
	// sharedTenantStride is a prime that separates consecutive shared tenants.
	sharedTenantStride = 7919
	loadConcurrency    = 8
	maxLoginPlayers    = 4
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

func (g generator) pickTenantValue() string {
	value := pickOne(g, getTenantValues()...)
	if g.hasShortTenantValues {
		return value[:len(value)/shortValueDivisor]
	}
	return value
}

// buildTenantWrite returns a transaction that writes every item of the tenant of g.
func (g generator) buildTenantWrite() *history.Transaction {
	transaction := &history.Transaction{}
	for index := range playerCount * itemCount {
		key := g.tenantPrefix + GetPlayerPrefix(index/itemCount) + "item/" + strconv.Itoa(index%itemCount)
		transaction.Mutations = append(transaction.Mutations,
			history.Mutation{Kind: history.Put, Key: key, Value: g.pickTenantValue()})
	}
	return transaction
}

// LoadTenants commits the items of options.TenantCount tenants.
func LoadTenants(ctx context.Context, clients []*Client, options Options) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for tenant := range options.TenantCount {
		client := clients[tenant%len(clients)]
		g := generator{
			Rand: rand.New(rand.NewPCG(uint64(tenant), 0)), tenantPrefix: getTenantPrefix(tenant),
			hasShortTenantValues: options.HasShortTenantValues,
		}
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

// StartLogins reads the items of several players at once. They belong to random tenants, so that one read misses the
// cache on several shards.
func StartLogins(clients []*Client, seed uint64, tenantCount int) (stop func()) {
	return startWorkers(clients, seed, 2, 40*time.Millisecond, func(w *worker) {
		var keys []string
		for range 1 + w.IntN(maxLoginPlayers) {
			w.tenantPrefix = getTenantPrefix(w.IntN(tenantCount))
			prefix := w.pickPlayerPrefix()
			for _, item := range w.Perm(itemCount)[:pickOne(w.generator, 1, 2, itemCount)] {
				keys = append(keys, prefix+"item/"+strconv.Itoa(item))
			}
		}
		w.home.Read(context.Background(), keys, nil)
	})
}

// GetTenantSplitKeys divides tenantCount tenants into four shards. One key lies within a player.
func GetTenantSplitKeys(tenantCount int) []string {
	return []string{
		getTenantPrefix(tenantCount / 4), getTenantPrefix(tenantCount/2) + GetPlayerPrefix(6) + "item/3",
		getTenantPrefix(tenantCount * 3 / 4),
	}
}
