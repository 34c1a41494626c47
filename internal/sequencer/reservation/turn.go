package reservation

// HasLongQueues reports whether any key has or recently had a long queue.
func (t *Table) HasLongQueues() bool { return len(t.longQueues) > 0 }

// WouldQueue reports whether attempt, if it conflicts, waits in a long queue behind the turn of another transaction or
// is refused. It changes nothing.
func (t *Table) WouldQueue(attempt *Attempt) bool {
	s := newSearch(nil)
	head, hash := s.findHashes(&t.activeWrites.byHash, attempt.ReadHashes)
	return head != nil && t.longQueues[queueKey{hash, classWriter}] != nil &&
		findRetried(&t.activeSignatures, attempt) == nil
}
