package machine

// cutBulkStep cuts the batch with which a bulk load enters its requested phase, and reports whether one was due.
func (m *Machine) cutBulkStep() bool {
	requested := m.state.GetBulkLoad()
	if requested == nil || !m.resolver.NeedsBulkStep(requested) {
		return false
	}
	if len(m.batches) == 0 {
		m.lastProgress = m.now.Monotonic
	}
	b := m.resolver.NewBatch()
	b.BulkLoad = requested
	m.batches = append(m.batches, pendingBatch{Batch: b})
	m.startPrefetch(len(m.batches)-1, m.resolver.Prepare(b))
	m.requestStep()
	return true
}
