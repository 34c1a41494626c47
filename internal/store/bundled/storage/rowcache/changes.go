package rowcache

import "bytes"

// maxCollectedBytes bounds the time for which a checkpoint holds the lock of a segment.
const maxCollectedBytes = 64 << 10

// VersionDeletedGap marks a collected row that stands for the range (key, value).
const VersionDeletedGap = VersionUncached

// CollectChanges adds the states at until of the rows and gaps from start on that changed after
// since. It stops within start's segment and returns the key at which to continue.
func (t *Table) CollectChanges(changes *RowBuffer, start []byte, since, until Stamp) []byte {
	c := cursor{table: t, stamp: until}
	c.lockSegment(start, false)
	defer c.release()
	if c.segment.lastWrite <= since {
		return c.segment.upper
	}
	var leaves prefetcher
	for isInRange := c.searchSegment(start, false); ; isInRange = true {
		r := c.getRow()
		if c.slot == 0 && c.leaf.lastWrite > since {
			leaves.loadLeaves(t.pool, c.segment.leaves[c.leafIndex:c.leafIndex+1])
		}
		if c.leaf.lastWrite <= since {
			c.slot = c.leaf.getRowCount() - 1
		} else if len(changes.data) >= maxCollectedBytes {
			return bytes.Clone(r.getKey())
		}
		if isInRange && r.getStamp() > since {
			if state := t.pool.findState(r, until); state.getStamp() > since {
				changes.data = t.pool.appendValue(append(changes.data, r.getKey()...), state)
				changes.finishRow(r.getKeyLength(), state.version)
			}
		}
		if gap := r.getGap(); gap > since && gap <= until {
			gapStart := start
			if isInRange {
				gapStart = GetSuccessor(r.getKey())
			}
			changes.data = append(append(changes.data, gapStart...), c.getGapEnd()...)
			changes.finishRow(len(gapStart), VersionDeletedGap)
		}
		if !c.moveForward() {
			return c.segment.upper
		}
	}
}
