package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// Operator sends administrative requests to store processes.
type Operator struct {
	endpoint  *wire.Endpoint
	addresses []string
}

// NewOperator returns an Operator that uses the first of addresses that accepts a connection. If endpoint has a
// cluster ID and there are several addresses, it skips the stores that have joined no cluster.
func NewOperator(endpoint *wire.Endpoint, addresses []string) *Operator {
	return &Operator{endpoint: endpoint, addresses: addresses}
}

// GetClusterID returns the ID of the only cluster that accepts the operator, or "" if any does.
func (o *Operator) GetClusterID() string { return o.endpoint.GetClusterID() }

func (o *Operator) call(
	ctx context.Context,
	timeout time.Duration,
	frameType wire.Type,
	request wire.Message,
	response wire.Unmarshaler,
) error {
	var dialErrors error
	for _, address := range o.addresses {
		conn, err := o.endpoint.Dial(ctx, address, transport.ServiceName)
		if err == nil && len(o.addresses) > 1 && conn.Peer.ClusterId == "" && o.endpoint.GetClusterID() != "" {
			conn.Close()
			err = store.NewNotJoinedError(conn.Peer.Name)
		}
		if err != nil {
			dialErrors = errors.Join(dialErrors, err)
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		err = wire.NewCaller(conn, nil).Call(ctx, frameType, request, response)
		cancel()
		conn.Close()
		return err
	}
	if errors.Is(dialErrors, txn.ErrIncompatible) || errors.Is(dialErrors, txn.ErrPermissionDenied) {
		return dialErrors
	}
	return txn.ErrUnavailable.Withf("cannot reach a store at %q: %v", o.addresses, dialErrors)
}

// Initialize turns the running, empty processes at the operator's addresses into a cluster. It
// retries while one is unreachable, until ctx ends. If they have a cluster already, it changes
// nothing and returns false.
func (o *Operator) Initialize(ctx context.Context, layout *clusterpb.InitRequest) (bool, error) {
	request := layout.CloneVT()
	request.Addresses = o.addresses
	// The first process is a member of partition 0.
	first := NewOperator(o.endpoint, o.addresses[:min(len(o.addresses), 1)])
	var lastErr error
	for {
		var result clusterpb.InitResult
		err := first.call(ctx, changeTimeout, transport.TypeInit, request, &result)
		if ctx.Err() != nil && lastErr != nil {
			return false, lastErr
		}
		lastErr = err
		if !transport.IsRetryable(err) || !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return result.IsNew, err
		}
	}
}

// Change commits a change of the topology and returns its version. The moves continue afterwards.
func (o *Operator) Change(ctx context.Context, request *clusterpb.ChangeRequest) (uint64, error) {
	var layout clusterpb.Topology
	err := o.call(ctx, changeTimeout, transport.TypeChange, request, &layout)
	return layout.Version, err
}

// describeLatest returns the view of the first process to answer, or if that is outdated, the latest that any has.
func (o *Operator) describeLatest(ctx context.Context) (*clusterpb.Description, error) {
	latest, err := o.describeFirst(ctx)
	if err != nil || len(o.addresses) == 1 || !isOutdated(latest) {
		return latest, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	descriptions := make(chan *clusterpb.Description, len(o.addresses))
	for _, address := range o.addresses {
		go func() {
			// A process that fails has no later view to offer.
			description, _ := NewOperator(o.endpoint, []string{address}).describeFirst(ctx)
			descriptions <- description
		}()
	}
	for range o.addresses {
		if other := <-descriptions; other.GetTopology().GetClusterId() == latest.Topology.ClusterId &&
			cmp.Or(cmp.Compare(other.Topology.Version, latest.Topology.Version), len(other.Reports)-len(latest.Reports)) > 0 {
			latest = other
		}
		if !isOutdated(latest) {
			cancel()
		}
	}
	return latest, nil
}

// isOutdated reports whether the sender of description hears no other process, or knows of a topology that it has not
// adopted. It cannot adopt one while its disk is full or stalled.
func isOutdated(description *clusterpb.Description) bool {
	isAhead := func(report *clusterpb.Report) bool { return report.TopologyVersion > description.Topology.Version }
	return len(description.Topology.GetProcesses()) > 1 &&
		(len(description.Reports) == 1 || slices.ContainsFunc(description.Reports, isAhead))
}

// describeFirst returns the view of the first process that accepts a connection.
func (o *Operator) describeFirst(ctx context.Context) (*clusterpb.Description, error) {
	description := &clusterpb.Description{}
	if err := o.call(ctx, timing.LinkTimeout, transport.TypeDescribe, nil, description); err != nil {
		return nil, err
	}
	if len(description.Reports) == 0 ||
		(description.Topology != nil && topology.Validate(description.Topology) != nil) {
		return nil, txn.ErrMalformed.Withf("description of the cluster has no report or an invalid topology")
	}
	return description, nil
}

// CheckStop returns nil if the cluster stays available without the process with name. It returns nil only once
// the failures that preceded the call would show.
func (o *Operator) CheckStop(ctx context.Context, name string) error {
	var requestTime int64
	for start := time.Now(); ; {
		isLast := time.Since(start) > membership.MaxDetectionDelay
		description, err := o.Describe(ctx)
		if err != nil {
			return err
		}
		if description.Topology == nil {
			return membership.ErrNotInitialized
		}
		availability := membership.NewAvailability(description)
		requestTime = cmp.Or(requestTime, availability.EstimateTime())
		if err := availability.CheckStop(name); err != nil || isLast || !availability.MayHideFailure(requestTime) {
			return err
		}
		if !wakeup.Sleep(ctx, timing.HeartbeatInterval) {
			return txn.AsError(ctx.Err())
		}
	}
}

// FindUnconfirmedCopies returns the operator's addresses whose process reports ReplicaReport.IsUnconfirmedCopy. It
// returns an error if one does not answer.
func (o *Operator) FindUnconfirmedCopies(ctx context.Context) (addresses []string, err error) {
	for _, address := range o.addresses {
		var description clusterpb.Description
		err := NewOperator(o.endpoint, []string{address}).call(ctx, timing.CallTimeout, transport.TypeDescribe, nil,
			&description)
		if err != nil {
			return nil, err
		} else if len(description.Reports) > 0 &&
			topology.FindReplicaReport(description.Reports[0], 0).GetIsUnconfirmedCopy() {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// ForceRecovery makes the recovering replicas of every process at the operator's addresses stop
// waiting for peers that do not answer. areCopiesCurrent is the field of clusterpb.RecoverRequest.
func (o *Operator) ForceRecovery(ctx context.Context, areCopiesCurrent *bool) error {
	results := make(chan error, len(o.addresses))
	for _, address := range o.addresses {
		go func() {
			results <- NewOperator(o.endpoint, []string{address}).call(ctx, changeTimeout,
				transport.TypeRecover, &clusterpb.RecoverRequest{AreCopiesCurrent: areCopiesCurrent}, nil)
		}()
	}
	var err error
	for range o.addresses {
		err = errors.Join(err, <-results)
	}
	return err
}

// WaitUntilSettled returns once the topology has reached version and what was pending then is complete. It calls
// onProgress after each poll.
func (o *Operator) WaitUntilSettled(ctx context.Context, version uint64, onProgress func(topology.Progress)) error {
	var lastErr error
	var earlier *topology.Progress
	for {
		description, err := o.Describe(ctx)
		if err == nil && description.Topology.GetVersion() >= max(version, 1) {
			progress := topology.ComputeProgress(description)
			if earlier != nil {
				progress = progress.Intersect(*earlier)
			}
			earlier = &progress
			onProgress(progress)
			if len(progress.Pending) == 0 {
				return nil
			}
			err = errors.New(progress.Pending[0])
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return txn.AsError(
				ctx.Err(),
			).Withf(
				"stopped waiting for topology version %d: %v",
				version,
				errors.Join(ctx.Err(), lastErr),
			)
		}
	}
}
