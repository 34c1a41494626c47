package frontend

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxPollBytes is the size of the changes after which a poll takes no further event.
	maxPollBytes = 256 << 10
	// pollIdleTimeout is how long a watch stays open for its next poll.
	pollIdleTimeout = 10 * time.Second
	// maxIdleWatches limits the watches that one session keeps open, so that it cannot take all txn.MaxWatches.
	maxIdleWatches = 4096
)

// pollKey identifies the watches that can serve a poll.
type pollKey struct {
	start, end     string
	version        uint64
	previousValues bool
}

// idleWatches has the watches that are between two polls. The zero value is empty.
type idleWatches struct {
	mutex    sync.Mutex
	byKey    map[pollKey][]*idleWatch
	count    int
	isClosed bool
}

type idleWatch struct {
	txn.Watcher
	timer *time.Timer
}

func (p *idleWatches) add(key pollKey, watcher txn.Watcher) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.count == maxIdleWatches {
		watcher.Close()
		return
	}
	p.count++
	if p.byKey == nil {
		p.byKey = map[pollKey][]*idleWatch{}
	}
	idle := &idleWatch{Watcher: watcher}
	idle.timer = time.AfterFunc(pollIdleTimeout, func() {
		if p.remove(key, func(other *idleWatch) bool { return other == idle }) != nil {
			watcher.Close()
		}
	})
	p.byKey[key] = append(p.byKey[key], idle)
}

// remove returns the first watch of key that matches, or nil.
func (p *idleWatches) remove(key pollKey, matches func(*idleWatch) bool) txn.Watcher {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	watches := p.byKey[key]
	index := slices.IndexFunc(watches, matches)
	if index < 0 {
		return nil
	}
	idle := watches[index]
	idle.timer.Stop()
	p.count--
	p.byKey[key] = slices.Delete(watches, index, index+1)
	if len(watches) == 1 {
		delete(p.byKey, key)
	}
	return idle.Watcher
}

// CloseWatches closes the watches that PollWatch keeps open, now and after the polls in progress.
func (s *Session) CloseWatches() {
	p := &s.idleWatches
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, watches := range p.byKey {
		for _, idle := range watches {
			idle.timer.Stop()
			idle.Close()
		}
	}
	p.byKey, p.isClosed = nil, true
}

// PollWatch is Watch for a protocol without streams. It waits for at most WatchHeartbeatInterval, and returns
// at least one event. Without an AfterVersion it returns the current version at once. A poll has no effect, so
// it can be repeated on any node; one that continues the last poll of s reuses its watch.
func (s *Session) PollWatch(ctx context.Context, request txn.WatchRequest) (events []*txn.Event, err error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, MethodWatch.CountError(err)
	}
	key := pollKey{
		start: string(keyRange.Start), end: string(keyRange.End), version: request.AfterVersion, previousValues: request.PreviousValues,
	}
	var watcher txn.Watcher
	if request.HasAfterVersion {
		watcher = s.idleWatches.remove(key, func(*idleWatch) bool { return true })
	}
	skipsStart := watcher == nil && request.HasAfterVersion
	if watcher == nil {
		request.Prefix, request.Start, request.End = nil, []byte(key.start), []byte(key.end)
		if watcher, err = s.Watch(ctx, request); err != nil {
			return nil, err
		}
	}
	if skipsStart {
		_, err = watcher.Next(ctx)
	}
	for byteCount := 0; err == nil && (len(events) == 0 || byteCount < maxPollBytes && watcher.Buffered() > 0); {
		var event *txn.Event
		if event, err = watcher.Next(ctx); err == nil {
			events, key.version = append(events, event), event.Version
			byteCount += GetEventBytes(event)
		}
	}
	if err != nil {
		watcher.Close()
		return nil, err
	}
	s.idleWatches.add(key, watcher)
	return events, nil
}
