// Package frontend has what the network protocols of a node share: the Database interface that each
// is a codec over, authorization, limits and metrics.
package frontend

import (
	"context"
	"sync/atomic"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// Database is the operations of the network API. *seqkv.DB and *Session implement it. A call returns
// within 5 s. Its arguments must not be modified afterwards if it fails, and its results may alias them.
type Database interface {
	consumer.Service
	txn.Operations
	GetStatus(context.Context) (*seqkvv1.ClusterStatus, error)
	GetTop(context.Context, activity.Request) (*seqkvv1.Top, error)
	// NewID returns the zero ID until CheckReady has returned nil once.
	NewID() txn.ID
	CheckReady() error
}

// Gateway is the access of all listeners of a node to its database. It is safe for concurrent use.
type Gateway struct {
	// Policy is how the listeners are protected.
	Policy security.Policy
	// RefusalDelay is the least duration of a call that is refused for overload. Set it before the first call.
	RefusalDelay time.Duration
	// Budget has the calls of authenticated clients. It may be replaced before a listener starts.
	Budget *budget.Budget
	// UnauthenticatedBudget has all other calls.
	UnauthenticatedBudget *budget.Budget

	database atomic.Pointer[Database]
}

// NewGateway returns a Gateway whose sessions answer "unavailable" until SetDatabase is called.
func NewGateway(policy security.Policy) *Gateway {
	return &Gateway{
		Policy: policy, RefusalDelay: AdmissionTimeout,
		Budget: budget.New(DefaultBudgetBytes), UnauthenticatedBudget: budget.New(budget.UnauthenticatedBytes),
	}
}

// SetDatabase makes g serve database.
func (g *Gateway) SetDatabase(database Database) { g.database.Store(&database) }

func (g *Gateway) getDatabase() (Database, *txn.Error) {
	if database := g.database.Load(); database != nil {
		return *database, nil
	}
	return nil, txn.ErrUnavailable.Withf("node has not connected to a store yet")
}

// CheckReady returns nil if g can serve transactions.
func (g *Gateway) CheckReady() error {
	database, err := g.getDatabase()
	if err != nil {
		return err
	}
	return database.CheckReady()
}
