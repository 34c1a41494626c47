package postgres

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCheckFlushed(t *testing.T) {
	const lsn = 10
	newReceiver := func(syncState string, priority int, flushLSN int64) walReceiver {
		return walReceiver{syncState: syncState, priority: priority, flushLSN: flushLSN, isStandby: true}
	}
	current, behind := newReceiver("quorum", 1, lsn), newReceiver("quorum", 1, lsn-1)
	for _, c := range []struct {
		names       string
		receivers   []walReceiver
		isConfirmed bool
	}{
		{"a", nil, false},
		{"*", []walReceiver{{syncState: "sync", priority: 1, flushLSN: lsn}}, false},
		{"a", []walReceiver{newReceiver("async", 0, lsn)}, false},
		{"ANY 1 (a, b)", []walReceiver{behind, current}, true},
		{"any 2(a, b, c)", []walReceiver{behind, current, behind}, false},
		{"ANY 2 (a, b, c)", []walReceiver{current, behind, current}, true},
		{"2 (a, b)", []walReceiver{newReceiver("sync", 1, lsn)}, false},
		{"2, 3", []walReceiver{newReceiver("sync", 1, lsn), newReceiver("potential", 2, 0)}, true},
		{"FIRST 1 (a, b)", []walReceiver{newReceiver("potential", 2, lsn), newReceiver("sync", 1, lsn-1)}, false},
		{"FIRST 1 (a, b)", []walReceiver{newReceiver("potential", 1, 0), newReceiver("sync", 2, lsn)}, true},
		{"*", []walReceiver{newReceiver("potential", 1, lsn)}, true},
	} {
		err := (&durability{standbyNames: c.names, receivers: c.receivers}).checkFlushed(lsn)
		assert.Equal(t, c.isConfirmed, err == nil, "%s with %+v: %v", c.names, c.receivers, err)
	}
}
