package bundled

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	describeTimeout  = 2 * time.Second
	progressInterval = 50 * time.Millisecond
)

// Operator sends administrative requests to store processes.
type Operator struct {
	endpoint  *wire.Endpoint
	addresses []string
}

// NewOperator returns an Operator that uses the first of addresses that accepts a connection.
func NewOperator(endpoint *wire.Endpoint, addresses []string) *Operator {
	return &Operator{endpoint: endpoint, addresses: addresses}
}

func (o *Operator) call(ctx context.Context, timeout time.Duration, frameType wire.Type, request wire.Message, response wire.Unmarshaler) error {
	var dialErrors error
	for _, address := range o.addresses {
		conn, err := o.endpoint.Dial(ctx, address, serviceName)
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
	if errors.Is(dialErrors, txn.ErrIncompatible) {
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
		err := first.call(ctx, changeTimeout, typeInit, request, &result)
		if ctx.Err() != nil && lastErr != nil {
			return false, lastErr
		}
		if lastErr = err; !isRetryable(err) || !wakeup.Sleep(ctx, progressInterval) {
			return result.IsNew, err
		}
	}
}

// Change commits a change of the topology and returns its version. The moves continue afterwards.
func (o *Operator) Change(ctx context.Context, request *clusterpb.ChangeRequest) (uint64, error) {
	var topology clusterpb.Topology
	err := o.call(ctx, changeTimeout, typeChange, request, &topology)
	return topology.Version, err
}

// Describe returns one process's view of the cluster.
func (o *Operator) Describe(ctx context.Context) (*clusterpb.Description, error) {
	description := &clusterpb.Description{}
	if err := o.call(ctx, describeTimeout, typeDescribe, nil, description); err != nil {
		return nil, err
	}
	if len(description.Reports) == 0 || (description.Topology != nil && validateTopology(description.Topology) != nil) {
		return nil, txn.ErrMalformed.Withf("description of the cluster has no report or an invalid topology")
	}
	return description, nil
}

// ForceRecovery makes the recovering replicas of every process at the operator's addresses stop
// waiting for peers that do not answer.
func (o *Operator) ForceRecovery(ctx context.Context) error {
	results := make(chan error, len(o.addresses))
	for _, address := range o.addresses {
		go func() {
			results <- NewOperator(o.endpoint, []string{address}).call(ctx, changeTimeout, typeRecover, nil, nil)
		}()
	}
	var err error
	for range o.addresses {
		err = errors.Join(err, <-results)
	}
	return err
}

// Progress is the work that separates a cluster from its topology.
type Progress struct {
	// Pending has one line per partition or copy that is not where the topology assigns it.
	Pending []string
	// CopiedBytes is the size of the running copies so far.
	CopiedBytes uint64
}

// ComputeProgress requires that description has a topology.
func ComputeProgress(description *clusterpb.Description) Progress {
	var progress Progress
	addPending := func(format string, arguments ...any) {
		progress.Pending = append(progress.Pending, fmt.Sprintf(format, arguments...))
	}
	reports := make(map[string]*clusterpb.Report)
	for _, report := range description.Reports {
		reports[report.Name] = report
		progress.CopiedBytes += report.Import.GetCopiedBytes()
	}
	for index, partition := range description.Topology.Partitions {
		isSettled := func(name string) bool {
			return reports[name].GetTopologyVersion() == description.Topology.Version && findReplicaReport(reports[name], uint32(index)).GetIsSettled()
		}
		if !partition.IsCreated || len(partition.Placement.Leaving) > 0 || !slices.ContainsFunc(partition.Placement.Members, isSettled) {
			addPending("partition %d: forming on %q", index, partition.Placement.Members)
		}
	}
	for _, shard := range description.Topology.Shards {
		pendingCount := len(progress.Pending)
		for _, name := range shard.Placement.Members {
			if report := reports[name]; report == nil {
				addPending("shard %.64q: %q is unreachable", shard.Extent.Start, name)
			} else if findExtent(report.Extents, shard.Extent) == nil {
				addPending("shard %.64q: copying to %q", shard.Extent.Start, name)
			}
		}
		if len(shard.Placement.Leaving) > 0 && len(progress.Pending) == pendingCount {
			addPending("shard %.64q: leaving %q", shard.Extent.Start, shard.Placement.Leaving)
		}
	}
	for _, process := range description.Topology.Processes {
		if process.IsRemoving {
			addPending("store %q: being removed", process.Name)
		}
	}
	return progress
}

// WaitUntilSettled returns once the topology has reached version and nothing is pending. It calls
// onProgress after each poll.
func (o *Operator) WaitUntilSettled(ctx context.Context, version uint64, onProgress func(Progress)) error {
	var lastErr error
	for {
		description, err := o.Describe(ctx)
		if err == nil && description.Topology.GetVersion() >= max(version, 1) {
			progress := ComputeProgress(description)
			if onProgress(progress); len(progress.Pending) == 0 {
				return nil
			}
			err = errors.New(progress.Pending[0])
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if !wakeup.Sleep(ctx, progressInterval) {
			return txn.AsError(ctx.Err()).Withf("stopped waiting for topology version %d: %v", version, errors.Join(ctx.Err(), lastErr))
		}
	}
}
