// Package workload drives the whole public API and records every call for package history.
package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// followUpTimeout keeps a failed node from blocking the workers of the other nodes.
	followUpTimeout = 300 * time.Millisecond
	// errorDelay slows a worker whose node refuses connections.
	errorDelay = 20 * time.Millisecond
	// maxIDLead is below the 5 minutes by which an ID may be dated ahead.
	maxIDLead = 4 * time.Minute
	// maxRemembered limits the snapshots and the transactions that a worker reuses later.
	maxRemembered = 256
)

// Options sets the intensity of the workload.
type Options struct {
	Seed             uint64
	WorkersPerClient int
	// MeanPause is the mean time between two scenarios of a worker.
	MeanPause time.Duration
	// TenantCount, if not zero, moves most scenarios to the tenants that LoadTenants wrote.
	TenantCount int
	// HasShortTenantValues suits a row cache of less than a megabyte.
	HasShortTenantValues bool
	// HasOnlyPuts replaces every scenario with the commit of one put.
	HasOnlyPuts bool
	// HasDeadlines gives TTLs to most puts and idempotency keys. It needs the change feed of the whole run.
	HasDeadlines bool
	// HasLongSnapshots adds a reader of long snapshots to each client.
	HasLongSnapshots bool
	// OmitsWatches opens no change feed, so that the stores keep only the log of an idle feed.
	OmitsWatches bool
	// OmitsIDLeads dates no ID ahead. Such an ID can get a second outcome if its first one is lost.
	OmitsIDLeads bool
}

// Start runs workers and a watch on each of clients. The returned function stops them and waits for their calls.
func Start(clients []*Client, options Options) (stop func()) {
	var isStopped atomic.Bool
	var idempotencyCounter atomic.Int64
	var group sync.WaitGroup
	for index := range len(clients) * options.WorkersPerClient {
		w := &worker{
			generator: generator{
				Rand: rand.New(rand.NewPCG(options.Seed, uint64(index))), hasDeadlines: options.HasDeadlines,
				hasShortTenantValues: options.HasShortTenantValues,
			},
			home: clients[index%len(clients)], clients: clients, idempotencyCounter: &idempotencyCounter,
			omitsIDLeads: options.OmitsIDLeads,
		}
		group.Go(func() {
			for !isStopped.Load() {
				if options.TenantCount > 0 {
					w.switchTenant(options.TenantCount)
				}
				if options.HasOnlyPuts {
					w.commitPut()
				} else {
					w.runScenario()
				}
				time.Sleep(time.Duration(w.Float64() * 2 * float64(options.MeanPause)))
			}
		})
	}
	watchContext, stopWatches := context.WithCancel(context.Background())
	for index, client := range clients {
		w := &worker{generator: generator{Rand: rand.New(rand.NewPCG(options.Seed, ^uint64(index)))}, home: client}
		if !options.OmitsWatches {
			group.Go(func() { w.runWatches(watchContext) })
		}
		if options.HasLongSnapshots {
			reader := &worker{generator: generator{Rand: rand.New(rand.NewPCG(^options.Seed, uint64(index)))}}
			reader.home, reader.clients = client, clients
			group.Go(func() { reader.runLongSnapshots(watchContext) })
		}
	}
	return func() {
		isStopped.Store(true)
		stopWatches()
		group.Wait()
	}
}

type worker struct {
	generator
	home               *Client
	clients            []*Client
	idempotencyCounter *atomic.Int64
	omitsIDLeads       bool
	// snapshots and commits are samples of earlier calls, of any age.
	snapshots []*history.Snapshot
	commits   []history.Operation
}

func rememberSample[T any](g generator, samples *[]T, sample T) {
	if len(*samples) < maxRemembered {
		*samples = append(*samples, sample)
	} else {
		(*samples)[g.IntN(maxRemembered)] = sample
	}
}

// callAnyNode runs call on a random client with a short timeout.
func (w *worker) callAnyNode(call func(context.Context, *Client)) {
	callWithTimeout(pickOne(w.generator, w.clients...), call)
}

func callWithTimeout(client *Client, call func(context.Context, *Client)) {
	ctx, cancel := context.WithTimeout(context.Background(), followUpTimeout)
	defer cancel()
	call(ctx, client)
}

func (w *worker) commitPut() {
	put := history.Mutation{Kind: history.Put, Key: w.pickItemKey(), Value: w.pickValue()}
	var id seqkv.ID
	if w.home.execute(func(db *seqkv.DB) error { id = db.NewID(); return nil }) == nil {
		w.home.Commit(context.Background(), id.String(), &history.Transaction{Mutations: []history.Mutation{put}})
	}
}

func (w *worker) runScenario() {
	ctx := context.Background()
	read := w.home.Read(ctx, w.pickKeys(), nil)
	if read.Snapshot == nil {
		time.Sleep(errorDelay)
		if w.hasChance(30) && w.home.recorder.hasClusterTime() {
			w.submitTransaction(&history.Transaction{Mutations: w.pickMutations(nil)})
		}
		return
	}
	rememberSample(w.generator, &w.snapshots, read.Snapshot)
	if w.hasDeadlines && w.hasChance(2) {
		// A replaced store lacks the old changes. Complete repeats a call that fails.
		w.callAnyNode(func(ctx context.Context, client *Client) {
			_ = client.collectExpiries(ctx, read.Snapshot.Version)
		})
	}
	switch choice := w.IntN(100); {
	case choice < 35:
		w.submitTransaction(w.buildReadModifyWrite(read.Snapshot))
	case choice < 50:
		w.submitTransaction(w.buildConditional(read.Snapshot))
	case choice < 65:
		w.submitTransaction(&history.Transaction{Mutations: w.pickMutations(nil)})
	case choice < 70:
		build := pickOne(w.generator, w.buildReadModifyWrite, w.buildConditional)
		w.submitTransaction(build(pickOne(w.generator, w.snapshots...)))
	case choice < 80:
		w.runManaged()
	case choice < 88:
		w.home.ScanPages(ctx, history.Scan{Range: w.pickRange(), Limit: 2 + w.IntN(20), Reverse: w.hasChance(50)})
	case choice < 94:
		version := pickOne(w.generator, read.Snapshot, pickOne(w.generator, w.snapshots...)).Version
		w.callAnyNode(func(ctx context.Context, client *Client) { client.Read(ctx, w.pickKeys(), &version) })
	case len(w.commits) > 0:
		w.repeatRequest(pickOne(w.generator, w.commits...))
	}
}

func (w *worker) pickIdempotencyKey() string {
	if !w.hasChance(40) {
		return ""
	}
	number := w.idempotencyCounter.Add(1)
	if w.hasChance(25) {
		number -= w.Int64N(idempotencyKeyWindow)
	}
	// The prefixes sort before and after the players, so the keys are on different shards.
	return fmt.Sprintf("%s/once/%d", [...]string{"a", "z"}[number&1], number)
}

func (w *worker) buildReadModifyWrite(snapshot *history.Snapshot) *history.Transaction {
	transaction := &history.Transaction{ReadVersion: &snapshot.Version}
	for _, item := range snapshot.Items {
		transaction.ReadKeys = append(transaction.ReadKeys, item.Key)
	}
	if w.hasChance(40) {
		request := history.Scan{Range: w.pickRange(), Limit: 1 + w.IntN(10), Reverse: w.hasChance(30)}
		if page := w.home.Scan(context.Background(), request, &snapshot.Version).Snapshot; page != nil {
			transaction.ReadRanges = []history.Range{page.Covered}
		}
	}
	if w.hasChance(15) {
		transaction.Conditions = []history.Condition{w.pickCondition(snapshot.Items[0])}
	}
	transaction.Mutations = w.pickMutations(transaction.ReadKeys)
	return transaction
}

func (w *worker) buildConditional(snapshot *history.Snapshot) *history.Transaction {
	transaction := &history.Transaction{}
	var keys []string
	for _, item := range snapshot.Items {
		keys = append(keys, item.Key)
		transaction.Conditions = append(transaction.Conditions, w.pickCondition(item))
	}
	if w.hasChance(95) {
		transaction.Mutations = w.pickMutations(keys)
	}
	return transaction
}

// submitTransaction commits transaction, sometimes in a race with another request for its ID, and
// then looks for its effect through any node.
func (w *worker) submitTransaction(transaction *history.Transaction) {
	transaction.IdempotencyKey = w.pickIdempotencyKey()
	if transaction.IdempotencyKey != "" {
		transaction.IdempotencyTTL = w.pickTTL()
	}
	var lead time.Duration
	if w.hasChance(5) && !w.omitsIDLeads {
		lead = time.Duration(w.Int64N(int64(maxIDLead)))
	}
	request := history.Operation{ID: w.home.recorder.NewID(lead), Transaction: transaction}

	var race sync.WaitGroup
	if w.hasChance(15) {
		call, client, delay :=
			w.pickRepetition(request), pickOne(w.generator, w.clients...), time.Duration(w.IntN(3000))*time.Microsecond
		race.Go(func() {
			time.Sleep(delay)
			callWithTimeout(client, call)
		})
		time.Sleep(time.Millisecond)
	}
	ctx := context.Background()
	if w.hasChance(5) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(w.IntN(5000))*time.Microsecond)
		defer cancel()
	}
	commit := w.home.Commit(ctx, request.ID, transaction)
	if len(transaction.Mutations) > 0 && w.hasChance(30) {
		key := pickOne(w.generator, transaction.Mutations...).Key
		w.callAnyNode(func(ctx context.Context, client *Client) { client.Read(ctx, []string{key}, nil) })
	}
	race.Wait()
	if w.hasChance(10) || (commit.Outcome == nil && w.hasChance(70)) {
		w.repeatRequest(request)
	}
	rememberSample(w.generator, &w.commits, request)
}

func (w *worker) repeatRequest(request history.Operation) { w.callAnyNode(w.pickRepetition(request)) }

// pickRepetition returns a resend, a query, a lookup, or a commit of other content with the same ID.
func (w *worker) pickRepetition(request history.Operation) func(context.Context, *Client) {
	choice := w.IntN(100)
	return func(ctx context.Context, client *Client) {
		switch {
		case choice < 45:
			client.Commit(ctx, request.ID, request.Transaction)
		case choice < 70:
			client.GetOutcome(ctx, request.ID)
		case choice < 90:
			client.LookupOutcome(ctx, request.ID)
		default:
			other := *request.Transaction
			other.Mutations = append(slices.Clip(other.Mutations),
				history.Mutation{Kind: history.Put, Key: "reused", Value: request.ID})
			client.Commit(ctx, request.ID, &other)
		}
	}
}

func (w *worker) runManaged() {
	plan := ManagedPlan{Keys: w.pickKeys(), IdempotencyKey: w.pickIdempotencyKey()}
	plan.Scan = history.Scan{Range: w.pickRange(), Limit: 1 + w.IntN(4), Reverse: w.hasChance(30)}
	plan.Mutations = w.pickMutations(plan.Keys)
	w.home.RunTransaction(context.Background(), plan)
}
