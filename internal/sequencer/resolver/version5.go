package resolver

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// delayExcessConflict is refuseAttempt below cluster version 6, for the verdict of a conflict with a write. It reports
// whether verdict is withheld.
func (r *Resolver) delayExcessConflict(verdict store.Verdict) bool {
	if r.clusterVersion >= wire.ClusterVersion6 {
		return false
	}
	_, isExcess := r.reservations.FindRefusal(r.reservation, r.attempt, r.now)
	if !isExcess || !r.reservations.DelayVerdict(verdict, r.now) {
		return false
	}
	r.reservations.End(r.reservation)
	return true
}
