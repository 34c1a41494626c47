package bulkload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// postgresBackend is the StoreStatus.Backend of a cluster that has no shards.
const postgresBackend = "postgres"

// ErrRangeNotEmpty refuses a load that would replace keys.
var ErrRangeNotEmpty = &txn.Error{Code: txn.CodeInvalidArgument, Reason: "RANGE_NOT_EMPTY", Message: "the range has keys"}

// errPhaseChanged ends the work on a phase that another process has ended.
var errPhaseChanged = permanentError{errors.New("the load has left its phase")}

// Result describes a successful Run.
type Result struct {
	// Version is that at which the rows became visible. It is zero while other parts are missing.
	Version uint64
	// WasActive says that another process has made the rows visible, and that Run has read all of them.
	WasActive bool
}

// CheckSupport returns txn.ErrIncompatible if the cluster with status takes no bulk loads.
func CheckSupport(status *pb.StoreStatus) error {
	if status.Backend == postgresBackend {
		return txn.ErrIncompatible.Withf("a bulk load requires the bundled store, but this cluster is on PostgreSQL")
	} else if version := status.GetState().GetClusterVersion(); version < wire.ClusterVersion6 {
		return txn.ErrIncompatible.Withf("a bulk load requires cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion6, version)
	}
	return nil
}

// GetStoreAddresses returns those of all stores in status.
func GetStoreAddresses(status *pb.StoreStatus) (addresses []string) {
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// Run loads Options.Part of source into its range, which must be empty, or continues a load with its fingerprint. The
// process that finds all parts complete activates the load. After an error the load may stay open. If the last load was
// one of source and its rows have changed since, Run returns ErrRangeNotEmpty and the Result.Version of that load.
func Run(ctx context.Context, cluster *client.Client, source *Source, options Options) (Result, error) {
	status, err := fetchStatus(ctx, cluster)
	if err != nil {
		return Result{}, err
	} else if err := CheckSupport(status); err != nil {
		return Result{}, err
	} else if err := store.CheckNoPeer(status.State, "a bulk load"); err != nil {
		return Result{}, err
	}
	l := &loader{cluster: cluster, Stager: NewStager(cluster.GetEndpoint(), GetStoreAddresses(status), source, options)}
	load, err := l.joinLoad(ctx, status.State.BulkLoad)
	if err != nil || load.Phase == pb.BulkLoad_PHASE_ACTIVE {
		return Result{Version: load.GetVersion(), WasActive: err == nil}, err
	}
	for number := load.Number; err == nil; {
		switch {
		case load.Number != number:
			return Result{}, txn.ErrFenced.Withf("bulk load %d has ended, and another has begun; check its keys", number)
		case load.Phase != load.RequestedPhase:
			load, err = requestPhase(ctx, cluster, load, load.RequestedPhase)
		case load.Phase == pb.BulkLoad_PHASE_RESERVED:
			load, err = l.beginStaging(ctx, load)
		case load.Phase == pb.BulkLoad_PHASE_STAGING:
			if load, err = l.stagePart(ctx, load); load == nil {
				return Result{}, err
			}
		case load.Phase == pb.BulkLoad_PHASE_ACTIVE:
			return Result{Version: load.Version}, nil
		default:
			return Result{}, txn.ErrFenced.Withf("bulk load %d was abandoned", number)
		}
	}
	return Result{}, err
}

// Abandon ends the open load, if it has fingerprint or that is nil. It returns that load, or nil if there is none.
func Abandon(ctx context.Context, cluster *client.Client, fingerprint []byte) (*pb.BulkLoad, error) {
	status, err := fetchStatus(ctx, cluster)
	load := status.GetState().GetBulkLoad()
	if err != nil || !store.IsBulkLoadOpen(load) || (fingerprint != nil && !bytes.Equal(fingerprint, load.Fingerprint)) {
		return nil, err
	}
	actual, err := requestPhase(ctx, cluster, load, pb.BulkLoad_PHASE_ABANDONED)
	if err == nil && (actual.Number != load.Number || actual.Phase != pb.BulkLoad_PHASE_ABANDONED) {
		err = txn.ErrFenced.Withf("bulk load %d has ended before it could be abandoned", load.Number)
	}
	return actual, err
}

// fetchStatus returns a status whose state has every acknowledged batch.
func fetchStatus(ctx context.Context, cluster *client.Client) (status *pb.StoreStatus, err error) {
	var head *pb.ReadResult
	err = pollUntil(ctx, stallTimeout, func() (_ bool, err error) {
		if status, err = cluster.GetStatus(ctx); err != nil {
			return false, err
		} else if status.GetState().GetRestoring() {
			return false, txn.ErrFenced.Withf("the cluster is being restored")
		} else if head == nil {
			if head, err = cluster.Read(ctx, &pb.ReadRequest{}); err != nil {
				head = nil
				return false, err
			}
		}
		if status.State == nil || status.State.Sequence < head.Sequence {
			return false, txn.ErrUnavailable.Withf("the store's status is behind batch %d", head.Sequence)
		}
		return false, nil
	})
	return status, err
}

// requestPhase returns the cluster's load once load has entered phase. If the cluster refuses, it returns the load that
// caused that.
func requestPhase(
	ctx context.Context, cluster *client.Client, load *pb.BulkLoad, phase pb.BulkLoad_Phase,
) (actual *pb.BulkLoad, err error) {
	request, log := load.CloneVT(), cluster.OpenLog()
	defer log.Close()
	request.RequestedPhase = phase
	err = pollUntil(ctx, stallTimeout, func() (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		state, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_BULK_LOAD, BulkLoad: request})
		if actual = state.GetBulkLoad(); err != nil && (!errors.Is(err, txn.ErrFenced) || actual == nil || state.Restoring) {
			return false, err
		} else if actual.Phase != actual.RequestedPhase {
			return false, txn.ErrUnavailable.Withf("no sequencer has moved bulk load %d to %s", actual.Number, phase)
		}
		return false, nil
	})
	return actual, err
}

type loader struct {
	*Stager
	cluster *client.Client
}

// joinLoad returns the load of the source, which it reserves unless current, the last load, is that one.
func (l *loader) joinLoad(ctx context.Context, current *pb.BulkLoad) (*pb.BulkLoad, error) {
	isOwn := func(load *pb.BulkLoad) bool { return bytes.Equal(load.GetFingerprint(), l.source.Fingerprint) }
	for !store.IsBulkLoadOpen(current) {
		// A reservation of keys that are in use would refuse their writes until it is abandoned.
		if emptyErr := l.checkEmpty(ctx); emptyErr != nil {
			status, err := fetchStatus(ctx, l.cluster)
			if current = status.GetState().GetBulkLoad(); isOwn(current) && current.Phase == pb.BulkLoad_PHASE_ACTIVE {
				return l.confirmLoad(ctx, current)
			}
			return nil, cmp.Or(err, emptyErr)
		}
		keyRange := l.source.GetRange()
		next := &pb.BulkLoad{
			Number: current.GetNumber() + 1, Fingerprint: l.source.Fingerprint, Start: keyRange.Start, End: keyRange.End,
		}
		err := l.checkFeeds(ctx)
		if err == nil {
			current, err = requestPhase(ctx, l.cluster, next, pb.BulkLoad_PHASE_RESERVED)
		}
		if err != nil {
			return nil, err
		}
	}
	if !isOwn(current) {
		return nil, txn.ErrFenced.Withf("a bulk load of other rows, from %.64q to %.64q, has not ended; complete it, or run "+
			"'seqkv cluster abandon-load'", current.Start, current.End)
	}
	return current, nil
}

// confirmLoad returns load, which is active, and ErrRangeNotEmpty unless its range still has the rows of the source.
func (l *loader) confirmLoad(ctx context.Context, load *pb.BulkLoad) (*pb.BulkLoad, error) {
	err := l.compareRows(ctx, l.cluster, txn.RangeSet{l.source.GetRange()})
	if errors.Is(err, errRowsDiffer) {
		return load, ErrRangeNotEmpty.Withf("a bulk load requires that there is no key from %.64q to %.64q; these rows were "+
			"loaded at version %d, but %v", load.Start, load.End, load.Version, err)
	} else if err != nil {
		return nil, err
	}
	return load, nil
}

func (l *loader) checkEmpty(ctx context.Context) error {
	keyRange := l.source.GetRange()
	return pollUntil(ctx, stallTimeout, func() (bool, error) {
		result, err := l.cluster.Read(ctx, &pb.ReadRequest{Scan: &pb.ScanRange{Start: keyRange.Start, End: keyRange.End, Limit: 1}})
		if err == nil && len(result.Rows) > 0 {
			err = ErrRangeNotEmpty.Withf("a bulk load requires that there is no key from %.64q to %.64q, but %.64q exists",
				keyRange.Start, keyRange.End, result.Rows[0].Key)
		}
		return false, err
	})
}

func expectsArchiver(report *clusterpb.Report) bool {
	return report.GetHasArchiver() || report.GetKeepsLogForArchiver()
}

func (l *loader) checkFeeds(ctx context.Context) error {
	if l.options.AllowsFeeds {
		return nil
	}
	return pollUntil(ctx, stallTimeout, func() (bool, error) {
		description, err := l.operator.Describe(ctx)
		if slices.ContainsFunc(description.GetReports(), (*clusterpb.Report).GetHasFeed) {
			err = txn.ErrInvalidArgument.Withf("a watch or an archiver is connected, and the log would not have these " +
				"rows: watches of their range would end, and an archive would have a gap until its next base; to accept " +
				"that, add --interrupt-feeds")
		} else if slices.ContainsFunc(description.GetReports(), expectsArchiver) {
			err = txn.ErrInvalidArgument.Withf("an archiver may have been connected within --feed-retention (a store " +
				"that has restarted takes an earlier watch for one), and the log would not have these rows: its archive " +
				"would have a gap until its next base; to accept that, add --interrupt-feeds")
		}
		return false, err
	})
}

// beginStaging abandons load, which is reserved, if a key was written before the reservation.
func (l *loader) beginStaging(ctx context.Context, load *pb.BulkLoad) (*pb.BulkLoad, error) {
	if err := l.checkEmpty(ctx); errors.Is(err, ErrRangeNotEmpty) {
		// The key may be one of the load itself, if other processes have completed it.
		actual, abandonErr := requestPhase(ctx, l.cluster, load, pb.BulkLoad_PHASE_ABANDONED)
		if abandonErr == nil && actual.Phase == pb.BulkLoad_PHASE_ACTIVE {
			return actual, nil
		}
		return nil, errors.Join(err, abandonErr)
	} else if err != nil {
		return nil, err
	}
	if err := l.SpreadRange(ctx); err != nil {
		return nil, err
	}
	return requestPhase(ctx, l.cluster, load, pb.BulkLoad_PHASE_STAGING)
}

// stagePart returns the load after it has left its phase, or nil if other parts are missing.
func (l *loader) stagePart(ctx context.Context, load *pb.BulkLoad) (*pb.BulkLoad, error) {
	current := load
	checkLoad := func() error {
		status, err := l.cluster.GetStatus(ctx)
		// The status may be outdated.
		if actual := status.GetState().GetBulkLoad(); actual.GetNumber() > load.Number ||
			(actual.GetNumber() == load.Number && actual.RequestedPhase > load.Phase) {
			current, err = actual, errPhaseChanged
		}
		return err
	}
	err := l.StageRows(ctx, load, checkLoad)
	if err == nil && l.options.Part.Count > 1 {
		// Of two processes that end together, at least one sees the rows of the other.
		if l.CheckAllParts(ctx, load) != nil {
			if err = checkLoad(); !errors.Is(err, errPhaseChanged) {
				return nil, ctx.Err()
			}
		}
	}
	switch {
	case errors.Is(err, errPhaseChanged):
		return current, nil
	case err != nil:
		return nil, err
	}
	return requestPhase(ctx, l.cluster, load, pb.BulkLoad_PHASE_ACTIVE)
}
