package frontendtest

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

// ReadHistory implements frontend.Database for a node without an archive.
func (d *Database) ReadHistory(context.Context, txn.HistoryRequest) (*txn.HistoryResponse, error) {
	return nil, txn.ErrIncompatible
}

// ScanAsOf implements frontend.Database for a node without an archive.
func (d *Database) ScanAsOf(context.Context, txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	return nil, txn.ErrIncompatible
}
