package resolver

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// An entry whose earlier outcome cannot be read can be neither run nor aborted, and its node would resend it for as long
// as the shard is down. So no batch reads that outcome again until a probe, for which no batch waits, has succeeded. A
// probe decides nothing: the batch of the resend makes its own read. See journal/bounded-work.md.

// maxProbedIDs limits the reads of one probe, each of which can return an outcome of 4 MiB.
const maxProbedIDs = 8

// unreadableIDs has at most maxDeferredIDs IDs whose outcome read has failed.
type unreadableIDs struct {
	// origins has the origins of the entries of each ID.
	origins map[txn.ID][]uint64
	// untried is probed before failed. probed has the IDs of the probe in progress.
	untried, failed, probed []txn.ID
	// resendRequests is published with the next batch.
	resendRequests []store.Verdict
}

// add reports whether the entry will get a request to resend once its outcome is readable.
func (u *unreadableIDs) add(id txn.ID, origin uint64) bool {
	if _, isKnown := u.origins[id]; !isKnown {
		if len(u.origins) == maxDeferredIDs && len(u.failed) > 0 {
			u.release(u.failed[0])
			u.failed = u.failed[1:]
		}
		if len(u.origins) == maxDeferredIDs {
			return false
		}
		u.untried = append(u.untried, id)
	}
	if !slices.Contains(u.origins[id], origin) {
		u.origins[id] = append(u.origins[id], origin)
	}
	return true
}

func (u *unreadableIDs) release(id txn.ID) {
	for _, origin := range u.origins[id] {
		u.resendRequests = append(u.resendRequests, store.Verdict{Origin: origin, Record: txn.NewDeferredRecord(id)})
	}
	delete(u.origins, id)
}

func (u *unreadableIDs) takeResendRequests() []store.Verdict {
	requests := u.resendRequests
	u.resendRequests = nil
	return requests
}

// releaseAll returns a request to resend for each ID.
func (u *unreadableIDs) releaseAll() []store.Verdict {
	for _, id := range slices.Concat(u.probed, u.untried, u.failed) {
		u.release(id)
	}
	u.untried, u.failed, u.probed = nil, nil, nil
	return u.takeResendRequests()
}

// PlanOutcomeProbe returns reads of unreadable outcomes, or nil. Their results must be passed to SupplyOutcomeProbe
// before the next call. The first read needs no shard, so it fails only if the store is unreachable. Unless
// includesFailed is set, the probe has only IDs that no probe has had.
func (r *Resolver) PlanOutcomeProbe(includesFailed bool) []*pb.ReadRequest {
	u := &r.unreadable
	count := min(len(u.untried), maxProbedIDs)
	u.probed, u.untried = slices.Clone(u.untried[:count]), u.untried[count:]
	if includesFailed {
		count = min(len(u.failed), maxProbedIDs-count)
		u.probed, u.failed = append(u.probed, u.failed[:count]...), u.failed[count:]
	}
	if len(u.probed) == 0 {
		return nil
	}
	minSequence := new(r.sequence - uint64(len(r.unacknowledged)))
	requests := []*pb.ReadRequest{{MinSequence: minSequence}}
	for _, id := range u.probed {
		requests = append(requests, &pb.ReadRequest{OutcomeIds: [][]byte{bytes.Clone(id[:])}, MinSequence: minSequence})
	}
	return requests
}

// SupplyOutcomeProbe passes the results of PlanOutcomeProbe, and reports whether all outcomes were readable.
func (r *Resolver) SupplyOutcomeProbe(results []*pb.ReadResult) (isComplete bool) {
	u := &r.unreadable
	isComplete = true
	for index, id := range u.probed {
		if results[1+index].Error == nil {
			u.release(id)
		} else {
			u.failed, isComplete = append(u.failed, id), false
		}
	}
	u.probed = nil
	return isComplete
}
