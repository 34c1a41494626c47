package rowcache

// KeyReader has the reusable buffers of point reads.
type KeyReader struct {
	prefetcher prefetcher
	largeValue []byte
}

// ReadKeys calls visit with the state of each key in the snapshot at, which the caller has pinned, until
// visit returns false. The version can be VersionAbsent or VersionUncached. visit runs under a lock, and
// must not retain value.
func (r *KeyReader) ReadKeys(t *Table, at Stamp, keys [][]byte, visit func(key, value []byte, version uint64) bool) {
	c := cursor{table: t, stamp: at}
	defer c.release()
	for len(keys) > 0 {
		count := 0
		for count < len(keys) && r.prefetcher.add(keys[count]) {
			count++
		}
		r.prefetcher.run(t)
		for _, key := range keys[:count] {
			state := c.findKeyState(key)
			value := state.getPayload()
			if state.hasOverflow() {
				r.largeValue = t.pool.appendValue(r.largeValue[:0], state)
				value = r.largeValue
			}
			if !visit(key, value, state.version) {
				return
			}
		}
		c.release()
		keys = keys[count:]
	}
}

// findKeyState returns the state of key in the cursor's snapshot, and marks it as used.
func (c *cursor) findKeyState(key []byte) *row {
	isExact := c.seek(key)
	c.getRow().markAccessed()
	switch {
	case isExact:
		return c.table.pool.findState(c.getRow(), c.stamp)
	case c.getRow().getGap() > c.stamp:
		return &uncachedRow
	default:
		return &absentRow
	}
}
