package client

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/txn"
)

// Backend is what a seqkv.DB calls: an embedded node, or a client of other nodes.
type Backend interface {
	Read(context.Context, txn.ReadRequest) (*txn.ReadResponse, error)
	Scan(context.Context, txn.ScanRequest) (*txn.ScanResponse, error)
	Commit(context.Context, *txn.Transaction) (*txn.Outcome, error)
	GetOutcome(context.Context, txn.ID) (*txn.Outcome, error)
	LookupOutcome(context.Context, txn.ID) (*txn.Outcome, error)
	Watch(context.Context, txn.WatchRequest) (txn.Watcher, error)
	CreateSnapshot(context.Context) (txn.SnapshotID, error)
	ReleaseSnapshot(context.Context, txn.SnapshotID) error
	GetStatus(context.Context) (*seqkvv1.ClusterStatus, error)
	GetTop(context.Context, activity.Request) (*seqkvv1.Top, error)
	NewID() txn.ID
	Close() error
}

// NewDB returns a *seqkv.DB that calls backend. Package seqkv sets it, so that the benchmark and tests
// can run transactions over other protocols without a public name for that.
var NewDB func(backend Backend) any
