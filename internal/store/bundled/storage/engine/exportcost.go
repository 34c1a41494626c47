package engine

import "github.com/cockroachdb/pebble/v2"

// EstimateDeletedBytes returns the size of the rows that have been deleted since x, and whose space it keeps. It reads
// no file, and lacks the deletes since the last checkpoint.
func (x *Export) EstimateDeletedBytes() (byteCount int64) {
	if !x.isCheckpointed() {
		return 0
	}
	// This fails only if it reads properties.
	levels, _ := x.engine.db.SSTables(pebble.WithKeyRangeFilter(rowKeyspace.getBounds()))
	for _, level := range levels {
		for _, table := range level {
			if table.LargestSeqNum >= x.request.data.GetSequence() {
				byteCount += int64(getGarbageBytes(table))
			}
		}
	}
	return byteCount
}
