package engine

import (
	"strconv"
)

// A large store lets level 0 grow deeper before it is compacted, which saves a good part of its writes. Each run then
// has a tiny share of the players, so a miss still reads about one table. A small store would pay for that in every
// miss and at each start. Pebble takes the depth only when it opens, so checkpoints record it in a file for the next
// start. See journal/level0-depth.md.

const (
	depthFileName = "level0-depth"
	// Pebble compacts a key range of level 0 once that has minDepth to maxDepth tables on top of each other: one for
	// each baseLevelsPerDepth times the size of the base level in rows.
	minDepth, maxDepth = 4, 16
	baseLevelsPerDepth = 4
)

func (o *Options) getDepthPath() string { return o.FS.PathJoin(o.Dir, depthFileName) }

// readDepth returns the recorded depth, or minDepth if that is missing or damaged.
func (o *Options) readDepth() int64 {
	content, _ := readWholeFile(o.FS, o.getDepthPath())
	if depth, err := strconv.ParseInt(string(content), 10, 64); err == nil && depth > minDepth && depth <= maxDepth {
		return depth
	}
	return minDepth
}

// recordDepth writes the depth for the current size of the rows. After an error, the next checkpoint tries again.
func (e *Engine) recordDepth() {
	rowBytes, err := e.estimateSpanBytes(rowKeyspace.getBounds())
	depth := min(max(int64(rowBytes)/(baseLevelsPerDepth*e.options.getBaseLevelBytes()), minDepth), maxDepth)
	if err == nil && depth != e.recordedDepth &&
		writeSyncedFile(e.options.FS, e.options.getDepthPath(), strconv.AppendInt(nil, depth, 10)) == nil {
		e.recordedDepth = depth
	}
}

// discountSublevels omits the sublevels that are due to a depth above minDepth. The limits of sublevels apply to the
// result.
func (e *Engine) discountSublevels(sublevelCount int32) int64 {
	return int64(sublevelCount) - (e.depth - minDepth)
}
