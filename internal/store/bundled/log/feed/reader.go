package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// streamTimeout is the silence after which a reader moves to another replica. It spans two heartbeats.
	streamTimeout = 250 * time.Millisecond
	// entryTimeout, plus entryTimeoutRoundTrips round trips, replaces streamTimeout for storage,
	// which asks only for entries that are known to exist, and for records, whose heartbeats are frequent.
	entryTimeout           = 30 * time.Millisecond
	entryTimeoutRoundTrips = 15
	// maxTimeoutDoublings limits the growth of either timeout while no replica meets it.
	maxTimeoutDoublings = 4
	// reselectionInterval is the least time between two moves to a better replica.
	reselectionInterval = 2 * time.Second
	// historyTimeout is the time without an answer after which a watch or an archiver is sent to another process.
	historyTimeout = timing.LinkTimeout
)

// failurePolicy says what a Reader does while no reachable replica has its next position.
type failurePolicy uint8

const (
	// policyStorage retries until a replica has the position, or every holder lacks it.
	policyStorage failurePolicy = iota
	// policyHistory is policyStorage, but fails with store.ErrHistoryStalled after historyTimeout.
	policyHistory
	// policyProbe is policyHistory, but fails at once with errUnconfirmedTruncation.
	policyProbe
	// policySequencer ignores unreachable holders, because a sequencer can start again from the committed state.
	policySequencer
)

// Reader reads the entries or the batches of one partition from the local replica if that is
// usable, and otherwise from a peer. It has no goroutine: the socket buffers what is not yet read.
type Reader struct {
	feed *Feed
	// request.Start is the next position.
	request *clusterpb.StreamRequest
	policy  failurePolicy
	// early is nil unless the reader may return entries before they are durable.
	early *partition.EarlyDrain
	// pacer and storageSource are nil unless this is a StorageReader.
	pacer         *pacer
	storageSource *storageSource
	// neededEnd, while it is above request.Start, ends the chunks that a reader for history takes from the local replica.
	neededEnd uint64

	// stream is nil unless it is open to source.
	stream *transport.Stream
	source *membership.Peer
	// selectionTime is when source was last compared with the other replicas.
	selectionTime time.Time
	// failureCount counts the failed attempts since the last chunk.
	failureCount int
	// failedSources were the sources of those attempts, from the oldest failure to the latest.
	failedSources []*membership.Peer
	// missingAt names the replicas that lack the next position. The first has truncated it.
	missingAt []string
}

func (f *Feed) newReader(request *clusterpb.StreamRequest, policy failurePolicy) *Reader {
	// Routing only saves network bytes, so local entries are passed whole.
	return &Reader{feed: f, request: request, policy: policy}
}

// readChunk returns at least one element. It retries as r.policy says, and returns txn.ErrTruncated
// if the next position is gone.
func (r *Reader) readChunk(ctx context.Context) (*pb.Chunk, error) {
	for answerTime := time.Now(); ctx.Err() == nil && r.feed.ctx.Err() == nil; {
		if group := topology.FindPartition(r.feed.cluster.GetTopology(), r.request.Partition); topology.IsRemoved(group) {
			return nil, r.awaitRemovedEntry(ctx, group.GetEndPosition())
		}
		var chunk *pb.Chunk
		var err error
		sourceName, isReplaying := r.feed.endpoint.Name, false
		switch local := r.selectSource(); {
		case local != nil:
			r.Close()
			isReplaying = local.IsReplaying()
			switch {
			case r.early != nil:
				chunk, err = r.early.AwaitChunk(ctx, local, r.request.Start)
			case r.pacer != nil:
				chunk, err = r.pacer.awaitChunk(ctx, local, r.request.Start)
			case r.isForHistory() && local.GetEnd(r.request.Kind) > r.request.Start:
				chunk, err = r.readLocalHistory(ctx, local)
			default:
				chunk, err = local.AwaitChunk(ctx, r.request.Kind, r.request.Start)
			}
			if err == nil {
				err = summarizeChunk(r.request.Kind, chunk)
			}
		case r.source != nil:
			sourceName = r.source.GetName()
			chunk, err = r.receiveChunk(ctx)
		default:
			if err := r.awaitSource(ctx, answerTime); err != nil {
				return nil, err
			}
			continue
		}
		switch {
		case err == nil && len(chunk.GetEntries()) > 0:
			r.request.Start += uint64(len(chunk.Entries))
			r.missingAt, r.failureCount, r.failedSources = nil, 0, nil
			return chunk, nil
		case errors.Is(err, txn.ErrMalformed):
			return nil, err
		case errors.Is(err, txn.ErrTruncated), err == nil && len(r.missingAt) > 0 && !isReplaying:
			r.missingAt = append(r.missingAt, sourceName)
			r.Close()
		case err == nil && r.request.Kind != clusterpb.StreamRequest_KIND_ENTRIES:
			answerTime = time.Now()
		case err == nil:
			// The entry is known to exist, so a heartbeat is no answer.
			if r.hasTimedOut(answerTime) {
				return nil, r.newStalledError(errors.New("the reachable replicas are behind"))
			}
		default:
			r.recordFailure()
			r.Close()
			if r.hasTimedOut(answerTime) {
				return nil, r.newStalledError(err)
			}
			if r.failureCount > 1 {
				wakeup.Sleep(ctx, timing.MinRetryDelay)
			}
		}
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	}
	return nil, waitlist.ErrClosed
}

// recordFailure counts a failed attempt of r.source, which is nil for the local replica.
func (r *Reader) recordFailure() {
	r.failureCount++
	r.failedSources = append(slices.DeleteFunc(r.failedSources, func(p *membership.Peer) bool { return p == r.source }), r.source)
}

// selectCandidate returns the first of candidates that has not failed, or else the one whose failure is the oldest.
func (r *Reader) selectCandidate(candidates []*membership.Peer) *membership.Peer {
	return slices.MinFunc(candidates, func(first, second *membership.Peer) int {
		return cmp.Compare(slices.Index(r.failedSources, first), slices.Index(r.failedSources, second))
	})
}

// awaitSource is called while there is no replica to ask. It returns nil after a delay if the reader should try again.
// answerTime is the start of the read, or the last heartbeat of a source.
func (r *Reader) awaitSource(ctx context.Context, answerTime time.Time) error {
	if len(r.missingAt) == 0 {
		if r.hasTimedOut(answerTime) {
			return r.newStalledError(errors.New("no replica is reachable"))
		}
		wakeup.Sleep(ctx, timing.MinRetryDelay)
		return nil
	}
	if err := r.checkTruncation(); errors.Is(err, txn.ErrTruncated) || r.policy == policyProbe ||
		r.hasTimedOut(answerTime) {
		return err
	}
	// A replica that was behind may get the position meanwhile.
	r.missingAt = nil
	wakeup.Sleep(ctx, timing.MaxRetryDelay)
	return nil
}

func (r *Reader) isForHistory() bool { return r.policy == policyHistory || r.policy == policyProbe }

func (r *Reader) hasTimedOut(answerTime time.Time) bool {
	return r.isForHistory() && time.Since(answerTime) >= historyTimeout
}

func (r *Reader) newStalledError(cause error) error {
	return txn.ErrUnavailable.Withf("%w at position %d of partition %d: %v",
		store.ErrHistoryStalled, r.request.Start, r.request.Partition, cause)
}

// awaitRemovedEntry returns the error of a read from a partition that was removed at endPosition. No entry follows
// that, so a reader that has all of them waits until ctx ends.
func (r *Reader) awaitRemovedEntry(ctx context.Context, endPosition uint64) error {
	r.Close()
	if r.request.Start < endPosition {
		return txn.ErrTruncated.Withf("partition %d was removed, with position %d", r.request.Partition, r.request.Start)
	}
	select {
	case <-ctx.Done():
		return txn.AsError(ctx.Err())
	case <-r.feed.ctx.Done():
		return waitlist.ErrClosed
	}
}

// selectSource returns the local replica if it is the best source. Otherwise it sets r.source,
// unless there is none.
func (r *Reader) selectSource() *partition.Replica {
	f, request := r.feed, r.request
	local := f.replicas.GetReplica(request.Partition)
	if slices.Contains(r.missingAt, f.endpoint.Name) {
		local = nil
	}
	view := f.cluster.GetView()
	isCurrent := local != nil && local.IsCurrent() && !view.IsLagging(request.Partition, f.endpoint.Name)
	if r.stream != nil {
		if isCurrent && local.GetStart(request.Kind) <= request.Start {
			return local
		}
		interval := reselectionInterval
		if r.storageSource != nil {
			interval = planInterval
		}
		if name := r.source.GetName(); time.Since(r.selectionTime) < interval &&
			!view.IsLagging(request.Partition, name) && !isLeaving(view.Reports[name]) {
			return nil
		}
		r.selectionTime = time.Now()
		if candidates := r.listCandidates(); len(candidates) == 0 || candidates[0] == r.source {
			return nil
		}
		r.Close()
	}
	if isCurrent || (local != nil && local.GetEnd(request.Kind) > request.Start) {
		return local
	}
	// Commits wait for summaries.
	if local != nil && local.IsReplaying() && request.Kind != clusterpb.StreamRequest_KIND_SUMMARIES {
		return local
	}
	candidates := r.listCandidates()
	if len(candidates) == 0 {
		return local
	}
	r.source, r.selectionTime = r.selectCandidate(candidates), time.Now()
	if r.storageSource != nil {
		r.storageSource.setCurrent(r.source)
	}
	return nil
}

// listCandidates returns the peers that may have the next element, starting with the one that should
// deliver it first. It omits suspects, then lagging replicas and then stopping stores, while there are others.
func (r *Reader) listCandidates() []*membership.Peer {
	view, now := r.feed.cluster.GetView(), time.Now()
	candidates := view.FindSources(r.request.Partition, r.missingAt...)
	candidates = omitUnlessAll(candidates, func(p *membership.Peer) bool { return p.IsSuspect(now) })
	candidates = omitUnlessAll(candidates, func(p *membership.Peer) bool {
		return view.IsLagging(r.request.Partition, p.GetName())
	})
	candidates = omitUnlessAll(candidates, func(p *membership.Peer) bool { return isLeaving(view.Reports[p.GetName()]) })
	if r.storageSource != nil {
		candidates = r.storageSource.orderSources(view, r.feed.cluster.GetState(), candidates)
		return slices.DeleteFunc(candidates, func(p *membership.Peer) bool { return slices.Contains(r.missingAt, p.GetName()) })
	}
	switch r.request.Kind {
	case clusterpb.StreamRequest_KIND_RECORDS:
		orderRecordSources(view, r.feed.cluster.GetState(), r.request.Partition, candidates)
	case clusterpb.StreamRequest_KIND_SUMMARIES:
		orderSequencerSources(view, r.request.Partition, candidates)
	}
	return candidates
}

// omitUnlessAll returns the peers that do not satisfy isAvoided, or all peers if each does.
func omitUnlessAll(peers []*membership.Peer, isAvoided func(*membership.Peer) bool) []*membership.Peer {
	if kept := slices.DeleteFunc(slices.Clone(peers), isAvoided); len(kept) > 0 {
		return kept
	}
	return peers
}

// getTimeout returns the silence after which r.source has failed.
func (r *Reader) getTimeout() time.Duration {
	timeout := streamTimeout
	if kind := r.request.Kind; kind == clusterpb.StreamRequest_KIND_ENTRIES || kind == clusterpb.StreamRequest_KIND_RECORDS {
		timeout = min(entryTimeout+entryTimeoutRoundTrips*r.source.GetRoundTrip(), streamTimeout)
	}
	if r.request.AcceptsShards {
		// A store that turns to the leader makes that split every batch too.
		timeout += topology.GetStreamAllowance(r.feed.cluster.GetTopology())
	}
	return timeout << min(r.failureCount, maxTimeoutDoublings)
}

// openStream connects to r.source.
func (r *Reader) openStream(ctx context.Context) (err error) {
	switch r.request.Kind {
	case clusterpb.StreamRequest_KIND_ENTRIES:
		// However short the round trip, the batch of an entry must still be cut and synced.
		r.request.Interval = max(2*r.source.GetCoalescingInterval(), timing.PollInterval).Microseconds()
	case clusterpb.StreamRequest_KIND_RECORDS:
		r.request.Interval = min(r.source.GetCoalescingInterval(), timing.PollInterval).Microseconds()
	}
	r.request.IsJoined = r.request.AcceptsShards &&
		r.feed.cluster.GetView().Reports[r.source.GetName()].GetMaxVersion() == wire.ClusterVersion6
	address, timeout := r.source.Address, 2*r.getTimeout()
	r.stream, err = transport.OpenStream(ctx, r.feed.endpoint, address, timeout, transport.TypeStream, r.request)
	return err
}

// receiveChunk returns the next frame from r.source, to which it connects if necessary.
func (r *Reader) receiveChunk(ctx context.Context) (chunk *pb.Chunk, err error) {
	request, timeout, start := r.request, r.getTimeout(), time.Now()
	if r.stream == nil {
		err = r.openStream(ctx)
	}
	chunk = &pb.Chunk{}
	if err == nil {
		err = r.stream.Receive(chunk, timeout)
	}
	if err == nil && chunk.Start != request.Start {
		return nil, txn.ErrMalformed.Withf(
			"%q sent position %d of partition %d, expected %d",
			r.source.GetName(),
			chunk.Start,
			request.Partition,
			request.Start,
		)
	}
	if err != nil && time.Since(start) >= timeout {
		r.source.MarkSuspect()
	} else if err == nil && request.Kind == clusterpb.StreamRequest_KIND_RECORDS {
		err = partition.ExpandRecords(chunk)
	}
	return chunk, err
}

// Close ends the stream from a peer. The reader stays usable.
func (r *Reader) Close() {
	if r.stream != nil {
		r.stream.Close()
	}
	r.stream, r.source = nil, nil
}

// ReadBatches returns at least one batch. It retries until ctx ends, and returns txn.ErrTruncated if
// the next one is gone.
func (r *Reader) ReadBatches(ctx context.Context) ([]pb.Batch, error) {
	chunk, err := r.readChunk(ctx)
	if err != nil {
		return nil, err
	}
	return parseBatches(chunk)
}

func parseBatches(chunk *pb.Chunk) ([]pb.Batch, error) {
	batches := make([]pb.Batch, len(chunk.Entries))
	for index, element := range chunk.Entries {
		if err := batches[index].UnmarshalVTUnsafe(element); err != nil {
			return nil, txn.ErrMalformed.Withf("batch %d is malformed: %w", chunk.Start+uint64(index)+1, err)
		}
	}
	return batches, nil
}
