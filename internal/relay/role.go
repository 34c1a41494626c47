package relay

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Only a primary cluster takes commits and confirms fresh reads. The view can be stale, so the freshness barrier of a read
// also raises the role generation that the relay knows. A read is fresh if that is even, and equal before and after it.

var errRoleChanged = txn.ErrUnavailable.Withf("the cluster has become the primary during the read")

// roleSource is a backend whose cluster can be part of a pair.
type roleSource interface {
	// GetRoleGeneration returns at least the store.GetRoleGeneration at the last freshness barrier that has passed.
	GetRoleGeneration() uint64
}

func (s *Server) getRoleGeneration() uint64 {
	generation := store.GetRoleGeneration(s.view.Load().GetState())
	if source, ok := s.backend.(roleSource); ok {
		return max(generation, source.GetRoleGeneration())
	}
	return generation
}

// checkRole returns nil if the cluster has been the primary since getRoleGeneration returned generation.
func (s *Server) checkRole(generation uint64) error {
	switch current := s.getRoleGeneration(); {
	case current%2 == 1:
		return store.NewStandbyError(s.view.Load().GetState())
	case current != generation:
		return errRoleChanged
	default:
		return nil
	}
}

// refuseStaleResults replaces the results of the fresh requests, unless checkRole accepts generation. A version that
// a standby does not have yet may be one of its primary, so it is refused in the same way.
func (s *Server) refuseStaleResults(generation uint64, requests []*pb.ReadRequest, results []*pb.ReadResult) {
	if err := s.checkRole(generation); err != nil {
		for index, request := range requests {
			isUnknown := results[index].GetError().GetReason() == txn.ErrSnapshotUnknown.Reason
			if (store.IsFresh(request) || isUnknown) && !request.AcceptsLag {
				results[index] = store.NewFailedResult(err)
			}
		}
	}
}

// checkTakesCommits spares a standby the entries that it would skip. Only the fence makes that safe.
func (s *Server) checkTakesCommits() error {
	if state := s.view.Load().GetState(); !store.IsPrimary(state) {
		return store.NewStandbyError(state)
	}
	return nil
}

// manageSnapshot releases a new long snapshot again if it had to be fresh and may not be.
func (s *Server) manageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	if request.AcceptsLag && s.view.Load().GetState().GetRestoring() {
		// The snapshot would outlast the copy, and lack rows.
		return nil, errRestoring
	} else if request.Kind != pb.SnapshotRequest_KIND_CREATE || request.AcceptsLag {
		return s.backend.ManageSnapshot(ctx, request)
	}
	generation := s.getRoleGeneration()
	if err := s.checkRole(generation); err != nil {
		return nil, err
	}
	result, err := s.backend.ManageSnapshot(ctx, request)
	if err != nil {
		return nil, err
	} else if err := s.checkRole(generation); err != nil {
		_, _ = s.backend.ManageSnapshot(ctx, &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_RELEASE, Id: result.Id})
		return nil, err
	}
	return result, nil
}
