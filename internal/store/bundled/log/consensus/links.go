package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	typeLinkHello = wire.FirstServiceType + iota
	typeMessage
)

const (
	// bulkSilenceTimeout replaces timing.LinkTimeout for a bulk link, whose pings queue behind entries.
	bulkSilenceTimeout = 15 * time.Second
	// maxDirectBacklogBytes is the send backlog above which messages are queued by reference
	// instead of being copied.
	maxDirectBacklogBytes = 1 << 20
	// maxQueuedMessages limits the queue of a link. The protocol repeats what is dropped.
	maxQueuedMessages = 2 * maxInflightMessages
)

func getServiceName(group uint32) string { return fmt.Sprintf("raftlog/%d", group) }

// link sends messages to one peer in order, and may drop them.
type link struct {
	hello   *logpb.LinkHello
	address string
	// queued signals a non-empty queue, and redial that the peer has just been seen.
	queued, redial chan struct{}
	// hasHungRead says that a read from the disk has timed out and has not ended.
	hasHungRead atomic.Bool

	mutex sync.Mutex
	conn  *wire.Conn // Nil while disconnected.
	// queue has the messages that wait for the connection, its backlog or the disk. A message
	// stays in it until it is written.
	queue []*logpb.Message
}

// peerLinks are the two links to one address.
type peerLinks struct {
	control, bulk *link
	cancel        context.CancelFunc
	sendTick      int64
}

// write buffers or queues message without blocking. It returns the connection to flush, or nil.
func (k *link) write(message *logpb.Message) *wire.Conn {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.conn != nil && len(k.queue) == 0 && !hasPlaceholders(message) &&
		k.conn.GetBacklogBytes() <= maxDirectBacklogBytes {
		k.conn.Write(wire.Frame{Type: typeMessage}, message)
		return k.conn
	}
	if len(k.queue) < maxQueuedMessages {
		k.queue = append(k.queue, message)
		wakeup.Notify(k.queued)
	}
	return nil
}

// setConn installs a connection, or for nil closes the current one and drops the queue.
func (k *link) setConn(conn *wire.Conn) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.conn = conn
	if conn == nil {
		k.queue = nil
	}
}

func (k *link) closeConn() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.conn != nil {
		k.conn.Close()
	}
}

// advanceQueue removes sentCount messages and returns the next one, or nil.
func (k *link) advanceQueue(sentCount int) *logpb.Message {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	clear(k.queue[:sentCount])
	k.queue = k.queue[sentCount:]
	if len(k.queue) == 0 {
		return nil
	}
	return k.queue[0]
}

// getLinks returns the links to address and starts them if necessary. The caller holds l.mutex.
func (l *Log) getLinks(address string) *peerLinks {
	links := l.links[address]
	if links == nil {
		ctx, cancel := context.WithCancel(l.ctx)
		newLink := func(isBulk bool) *link {
			hello := &logpb.LinkHello{Address: l.config.Address, IsBulk: isBulk}
			return &link{hello: hello, address: address, queued: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
		}
		links = &peerLinks{control: newLink(false), bulk: newLink(true), cancel: cancel}
		l.links[address] = links
		l.workers.Go(func() { l.runLink(ctx, links, links.control) })
		l.workers.Go(func() { l.runLink(ctx, links, links.bulk) })
	}
	links.sendTick = l.replica.now
	return links
}

// closeIdleLinks is called with l.mutex held.
func (l *Log) closeIdleLinks() {
	for address, links := range l.links {
		if l.replica.now-links.sendTick > int64(timing.TransferTimeout/timing.TickInterval) {
			links.cancel()
			delete(l.links, address)
		}
	}
}

func (l *Log) runLink(ctx context.Context, links *peerLinks, k *link) {
	(&wire.Redialer{Wake: k.redial}).Run(ctx, func() bool {
		defer k.setConn(nil)
		conn, err := l.dialReplica(ctx, k.address)
		if err != nil {
			l.logger.Debug("cannot connect to replica", "address", k.address, "error", err)
			return false
		}
		conn.Send(wire.Frame{Type: typeLinkHello}, k.hello)
		k.setConn(conn)
		var watcher sync.WaitGroup
		watcher.Go(func() { watchConn(ctx, conn, k.hello.IsBulk) })
		l.sendQueuedMessages(conn, k)
		watcher.Wait()
		// Whatever broke the control link has probably broken the bulk link too.
		links.bulk.closeConn()
		return true
	})
}

// dialReplica connects to the replica at address. A seed may belong to another cluster that has a member with this
// name. So a process without a cluster ID uses a replica of a cluster only if that one has connected first.
func (l *Log) dialReplica(ctx context.Context, address string) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	conn, err := l.config.Endpoint.Dial(ctx, address, getServiceName(l.config.Group))
	if err != nil || conn.Peer.ClusterId == "" || l.config.Endpoint.GetClusterID() != "" {
		return conn, err
	}
	l.mutex.Lock()
	hasInboundLink := l.inbound[inboundKey{address: address}] != nil
	l.mutex.Unlock()
	if !hasInboundLink {
		conn.Close()
		return nil, fmt.Errorf("this process has not joined cluster %q", conn.Peer.ClusterId)
	}
	return conn, nil
}

// watchConn closes conn when ctx ends or the peer stops answering pings.
func watchConn(ctx context.Context, conn *wire.Conn, isBulk bool) {
	defer conn.Close()
	timeout := timing.LinkTimeout
	if isBulk {
		timeout = bulkSilenceTimeout
	}
	caller := wire.NewCaller(conn, nil)
	ticker := time.NewTicker(timing.HeartbeatInterval)
	defer ticker.Stop()
	for caller.GetIdleTime() < timeout {
		select {
		case <-ctx.Done():
			return
		case <-conn.Context().Done():
			return
		case <-ticker.C:
			caller.Start(wire.Frame{Type: wire.TypePing}, nil, func(wire.Frame, error) {})
			caller.Flush()
		}
	}
}

// sendQueuedMessages returns when conn closes.
func (l *Log) sendQueuedMessages(conn *wire.Conn, k *link) {
	for {
		for message := k.advanceQueue(0); message != nil; message = k.advanceQueue(1) {
			if conn.WaitWritable(conn.Context()) != nil {
				return
			}
			if l.loadMessageEntries(k, message) {
				conn.Send(wire.Frame{Type: typeMessage}, message)
			}
		}
		select {
		case <-k.queued:
		case <-conn.Context().Done():
			return
		}
	}
}

// loadMessageEntries replaces placeholder data. It returns false if an entry has left the log, or its read hangs.
func (l *Log) loadMessageEntries(k *link, message *logpb.Message) bool {
	if !l.loadAdjacentEntries(k, message) {
		return false
	}
	for offset, entry := range message.Entries {
		if isPlaceholder(entry.Data) {
			expected := position{term: entry.Term, index: message.Index + 1 + uint64(offset)}
			var data []byte
			var err error
			if !l.readWithTimeout(k, func() { data, err = l.loadEntry(expected) }) || err != nil {
				return false
			}
			entry.Data = data
		}
	}
	return true
}

// loadAdjacentEntries replaces the placeholder data of adjacent entries with one read, because a read for each can
// exceed fetchTimeoutTicks in every attempt. It leaves errors to loadEntry, and returns false if a read hangs.
func (l *Log) loadAdjacentEntries(k *link, message *logpb.Message) bool {
	for offset := 0; offset < len(message.Entries); {
		firstIndex := message.Index + 1 + uint64(offset)
		stored := l.findAdjacentEntries(firstIndex, len(message.Entries)-offset, func(next int) (uint64, bool) {
			entry := message.Entries[offset+next]
			return entry.Term, isPlaceholder(entry.Data)
		})
		var loaded [][]byte
		if len(stored) > 1 && !l.readWithTimeout(k, func() { loaded = wal.ReadEntries(firstIndex, stored) }) {
			return false
		}
		for loadedOffset, data := range loaded {
			message.Entries[offset+loadedOffset].Data = data
		}
		offset += max(len(stored), 1)
	}
	return true
}

// findAdjacentEntries describes up to maxCount entries from firstIndex that are needed and adjacent on disk. getEntry
// takes an offset from firstIndex.
func (l *Log) findAdjacentEntries(
	firstIndex uint64, maxCount int, getEntry func(offset int) (term uint64, isNeeded bool),
) (stored []wal.StoredEntry) {
	for offset := range maxCount {
		term, isNeeded := getEntry(offset)
		if !isNeeded {
			break
		}
		found, isPresent := l.findSlot(position{term: term, index: firstIndex + uint64(offset)})
		if !isPresent || found.entry != nil ||
			(offset > 0 && !stored[offset-1].Location.IsFollowedBy(found.location, stored[offset-1].Size)) {
			break
		}
		stored = append(stored, wal.StoredEntry{Term: found.term, Size: found.size, Location: found.location})
	}
	return stored
}

// readWithTimeout runs read for k. It returns false after timing.CallTimeout, and then at once until read has ended, so
// that k still sends the entries that are in memory.
func (l *Log) readWithTimeout(k *link, read func()) bool {
	if k.hasHungRead.Load() {
		return false
	}
	done := make(chan struct{})
	l.workers.Go(func() {
		read()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-time.After(timing.CallTimeout):
	}
	k.hasHungRead.Store(true)
	l.hungReadCount.Add(1)
	l.workers.Go(func() {
		<-done
		l.hungReadCount.Add(-1)
		k.hasHungRead.Store(false)
	})
	return false
}

// inboundKey identifies an accepted link.
type inboundKey struct {
	address string
	isBulk  bool
}

// serveLink passes the messages of an accepted link to the replica.
func (l *Log) serveLink(conn *wire.Conn) {
	defer context.AfterFunc(l.ctx, conn.Close)()
	frame, err := conn.Receive()
	var hello logpb.LinkHello
	if err != nil || frame.Type != typeLinkHello || conn.Parse(frame, &hello) != nil {
		return
	}
	key := inboundKey{address: hello.Address, isBulk: hello.IsBulk}
	l.update(func(*replica) {
		// No message of a peer's earlier process may follow one of its current process.
		if previous := l.inbound[key]; previous != nil {
			previous.Close()
		}
		l.inbound[key] = conn
		if links := l.links[key.address]; links != nil {
			wakeup.Notify(links.control.redial)
			wakeup.Notify(links.bulk.redial)
		}
	})
	defer l.update(func(r *replica) {
		if l.inbound[key] == conn {
			delete(l.inbound, key)
			// Each link reports its end: a last append may arrive after the control link has closed.
			r.observeDisconnect(key.address)
		}
	})
	for {
		if frame, err = conn.Receive(); err != nil {
			return
		}
		message, err := decodeMessage(frame.Body)
		if err != nil {
			conn.Reply(frame, nil, conn.ReportMalformed(frame, err))
			continue
		}
		l.update(func(r *replica) {
			if l.inbound[key] == conn {
				r.receive(key.address, message)
			}
		})
	}
}
