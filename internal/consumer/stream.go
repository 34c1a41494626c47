package consumer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxIdleStreams limits the watches that a node keeps open between calls. Further members open one in each call.
	maxIdleStreams = 256
	// streamIdleTimeout is how long a watch stays open for the next call.
	streamIdleTimeout = 30 * time.Second
	// maxBacklogAge is how long a member that is behind may get what its stream has read. An erasure removes values from
	// the log and the archive, but reaches no buffer.
	maxBacklogAge = 5 * time.Second
	// maxUncommittedBytes limits the events that a stream keeps for a repeated call.
	maxUncommittedBytes = 32 << 20
	maxReadAheadBytes   = maxUncommittedBytes / 2
	// changeOverheadBytes is the memory of a decoded change besides its keys and values.
	changeOverheadBytes = 128
	// maxHeads limits stream.heads, whose elements are at least minHeadInterval apart.
	maxHeads        = 16
	minHeadInterval = pollInterval / 2
)

// stream is the watch of one member.
type stream struct {
	watcher txn.Watcher
	// partitions are those of the member. The watcher may have changes of others.
	partitions partitionSet
	// uncommitted has the events after baseVersion that the watcher has returned, through lastVersion.
	uncommitted              []*txn.Event
	baseVersion, lastVersion uint64
	// firstReadTime is when the watcher first advanced. A new stream can wait long for that, and has read nothing yet.
	firstReadTime time.Time
	// returnTime is the end of the last call.
	returnTime time.Time
	// heads are the snapshots of recent calls, oldest first.
	heads     []position
	idleTimer *time.Timer
	// selectedCount is the number of events that the last call has looked at.
	selectedCount int
	// readAhead owns the watcher and uncommitted between two calls.
	readAhead sync.WaitGroup
}

// startReadAhead decodes as many further events as the last call has used, while the member handles those. It takes only
// buffered ones. Its timeout covers a watch that resumes meanwhile.
func (s *stream) startReadAhead() {
	s.readAhead.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), minRoundWait)
		defer cancel()
		byteCount := 0
		for count := min(2*s.selectedCount-len(s.uncommitted), s.watcher.Buffered()); count > 0 && byteCount < maxReadAheadBytes; count-- {
			event, err := s.receiveEvent(ctx)
			if err != nil {
				// The next call gets it again.
				return
			}
			byteCount += getEventBytes(event)
		}
	})
}

func (s *stream) receiveEvent(ctx context.Context) (*txn.Event, error) {
	event, err := s.watcher.Next(ctx)
	if err == nil {
		if s.firstReadTime.IsZero() && event.Version > s.lastVersion {
			s.firstReadTime = time.Now()
		}
		s.uncommitted, s.lastVersion = append(s.uncommitted, event), event.Version
	}
	return event, err
}

// hasOldBacklog reports whether s may have events that were read more than maxBacklogAge ago.
func (s *stream) hasOldBacklog() bool {
	if s.firstReadTime.IsZero() {
		return s.watcher.Buffered() > 0 && time.Since(s.returnTime) > maxBacklogAge
	}
	return time.Since(s.firstReadTime) > maxBacklogAge
}

func getEventBytes(event *txn.Event) (byteCount int) {
	for index := range event.Changes {
		byteCount += changeOverheadBytes + event.Changes[index].GetSize()
	}
	return byteCount
}

func (s *stream) addHead(head position) {
	if count := len(s.heads); count == 0 || head.Time-s.heads[count-1].Time >= minHeadInterval.Microseconds() {
		s.heads = append(s.heads[max(count+1-maxHeads, 0):], head)
	}
}

// fillSelection adds events to selected until it is full or no further one is buffered. It waits for up to waitTime for the
// first change.
func (s *stream) fillSelection(ctx context.Context, selected *selection, waitTime time.Duration) error {
	defer func() { selected.finishPositions(s.heads) }()
	selected.reached.Version = s.baseVersion
	waitContext, cancel := context.WithTimeout(ctx, waitTime)
	defer cancel()
	bufferedCount := 0
	for index, byteCount := 0, 0; !selected.isFull; index++ {
		if index == len(s.uncommitted) {
			if bufferedCount--; bufferedCount <= 0 {
				bufferedCount = s.watcher.Buffered()
			}
			if bufferedCount == 0 && len(selected.events) > 0 {
				return nil
			}
			if _, err := s.receiveEvent(waitContext); err != nil && waitContext.Err() != nil {
				// A final error recurs.
				return nil
			} else if err != nil {
				return err
			}
		}
		selected.addEvent(s.uncommitted[index])
		s.selectedCount, byteCount = index+1, byteCount+getEventBytes(s.uncommitted[index])
		selected.isFull = selected.isFull || byteCount > maxUncommittedBytes
	}
	return nil
}

// streamKey identifies the streams that can serve a call.
type streamKey struct {
	name, member, prefix string
	previousValues       bool
}

func newStreamKey(s *state, member string) streamKey {
	return streamKey{name: s.name, member: member, prefix: string(s.definition.Prefix), previousValues: s.definition.PreviousValues}
}

// streamPool has the streams that are between two calls. The zero value is empty.
type streamPool struct {
	mutex sync.Mutex
	byKey map[streamKey]*stream
}

// removeStream returns the stream of key, or nil if there is none or expected is another one. expected may be nil.
func (p *streamPool) removeStream(key streamKey, expected *stream) *stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := p.byKey[key]
	if s == nil || expected != nil && s != expected {
		return nil
	}
	s.idleTimer.Stop()
	delete(p.byKey, key)
	return s
}

func (p *streamPool) closeStream(key streamKey) {
	if s := p.removeStream(key, nil); s != nil {
		s.watcher.Close()
	}
}

// takeStream returns a stream that has the changes of partitions after version. isBehind says that those are old enough
// for an erasure to have removed them.
func (p *streamPool) takeStream(
	ctx context.Context, database Database, key streamKey, partitions partitionSet, version uint64, isBehind bool,
) (*stream, error) {
	s := p.removeStream(key, nil)
	if s != nil {
		s.readAhead.Wait()
	}
	if s != nil && s.partitions == partitions && s.baseVersion <= version && version <= s.lastVersion &&
		(!isBehind || !s.hasOldBacklog()) {
		s.uncommitted = slices.DeleteFunc(s.uncommitted, func(event *txn.Event) bool { return event.Version <= version })
		s.baseVersion = version
		return s, nil
	} else if s != nil {
		s.watcher.Close()
	}
	watcher, err := database.Watch(ctx, txn.SkipPartitions(txn.WatchRequest{
		Prefix: []byte(key.prefix), AfterVersion: version, HasAfterVersion: true, PreviousValues: key.previousValues,
	}, uint64(^partitions)))
	return &stream{watcher: watcher, partitions: partitions, baseVersion: version, lastVersion: version}, err
}

// returnStream keeps s for the next call with key.
func (p *streamPool) returnStream(key streamKey, s *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byKey[key] != nil || len(p.byKey) == maxIdleStreams {
		s.watcher.Close()
		return
	}
	if p.byKey == nil {
		p.byKey = map[streamKey]*stream{}
	}
	p.byKey[key], s.returnTime = s, time.Now()
	s.idleTimer = time.AfterFunc(streamIdleTimeout, func() {
		if p.removeStream(key, s) != nil {
			s.watcher.Close()
		}
	})
}
