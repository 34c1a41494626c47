package verdict

import (
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxFlushers limits the goroutines that write to sockets. One write costs several
	// microseconds, so a single goroutine cannot keep up with hundreds of nodes.
	maxFlushers = 8
	// flushesPerFlusher is the number of waiting subscribers that justifies another flusher.
	flushesPerFlusher = 8
)

// fanout pushes each verdict on the connection of its origin. It has no goroutines while idle. The
// unsent data of a connection is bounded by the entries that its node has enqueued.
type fanout struct {
	mutex        sync.Mutex
	subscribers  map[uint64]*subscriber
	unflushed    []*subscriber
	flusherCount int
	// addressed has the subscribers that the current publish has verdicts for.
	addressed []*subscriber
}

type subscriber struct {
	conn        *wire.Conn
	builder     frameBuilder
	isUnflushed bool
}

func newFanout() *fanout {
	return &fanout{subscribers: make(map[uint64]*subscriber)}
}

// add subscribes conn to origin, and closes the connection that it replaces. That one may be the
// newer, and its node must then notice and reconnect.
func (f *fanout) add(origin uint64, conn *wire.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if previous := f.subscribers[origin]; previous != nil {
		previous.conn.Close()
	}
	f.subscribers[origin] = &subscriber{conn: conn}
}

func (f *fanout) remove(origin uint64, conn *wire.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if current := f.subscribers[origin]; current != nil && current.conn == conn {
		delete(f.subscribers, origin)
	}
}

// publish skips the verdicts whose origin has no subscriber. It does not block.
func (f *fanout) publish(verdicts []store.Verdict) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, verdict := range verdicts {
		target := f.subscribers[verdict.Origin]
		if target == nil {
			continue
		}
		if len(target.builder.frame.IDs) == 0 {
			f.addressed = append(f.addressed, target)
		}
		if target.builder.add(verdict.Record) {
			target.builder.writeTo(target.conn)
		}
	}
	for _, target := range f.addressed {
		target.builder.writeTo(target.conn)
		if !target.isUnflushed {
			target.isUnflushed = true
			f.unflushed = append(f.unflushed, target)
		}
	}
	clear(f.addressed)
	f.addressed = f.addressed[:0]
	// A few writes cost less than the start of a goroutine, which wakes another thread.
	if f.flusherCount == 0 && len(f.unflushed) <= flushesPerFlusher/2 {
		f.flusherCount++
		f.flushLocked()
	}
	for f.flusherCount < maxFlushers && f.flusherCount*flushesPerFlusher < len(f.unflushed) {
		f.flusherCount++
		go f.flushSubscribers()
	}
}

func (f *fanout) flushSubscribers() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushLocked()
}

// flushLocked is the work of one flusher. It requires f.mutex, which it releases for each write.
func (f *fanout) flushLocked() {
	for len(f.unflushed) > 0 {
		target := f.unflushed[0]
		f.unflushed, target.isUnflushed = f.unflushed[1:], false
		f.mutex.Unlock()
		target.conn.Flush()
		f.mutex.Lock()
	}
	f.flusherCount--
}
