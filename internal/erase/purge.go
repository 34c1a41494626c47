package erase

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// completeRoundCount consecutive rounds must find nothing. A new replica can copy the log of a peer that is not
	// purged yet, after its own store has answered.
	completeRoundCount = 2
	// firstReleaseDelay lets the stores choose their truncation points, which the first release must cover.
	firstReleaseDelay = time.Second
	// releaseInterval is longer than the stores take to act on a release. Each release costs them a checkpoint.
	releaseInterval = 15 * time.Second
)

// purge polls all store processes until none has the rows of erasure.
type purge struct {
	stores    *client.Client
	config    Config
	clusterID string
	erasure   store.Erasure
	targets   []target

	// state is that of the last status.
	state *pb.State
	// peers has the store processes by address.
	peers map[string]*peer
	// releasedSequence is that of the requests. nextSequence, unless it is zero, replaces it from nextTime on. While it
	// is zero, nextTime is when to choose it.
	releasedSequence, nextSequence uint64
	nextTime                       time.Time
}

type peer struct {
	// link is nil after a failure.
	link           *wire.Caller
	lastAnswerTime time.Time
	result         *pb.PurgeResult
	err            error
}

// round is the answers of all store processes.
type round struct {
	storeCount int
	// pending is nil if no store has anything left. failure is set if further rounds are useless.
	pending, failure error
	// needsRelease is false unless all stores have answered.
	needsRelease bool
	// archivedSequence is the lowest progress of the connected archivers, and disconnectedSequence the highest one of
	// the others. Each is math.MaxUint64 if there is none.
	archivedSequence, disconnectedSequence uint64
	// archiveSequences has the highest progress for each archive ID.
	archiveSequences map[string]uint64
}

// run returns the number of store processes.
func (p *purge) run(parent context.Context) (storeCount int, err error) {
	ctx, cancel := context.WithTimeout(parent, p.config.Timeout)
	defer cancel()
	p.peers, p.nextTime = map[string]*peer{}, time.Now().Add(firstReleaseDelay)
	defer func() {
		for _, current := range p.peers {
			if current.link != nil {
				current.link.Close()
			}
		}
	}()
	reports := rate.NewLimiter(rate.Every(timing.LogInterval), 1)
	reports.Allow()
	for completeCount := 0; ; {
		r := p.pollStores(ctx)
		if r.needsRelease {
			r.pending = cmp.Or(p.releaseLog(ctx, r), r.pending)
		} else if r.pending == nil {
			// No log is left to protect, but an archiver may have the rows in memory.
			r.disconnectedSequence, r.archiveSequences = math.MaxUint64, nil
			r.pending = p.extendArchives(ctx, r, p.erasure.Sequence)
		}
		if r.failure != nil {
			return 0, r.failure
		} else if errors.Is(r.pending, archive.ErrArchiveMissing) {
			return 0, r.pending
		} else if completeCount++; r.pending != nil {
			completeCount = 0
		} else if completeCount == completeRoundCount {
			return r.storeCount, nil
		}
		if ctx.Err() == nil && r.pending != nil {
			if err = r.pending; reports.Allow() {
				fmt.Fprintln(p.config.Progress, "waiting:", err)
			}
		}
		if !wakeup.Sleep(ctx, timing.MaintenanceInterval) {
			return 0, cmp.Or[error](parent.Err(), txn.ErrUnavailable.Withf("timeout after %s: %v", p.config.Timeout, err))
		}
	}
}

func (p *purge) pollStores(ctx context.Context) round {
	status, err := p.stores.GetStatus(ctx)
	if err == nil && status.ClusterId != p.clusterID {
		err = store.NewNotJoinedError(status.Members[0].Name)
	}
	if err != nil {
		return round{pending: err}
	}
	p.state = cmp.Or(status.State, p.state)
	request := p.erasure.Encode(p.releasedSequence)
	var calls sync.WaitGroup
	isCalled := map[string]bool{}
	for _, member := range status.Members {
		if p.peers[member.Address] == nil {
			p.peers[member.Address] = &peer{lastAnswerTime: time.Now()}
		}
		if current := p.peers[member.Address]; !isCalled[member.Address] {
			isCalled[member.Address] = true
			calls.Go(func() {
				current.result = &pb.PurgeResult{}
				current.link, current.err = callStore(ctx, p.stores, member.Address, current.link,
					store.TypePurge, request, current.result)
			})
		}
	}
	calls.Wait()
	return p.combineAnswers(status.Members)
}

func (p *purge) combineAnswers(members []*pb.Member) round {
	r := round{
		storeCount: len(members), archivedSequence: math.MaxUint64, disconnectedSequence: math.MaxUint64,
		archiveSequences: map[string]uint64{},
	}
	var unreachable error
	for _, member := range members {
		current := p.peers[member.Address]
		if current.err != nil {
			unreachable = txn.ErrUnavailable.Withf("store %q does not answer: %v", member.Name, current.err)
			if time.Since(current.lastAnswerTime) > timing.Cooldown {
				r.failure = errors.Join(r.failure, unreachable)
			}
			continue
		}
		result := current.result
		current.lastAnswerTime, r.needsRelease = time.Now(), r.needsRelease || result.NeedsRelease
		// A store that waits for its log may be waiting for the storage of another.
		if result.Pending != "" && (r.pending == nil || !result.NeedsRelease) {
			r.pending = fmt.Errorf("store %q: %s", member.Name, result.Pending)
		}
		if result.ArchivedSequence != nil {
			r.archivedSequence = min(r.archivedSequence, *result.ArchivedSequence)
		}
		if sequence := result.DisconnectedSequence; sequence != nil &&
			(r.disconnectedSequence == math.MaxUint64 || *sequence > r.disconnectedSequence) {
			r.disconnectedSequence = *sequence
		}
		for archiveID, sequence := range result.ArchiveSequences {
			r.archiveSequences[archiveID] = max(r.archiveSequences[archiveID], sequence)
		}
	}
	r.pending, r.needsRelease = cmp.Or(unreachable, r.pending), r.needsRelease && unreachable == nil
	return r
}

// releaseLog advances p.releasedSequence to a batch that the watches have had time to read, and that is archived.
func (p *purge) releaseLog(ctx context.Context, r round) error {
	if time.Now().Before(p.nextTime) {
		return nil
	} else if p.nextSequence == 0 {
		head, err := p.stores.Read(ctx, &pb.ReadRequest{})
		if err == nil {
			p.nextSequence, p.nextTime = head.Sequence, time.Now().Add(p.config.WatchDelay)
		}
		return err
	} else if err := p.checkStandbyHas(p.nextSequence); err != nil {
		return err
	} else if err := p.extendArchives(ctx, r, p.nextSequence); err != nil {
		return err
	}
	p.releasedSequence, p.nextSequence, p.nextTime = p.nextSequence, 0, time.Now().Add(releaseInterval)
	return nil
}

// extendArchives returns nil if no archive needs the log through sequence. It copies that log itself to the archives that
// it knows, if their archiver has stopped.
func (p *purge) extendArchives(ctx context.Context, r round, sequence uint64) error {
	if r.archivedSequence < sequence {
		return fmt.Errorf("an archiver is at batch %d, and must reach batch %d", r.archivedSequence, sequence)
	}
	hasArchive := r.archivedSequence != math.MaxUint64
	for _, t := range p.targets {
		if eraser := t.getArchive(p.clusterID); eraser != nil {
			hasArchive = true
			delete(r.archiveSequences, eraser.GetArchiveID())
			if err := eraser.ExtendLog(ctx, p.stores, sequence); err != nil {
				return fmt.Errorf("archive %q: %w", t.location, err)
			}
		}
	}
	stoppedSequence := sequence
	// An archiver or a store of an earlier release reports no archive ID, so any archive may be that of the stopped one.
	if !hasArchive {
		stoppedSequence = r.disconnectedSequence
	}
	for _, archivedSequence := range r.archiveSequences {
		stoppedSequence = min(stoppedSequence, archivedSequence)
	}
	if stoppedSequence < sequence {
		return fmt.Errorf("an archiver has stopped at batch %d, and its log is kept for %s; restart it, or set --archive",
			stoppedSequence, store.DefaultFeedRetention)
	}
	return nil
}
