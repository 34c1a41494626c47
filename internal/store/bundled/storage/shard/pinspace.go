package shard

import (
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

// A pin keeps every row that is replaced or deleted after it. It ends before that makes the store refuse commits. A
// full disk alone does not end the pin of a copy, so that it can be backed up.

// minPinCostBytes is the least disk space for which a pin ends.
const minPinCostBytes = 16 << 20

// findSpaceCause returns why p must end to leave the disk to commits, or "". version is that of the last applied batch.
// It requires pinSet.mutex.
func (p *pin) findSpaceCause(spare datadir.SpareSpace, version uint64) string {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.export == nil {
		return ""
	}
	// A pin keeps nothing until the first commit after it.
	if p.maxSpareBytes = max(p.maxSpareBytes, spare.ByteCount); version == p.export.Position.Version {
		p.maxSpareBytes = spare.ByteCount
	}
	switch {
	case spare.ByteCount < spare.HeadroomBytes && p.maxSpareBytes-spare.ByteCount > max(p.maxSpareBytes/2, minPinCostBytes):
		return "the disk is almost full, and commits have used half of its space above the reserve"
	case spare.ByteCount < 0 && p.export.EstimateDeletedBytes() > minPinCostBytes:
		return "the disk is full, and it keeps the space of deleted rows"
	default:
		return ""
	}
}

// releaseCostlyPins releases the pins whose disk space is needed for commits.
func (s *pinSet) releaseCostlyPins(spare datadir.SpareSpace, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.byID {
		if cause := p.findSpaceCause(spare, version); cause != "" {
			slog.Warn("dropping a long snapshot", "cause", cause, "age", time.Since(p.creationTime))
			p.release()
		}
	}
}
