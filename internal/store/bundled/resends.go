package bundled

import "github.com/seqkv/seqkv/internal/store"

var _, _ store.ResendCounter = (*Backend)(nil), (*RelayBackend)(nil)

// GetResendCount implements store.ResendCounter.
func (b *Backend) GetResendCount() uint64 { return b.enqueuer.GetResendCount() }

// GetResendCount implements store.ResendCounter.
func (b *RelayBackend) GetResendCount() uint64 { return b.enqueuer.GetResendCount() }
