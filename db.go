package seqkv

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// DB is a connection to a cluster. It is safe for concurrent use; one per process is enough.
// Every method except RunTransaction returns within 5 s, or earlier if its context ends.
type DB struct {
	backend   backend
	consumers consumer.Service
	// node is nil after Dial, where the remote node does the admission control.
	node     localNode
	isClosed atomic.Bool
}

var errClosed = ErrCanceled.Withf("DB is closed")

// Read reads keys from one snapshot. Without a read version it sees every acknowledged commit.
func (db *DB) Read(ctx context.Context, request ReadRequest) (*ReadResponse, error) {
	return db.backend.Read(ctx, request)
}

// Scan reads one page of a key range from one snapshot.
func (db *DB) Scan(ctx context.Context, request ScanRequest) (*ScanResponse, error) {
	return db.backend.Scan(ctx, request)
}

// Commit decides transaction, whose ID comes from a read or from [DB.NewID]. Like the network API,
// it returns a nil error for every final outcome, so check Outcome.Status. After
// [ErrOutcomeUnknown], call Commit again with the same transaction, or [DB.GetOutcome].
func (db *DB) Commit(ctx context.Context, transaction *Transaction) (*Outcome, error) {
	if err := db.checkOpen(); err != nil {
		return nil, attachID(err, transaction.ID)
	}
	return db.sendCommit(ctx, transaction)
}

// checkOpen refuses a new transaction while an embedded node finishes those in progress.
func (db *DB) checkOpen() error {
	if db.node == nil {
		return nil
	}
	return db.node.CheckOpen()
}

func (db *DB) sendCommit(ctx context.Context, transaction *Transaction) (*Outcome, error) {
	deadline := time.Now().Add(timing.CallTimeout)
	outcome, err := db.backend.Commit(ctx, transaction)
	if err == nil {
		// The check of a duplicate makes a read, which counts toward the timeout of the call.
		if outcome.Status == StatusDuplicate {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
		return db.checkIdempotencyOutcome(ctx, transaction, outcome)
	}
	if classified := txn.AsError(err); convert.IsRefusal(classified) {
		return nil, classified.WithID(transaction.ID)
	}
	return nil, newUnknownOutcomeError(transaction.ID, err)
}

// GetOutcome returns the final outcome of id. If id is undecided, it is aborted for good.
func (db *DB) GetOutcome(ctx context.Context, id ID) (*Outcome, error) {
	outcome, err := db.backend.GetOutcome(ctx, id)
	return outcome, attachID(err, id)
}

// LookupOutcome returns the outcome of id, or nil while it is undecided. It changes nothing.
func (db *DB) LookupOutcome(ctx context.Context, id ID) (*Outcome, error) {
	outcome, err := db.backend.LookupOutcome(ctx, id)
	return outcome, attachID(err, id)
}

func attachID(err error, id ID) error {
	if err == nil {
		return nil
	}
	return txn.AsError(err).WithID(id)
}

// NewID returns a fresh transaction ID. It is dated by cluster time, not by the local wall clock.
func (db *DB) NewID() ID { return db.backend.NewID() }

// GetStatus reports the health of the cluster.
func (db *DB) GetStatus(ctx context.Context) (*ClusterStatus, error) {
	return db.backend.GetStatus(ctx)
}

// GetTop reports the busiest keys and the slowest stages of the whole cluster in the last 15 to 30 s.
// The result has a warning for each store that did not answer.
func (db *DB) GetTop(ctx context.Context, request TopRequest) (*Top, error) {
	return db.backend.GetTop(ctx, request)
}

// CheckReady returns nil if an embedded node can serve transactions, for use in a readiness
// endpoint. After Dial it only checks that db is open.
func (db *DB) CheckReady() error {
	switch {
	case db.isClosed.Load():
		return errClosed
	case db.node != nil:
		return db.node.CheckReady()
	default:
		return nil
	}
}

// Close releases db. An embedded node first hands over the lease and waits for the commits in
// progress, so a process that calls Close before it exits stalls nobody.
func (db *DB) Close() error {
	if db.isClosed.Swap(true) {
		return nil
	}
	return db.backend.Close()
}

// GetMetrics returns the metrics of the embedded nodes of this process, for promhttp.HandlerFor.
func GetMetrics() prometheus.Gatherer { return metrics.Registry }
