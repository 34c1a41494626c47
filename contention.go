package seqkv

import "context"

// Commit refuses a first attempt that the sequencer would refuse. Each loser in the log delays the winner's sync.
func (b *embeddedBackend) Commit(ctx context.Context, transaction *Transaction) (*Outcome, error) {
	if transaction.FirstAttempt {
		if err := b.CheckContention(ctx, transaction); err != nil {
			return nil, err
		}
	}
	return b.localNode.Commit(ctx, transaction)
}
