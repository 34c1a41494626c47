package resolver

import "github.com/seqkv/seqkv/internal/txn"

// HasOnlyQueuedLosers reports whether each remaining entry of s has lost on a key with a long queue, so that no verdict
// would follow from deciding it now. It changes nothing.
func (r *Resolver) HasOnlyQueuedLosers(s *Segment) bool {
	if !r.reservations.HasLongQueues() {
		return false
	}
	var conflict txn.Conflict
	for index := s.takenCount; index < len(s.items); index++ {
		it := &s.items[index]
		if it.entry == nil || len(it.transaction.ReadRanges) > 0 || !r.reservations.WouldQueue(&it.attempt) ||
			!r.window.findConflict(&it.transaction, it.attempt.ReadHashes, &conflict) {
			return false
		}
	}
	return true
}
