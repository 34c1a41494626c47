package bundled

// CheckAcceptsDeletes is CheckAcceptsWrites for the writes that add no row. Those may use the reserve of a full disk.
func (b *Backend) CheckAcceptsDeletes() error { return b.enqueuer.GetAdmission().GetDeleteRefusal() }
