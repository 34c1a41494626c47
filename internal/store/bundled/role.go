package bundled

// GetRoleGeneration returns the role of the cluster in its pair at the last freshness barrier.
func (b *Backend) GetRoleGeneration() uint64 { return b.barrier.GetRoleGeneration() }

// GetRoleGeneration is that of Backend.
func (b *RelayBackend) GetRoleGeneration() uint64 { return b.barrier.GetRoleGeneration() }

// CheckAcceptsWrites returns the reason why the stores should get no further writes now, such as a full disk or a lag.
func (b *Backend) CheckAcceptsWrites() error { return b.enqueuer.GetAdmission().GetStorageRefusal() }

// BeginFeed keeps the log as for a change feed, until end is called.
func (b *Backend) BeginFeed() (end func()) { return b.retention.BeginFeed() }

// RecordArchiver notes that an archiver has reported its progress to this process.
func (b *Backend) RecordArchiver() { b.retention.RecordArchiver() }
