package engine

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A disk reports a bad sector as EIO, and compactions would retry it for ever. So a block that stays
// unreadable counts as damaged. The failure of a whole disk does not get that far, because a store
// exits at the first write that its log cannot make.

const (
	// A block is unreadable after minFailedReads, without a success, over unreadableTimeout.
	minFailedReads    = 3
	unreadableTimeout = time.Minute
	// maxFailedBlocks limits the blocks whose failures are remembered.
	maxFailedBlocks = 1024
)

// ErrUnreadable marks an ErrCorrupt whose evidence is failed reads, and not the content of a file.
var ErrUnreadable = errors.New("the block stays unreadable")

type blockAddress struct {
	path   string
	offset int64
}

type blockFailures struct {
	firstTime time.Time
	count     int
}

// failureTracker remembers the blocks whose last read failed with EIO.
type failureTracker struct {
	// isRepairing makes a block unreadable as soon as minFailedReads in a row have failed.
	isRepairing bool

	mutex  sync.Mutex
	blocks map[blockAddress]blockFailures
	// hasBlocks keeps successful reads away from the mutex.
	hasBlocks atomic.Bool
}

func (t *failureTracker) recordSuccess(address blockAddress) {
	if t.hasBlocks.Load() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.blocks, address)
		t.hasBlocks.Store(len(t.blocks) > 0)
	}
}

// recordFailure reports whether the block is now unreadable.
func (t *failureTracker) recordFailure(address blockAddress, cause error, now time.Time) bool {
	if !errors.Is(cause, syscall.EIO) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	failures, isKnown := t.blocks[address]
	if !isKnown {
		if t.blocks == nil || len(t.blocks) == maxFailedBlocks {
			t.blocks = map[blockAddress]blockFailures{}
		}
		failures.firstTime = now
	}
	failures.count++
	t.blocks[address] = failures
	t.hasBlocks.Store(true)
	return failures.count >= minFailedReads && (t.isRepairing || now.Sub(failures.firstTime) >= unreadableTimeout)
}
