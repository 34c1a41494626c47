package client

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/txn"
)

// Backend is what a seqkv.DB calls: an embedded node, or a client of other nodes.
type Backend interface {
	txn.Operations
	GetStatus(context.Context) (*seqkvv1.ClusterStatus, error)
	GetTop(context.Context, activity.Request) (*seqkvv1.Top, error)
	NewID() txn.ID
	Close() error
}

// NewDB returns a *seqkv.DB that calls backend. Package seqkv sets it, so that the benchmark and tests
// can run transactions over other protocols without a public name for that.
var NewDB func(backend Backend) any
