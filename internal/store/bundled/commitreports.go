package bundled

import (
	"context"

	"github.com/seqkv/seqkv/internal/store"
)

var _ store.CommitReporter = (*Backend)(nil)

// ReportCommits implements store.CommitReporter.
func (b *Backend) ReportCommits(ctx context.Context, emit func(store.CommitReport)) {
	b.replicas.ReportCommits(ctx, emit)
}
