package bulk

import (
	"context"

	"github.com/seqkv/seqkv"
)

// Background is a Database whose requests have background priority.
type Background struct{ Database }

// Commit implements Database.
func (b Background) Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error) {
	marked := *transaction
	marked.Background = true
	return b.Database.Commit(ctx, &marked)
}

// Read implements Database.
func (b Background) Read(ctx context.Context, request seqkv.ReadRequest) (*seqkv.ReadResponse, error) {
	request.Background = true
	return b.Database.Read(ctx, request)
}

// Scan implements Database.
func (b Background) Scan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	request.Background = true
	return b.Database.Scan(ctx, request)
}
