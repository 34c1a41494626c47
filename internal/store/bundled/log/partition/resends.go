package partition

// GetResendCount implements store.ResendCounter.
func (e *Enqueuer) GetResendCount() uint64 {
	return e.queue.GetResendCount() + e.largeQueue.GetResendCount()
}
