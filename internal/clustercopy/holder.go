package clustercopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// silenceTimeout ends a call to a store that sends no keepalive.
	silenceTimeout = 5 * time.Second
	// outageTimeout is how long a page is repeated while every store that has it fails.
	outageTimeout = time.Minute
)

// holder is one store's part of a Snapshot.
type holder struct {
	endpoint      *wire.Endpoint
	name, address string

	// Snapshot.mutex guards these fields. rows and slots are empty once the pin is lost.
	rows, slots txn.RangeSet
	readCount   int
	failureTime time.Time

	idleMutex       sync.Mutex
	idleConnections []*wire.Conn
}

func (h *holder) takeConnection(ctx context.Context) (*wire.Conn, error) {
	h.idleMutex.Lock()
	h.idleConnections = slices.DeleteFunc(h.idleConnections, func(conn *wire.Conn) bool { return conn.Context().Err() != nil })
	if last := len(h.idleConnections) - 1; last >= 0 {
		defer h.idleMutex.Unlock()
		conn := h.idleConnections[last]
		h.idleConnections = h.idleConnections[:last]
		return conn, nil
	}
	h.idleMutex.Unlock()
	return transport.Dial(ctx, h.endpoint, h.address, timing.LinkTimeout)
}

func (h *holder) closeConnections() {
	h.idleMutex.Lock()
	defer h.idleMutex.Unlock()
	for _, conn := range h.idleConnections {
		conn.Close()
	}
	h.idleConnections = nil
}

// callStore sends request on a connection that has no other call. receive reads all replies.
func (h *holder) callStore(ctx context.Context, frameType wire.Type, request wire.Message, receive func(*wire.Conn) error) error {
	conn, err := h.takeConnection(ctx)
	if err == nil {
		stop := context.AfterFunc(ctx, conn.Close)
		conn.Send(wire.Frame{Type: frameType}, request)
		if err = receive(conn); !stop() || err != nil {
			conn.Close()
		} else {
			h.idleMutex.Lock()
			defer h.idleMutex.Unlock()
			h.idleConnections = append(h.idleConnections, conn)
		}
	}
	if err != nil {
		return fmt.Errorf("store %q: %w", h.name, err)
	}
	return nil
}

func (h *holder) managePin(
	ctx context.Context, request *clusterpb.PinRequest, report *clusterpb.PinReport, timeout time.Duration,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return h.callStore(ctx, transport.TypePin, request, func(conn *wire.Conn) error {
		return transport.ReceiveReply(conn, report, silenceTimeout)
	})
}

// recordFailure makes h the last choice, or no choice if err says that its pin is lost.
func (s *Snapshot) recordFailure(h *holder, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h.failureTime = time.Now(); errors.Is(err, txn.ErrSnapshotExpired) {
		h.rows, h.slots = nil, nil
	}
}

// getFailureRank returns zero unless h has failed within timing.Cooldown, and otherwise more for a later failure.
func (h *holder) getFailureRank(now time.Time) time.Duration {
	return max(timing.Cooldown-now.Sub(h.failureTime), 0)
}

// chooseHolder returns the least busy of the stores for which selectRanges returns any, and those ranges.
func (s *Snapshot) chooseHolder(selectRanges func(*holder) txn.RangeSet) (chosen *holder, ranges txn.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, h := range s.holders {
		if chosen != nil && cmp.Or(cmp.Compare(h.getFailureRank(now), chosen.getFailureRank(now)), h.readCount-chosen.readCount) >= 0 {
			continue
		} else if selected := selectRanges(h); len(selected) > 0 {
			chosen, ranges = h, selected
		}
	}
	if chosen != nil {
		chosen.readCount++
	}
	return chosen, ranges
}

// releaseHolder follows each chooseHolder that has returned h.
func (s *Snapshot) releaseHolder(h *holder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.readCount--
}

// pageCursor reads one range through the failures of stores.
type pageCursor struct {
	snapshot *Snapshot
	// unread has keys or transaction IDs.
	unread txn.Range
	// failure is the last one, and outageStart the time of the first one since the last page.
	failure     error
	outageStart time.Time
}

// readPages passes the pages of c.unread below end to emit, and advances c.unread.Start. It reports false and no error
// if h has failed, and another store may be tried.
func (c *pageCursor) readPages(
	ctx context.Context, h *holder, end []byte, slots []*clusterpb.KeyRange, emit func(*Page) error,
) (isComplete bool, err error) {
	defer c.snapshot.releaseHolder(h)
	request := &clusterpb.PinnedPageRequest{Id: c.snapshot.id, Range: &clusterpb.KeyRange{Start: c.unread.Start, End: end}, Slots: slots}
	var emitErr error
	err = h.callStore(ctx, transport.TypePinnedPage, request, func(conn *wire.Conn) error {
		for {
			page, err := receivePage(conn)
			if err != nil {
				return err
			} else if c.failure = nil; len(page.Frame) > 0 {
				emitErr = emit(page)
			}
			if emitErr != nil || len(page.ResumeKey) == 0 {
				return emitErr
			}
			if c.unread.Start = page.ResumeKey; conn.Version < wire.ClusterVersion7 {
				// That store answers each request with one page.
				request.Range.Start = page.ResumeKey
				conn.Send(wire.Frame{Type: transport.TypePinnedPage}, request)
			}
		}
	})
	if err == nil || emitErr != nil {
		return err == nil, emitErr
	}
	return false, c.handleFailure(ctx, h, err)
}

func receivePage(conn *wire.Conn) (*Page, error) {
	// A store whose disk hangs keeps sending keepalives.
	defer time.AfterFunc(timing.TransferTimeout, conn.Close).Stop()
	page := &Page{}
	err := transport.ReceiveReply(conn, page, silenceTimeout)
	if err == nil && len(page.Frame) > 0 && xxh3.Hash(page.Frame) != page.Checksum {
		err = txn.ErrUnavailable.Withf("a page has a wrong checksum")
	}
	return page, err
}

// handleFailure returns nil if the page may be repeated.
func (c *pageCursor) handleFailure(ctx context.Context, h *holder, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c.snapshot.recordFailure(h, err)
	if c.failure == nil {
		c.outageStart = time.Now()
	} else if time.Since(c.outageStart) > outageTimeout {
		return txn.ErrUnavailable.Withf("no store has sent the page from %.64q for %s: %v", c.unread.Start, outageTimeout, err)
	} else if !wakeup.Sleep(ctx, timing.MaxRetryDelay) {
		return ctx.Err()
	}
	c.failure = err
	return nil
}

func (c *pageCursor) newExpiryError() error {
	return txn.ErrSnapshotExpired.Withf("every store with a part of the snapshot at version %d has crashed or dropped it",
		c.snapshot.Version)
}
