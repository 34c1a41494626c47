package relay

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// erasureState is what the sessions of a server share for erasures. The zero value is ready to use.
type erasureState struct {
	mutex sync.Mutex
	// lockHolder may be nil.
	lockHolder *session
	// archivers has the last pb.ArchiverProgress of each open connection.
	archivers map[*session]*pb.ArchiverProgress
	// stoppedArchives has, by archive ID, the progress of the archivers whose connections have closed.
	stoppedArchives map[string]stoppedArchive
	// disconnectedSequence is that of the archiver whose connection closed last, at disconnectionTime.
	disconnectedSequence uint64
	disconnectionTime    time.Time
}

type stoppedArchive struct {
	sequence          uint64
	disconnectionTime time.Time
}

// expireArchives forgets the archives for which the stores no longer keep the log.
func (e *erasureState) expireArchives() {
	maps.DeleteFunc(e.stoppedArchives, func(_ string, stopped stoppedArchive) bool {
		return time.Since(stopped.disconnectionTime) >= store.DefaultFeedRetention
	})
}

func (e *erasureState) removeSession(closed *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lockHolder == closed {
		e.lockHolder = nil
	}
	if progress, isArchiver := e.archivers[closed]; isArchiver {
		e.disconnectedSequence, e.disconnectionTime = progress.Sequence, time.Now()
		e.expireArchives()
		e.stoppedArchives[progress.ArchiveId] = stoppedArchive{
			sequence: max(progress.Sequence, e.stoppedArchives[progress.ArchiveId].sequence), disconnectionTime: time.Now(),
		}
		delete(e.archivers, closed)
	}
}

func (e *erasureState) addArchivers(result *pb.PurgeResult) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.expireArchives()
	result.ArchiveSequences = map[string]uint64{}
	for archiveID, stopped := range e.stoppedArchives {
		result.ArchiveSequences[archiveID] = stopped.sequence
	}
	for _, progress := range e.archivers {
		sequence := progress.Sequence
		result.ArchiveSequences[progress.ArchiveId] = max(result.ArchiveSequences[progress.ArchiveId], sequence)
		if result.ArchivedSequence == nil || sequence < *result.ArchivedSequence {
			result.ArchivedSequence = &sequence
		}
	}
	delete(result.ArchiveSequences, "")
	if time.Since(e.disconnectionTime) < store.DefaultFeedRetention {
		result.DisconnectedSequence = new(e.disconnectedSequence)
	}
}

func (s *session) handleErasureLock(frame wire.Frame) error {
	if err := s.conn.AuthorizeAction("erase"); err != nil {
		return err
	}
	e := &s.server.erasures
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lockHolder != nil && e.lockHolder != s {
		return txn.ErrOverloaded.Withf("another erasure is running")
	}
	e.lockHolder = s
	s.conn.Reply(frame, nil, nil)
	return nil
}

func (s *session) handleArchiverProgress(frame wire.Frame) error {
	var progress pb.ArchiverProgress
	if err := s.conn.Parse(frame, &progress); err != nil {
		return err
	}
	e := &s.server.erasures
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, isKnown := e.archivers[s]; !isKnown {
		if err := s.conn.AuthorizeAction("archive progress"); err != nil {
			return err
		}
	}
	if e.archivers == nil {
		e.archivers, e.stoppedArchives = map[*session]*pb.ArchiverProgress{}, map[string]stoppedArchive{}
	}
	// The ID must outlive the buffer of frame.
	progress.ArchiveId = strings.Clone(progress.ArchiveId)
	e.archivers[s] = &progress
	if backend, hasRetention := s.server.backend.(interface{ RecordArchiver() }); hasRetention {
		backend.RecordArchiver()
	}
	return nil
}

// purgeRun is the purge of one connection. A step can outlast the request that starts it.
type purgeRun struct {
	purge store.Purge
	// idle has an element while no step is running and none has an unreported result.
	idle    chan struct{}
	results chan error
}

func (s *session) handlePurge(frame wire.Frame) error {
	request := &pb.PurgeRequest{}
	if err := s.conn.Parse(frame, request); err != nil {
		return err
	}
	if s.purge == nil {
		if err := s.conn.AuthorizeAction("purge", "version", request.Version); err != nil {
			return err
		}
		erasure, err := store.DecodeErasure(request)
		if err != nil {
			return err
		}
		s.purge = &purgeRun{purge: s.server.store.NewPurge(erasure), idle: make(chan struct{}, 1), results: make(chan error, 1)}
		s.purge.idle <- struct{}{}
	}
	run := s.purge
	select {
	case <-run.idle:
		s.tasks.Go(func() {
			err := run.purge.Advance(s.conn.Context(), request.ReleasedSequence)
			if err == nil {
				s.server.hub.RestartCursorsBefore(request.Version)
			}
			run.results <- err
		})
	default:
	}
	return s.startCall(frame, func(context.Context) (wire.Message, error) {
		result := &pb.PurgeResult{}
		select {
		case err := <-run.results:
			run.idle <- struct{}{}
			if err != nil {
				result.Pending, result.NeedsRelease = err.Error(), errors.Is(err, store.ErrLogRetained)
			}
		case <-time.After(timing.AttemptTimeout):
			result.Pending = "its files are being rewritten"
		}
		s.server.erasures.addArchivers(result)
		return result, nil
	})
}
