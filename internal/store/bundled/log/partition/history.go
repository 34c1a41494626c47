package partition

// GetHistory returns a number that changes when a forced recovery discards batches of the replica. It fails while the
// replica has not applied the last one.
func (r *Replica) GetHistory() (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.GetRecovery().GetBaseVersion(), r.checkHistory()
}
