// Package frontendtest has a fake database and token files for the tests of front ends.
package frontendtest

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// NewPolicy returns a policy that accepts the tokens of lines, and the path of its token file.
func NewPolicy(t testing.TB, lines ...string) (policy security.Policy, path string) {
	path = filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	tokens, err := security.LoadTokens(path)
	require.NoError(t, err)
	return security.Policy{Tokens: tokens}, path
}

// Database is a frontend.Database that records commits without applying them.
type Database struct {
	// Value, if not nil, is the value of every key that is read.
	Value []byte
	// OnCommit, if set, answers valid commits. Otherwise they get StatusCommitted.
	OnCommit func(context.Context, *txn.Transaction) (*txn.Outcome, error)
	// Outcome, if set, answers outcome queries.
	Outcome *txn.Outcome
	HotKeys [][]byte

	mutex        sync.Mutex
	transactions []*txn.Transaction
}

// NewFailingDatabase returns a Database that answers every commit with err.
func NewFailingDatabase(err *txn.Error) *Database {
	return &Database{OnCommit: func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		return nil, err.WithID(transaction.ID)
	}}
}

// GetTransactions returns the valid commits so far.
func (d *Database) GetTransactions() []*txn.Transaction {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.transactions
}

// NewID implements frontend.Database.
func (d *Database) NewID() txn.ID { return txn.NewID(1e15) }

// CheckReady implements frontend.Database.
func (d *Database) CheckReady() error { return nil }

// Read implements frontend.Database.
func (d *Database) Read(_ context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	response := &txn.ReadResponse{TransactionID: d.NewID()}
	for _, key := range request.Keys {
		response.Entries = append(response.Entries, txn.Item{Key: key, Value: d.Value, Exists: d.Value != nil})
	}
	return response, txn.ValidateKeys(request.Keys)
}

// Scan implements frontend.Database. It finds no rows.
func (d *Database) Scan(_ context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	keyRange, err := request.GetRange()
	return &txn.ScanResponse{ReadResponse: txn.ReadResponse{TransactionID: d.NewID()}, Covered: keyRange}, err
}

// Commit implements frontend.Database.
func (d *Database) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	d.transactions = append(d.transactions, transaction)
	d.mutex.Unlock()
	if d.OnCommit != nil {
		return d.OnCommit(ctx, transaction)
	}
	return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted, Version: 1}, nil
}

// GetOutcome implements frontend.Database.
func (d *Database) GetOutcome(_ context.Context, id txn.ID) (*txn.Outcome, error) {
	return cmp.Or(d.Outcome, &txn.Outcome{ID: id, Status: txn.StatusAborted}), nil
}

// LookupOutcome implements frontend.Database.
func (d *Database) LookupOutcome(context.Context, txn.ID) (*txn.Outcome, error) {
	return d.Outcome, nil
}

// GetStatus implements frontend.Database.
func (d *Database) GetStatus(context.Context) (*seqkvv1.ClusterStatus, error) {
	status := &seqkvv1.ClusterStatus{}
	for _, key := range d.HotKeys {
		status.HotKeys = append(status.HotKeys, &seqkvv1.ClusterStatus_HotKey{Key: key})
	}
	return status, nil
}

// GetTop implements frontend.Database. Each of HotKeys is both a key and a prefix.
func (d *Database) GetTop(context.Context, activity.Request) (*seqkvv1.Top, error) {
	top := &seqkvv1.Top{}
	for _, key := range d.HotKeys {
		row := &seqkvv1.Top_Usage{Key: key}
		top.Keys, top.Prefixes = append(top.Keys, row), append(top.Prefixes, row)
	}
	return top, nil
}
