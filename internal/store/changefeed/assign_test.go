package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatchUpWaitsOnlyForCursorsWithWatches(t *testing.T) {
	h := NewHub(nil, nil)
	// The cursors of a stopped hub do not read.
	h.cancel()
	assignWatch := func(version uint64) *watch {
		w := &watch{id: version, version: version, isCatchUp: true}
		h.assign(w)
		return w
	}
	assignWatch(1000)
	assignWatch(100)
	for version := uint64(99); len(h.cursors) < maxCursors; version-- {
		w := assignWatch(version)
		require.NotNil(t, w.cursor, "%d cursors", len(h.cursors))
		w.cursor.detach(w)
	}
	for count := uint64(2); count < maxCatchUpCursors; count++ {
		require.NotNil(t, assignWatch(50-count).cursor)
	}
	require.Nil(t, assignWatch(1).cursor)
	require.Len(t, h.cursors, maxCursors)
}
