package frontendtest

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

// CreateConsumer implements frontend.Database, like a cluster without consumers.
func (d *Database) CreateConsumer(context.Context, txn.ConsumerConfig) error {
	return txn.ErrIncompatible
}

// DeleteConsumer implements frontend.Database.
func (d *Database) DeleteConsumer(context.Context, string) error { return nil }

// ListConsumers implements frontend.Database.
func (d *Database) ListConsumers(context.Context, string) ([]txn.ConsumerStatus, error) {
	return nil, nil
}

// Consume implements frontend.Database.
func (d *Database) Consume(context.Context, txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	return nil, txn.ErrIncompatible
}
