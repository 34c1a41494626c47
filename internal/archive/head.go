package archive

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxHeadReadDelay limits how long the read of the head delays its write.
	maxHeadReadDelay = 100 * time.Millisecond
	// earlierArchiverTimeout is the time without one of its heads after which an earlier release counts as stopped.
	earlierArchiverTimeout = time.Minute
)

// readHead also records whether an earlier release has written the head.
func (a *Archiver) readHead(ctx context.Context) (Position, error) {
	var head headRecord
	err := a.withMediaChecks().getJSON(ctx, headName, &head)
	if err == nil && !head.MaintainsStart {
		a.earlierHeadTime.Store(new(time.Now()))
	}
	return head.Position, err
}

// putHead first reads the head that it replaces, which is the only trace of an archiver of an earlier release.
func (a *Archiver) putHead(ctx context.Context, head Position) error {
	isRead := make(chan struct{})
	go func() {
		defer close(isRead)
		_, _ = a.readHead(ctx)
	}()
	wakeup.Wait(ctx, isRead, maxHeadReadDelay)
	return a.putJSON(ctx, headName, headRecord{Position: head, MaintainsStart: true, IsStartStale: a.earlierHeadTime.Load() != nil})
}

// confirmStart ends IsStartStale if the start has been raised from a listing that began at listingTime, after the
// earlier release had stopped.
func (a *Archiver) confirmStart(listingTime time.Time) {
	if headTime := a.earlierHeadTime.Load(); headTime != nil && listingTime.Sub(*headTime) > earlierArchiverTimeout {
		a.earlierHeadTime.CompareAndSwap(headTime, nil)
	}
}
