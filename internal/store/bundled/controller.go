package bundled

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/google/uuid"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	controllerInterval = 100 * time.Millisecond
	// changeTimeout limits an operator's request, but not the moves that it starts.
	changeTimeout = 20 * time.Second
	joinTimeout   = 5 * time.Second
)

// runController completes moves and replaces lost processes while this one leads partition 0.
func (b *Backend) runController() {
	lastSeen := make(map[string]time.Time)
	for wakeup.Sleep(b.ctx, controllerInterval) {
		routing := b.routing.Load()
		if routing.getLeader(0).replica == nil {
			clear(lastSeen)
			continue
		}
		for _, process := range routing.topology.Processes {
			if routing.isLive(process.Name) || lastSeen[process.Name].IsZero() {
				lastSeen[process.Name] = time.Now()
			}
		}
		next := routing.topology.CloneVT()
		planProgress(next, routing.reports)
		assignMembers(next, routing.isLive, func(name string) bool { return time.Since(lastSeen[name]) > b.config.RebuildDelay })
		if next.EqualVT(routing.topology) {
			continue
		}
		if err := b.commitTopology(b.ctx, next); err != nil && !errors.Is(err, errTopologyChanged) && b.ctx.Err() == nil {
			slog.Warn("cannot change topology", "version", next.Version, "error", err)
		}
	}
}

// commitTopology raises the version of topology and commits it, unless that version exists.
func (b *Backend) commitTopology(ctx context.Context, topology *clusterpb.Topology) error {
	topology.Version++
	if err := validateTopology(topology); err != nil {
		return err
	}
	if _, err := b.commitRecord(ctx, newMessageRecord(recordTopology, topology)); err != nil {
		return err
	}
	b.offerTopology(topology)
	return nil
}

// describeProcesses returns the names and advertised addresses of the processes at addresses, and
// the topology of one of them that has any.
func (b *Backend) describeProcesses(ctx context.Context, addresses []string) (processes []*clusterpb.Process, topology *clusterpb.Topology, err error) {
	for _, address := range addresses {
		description, err := NewOperator(b.config.Endpoint, []string{address}).Describe(ctx)
		if err != nil {
			return nil, nil, err
		}
		if description.Topology != nil {
			topology = description.Topology
		}
		processes = append(processes, &clusterpb.Process{Name: description.Reports[0].Name, Address: description.Reports[0].Address})
	}
	return processes, topology, nil
}

func (b *Backend) serveInit(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.InitRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.ctx, changeTimeout)
	defer cancel()
	processes, existing, err := b.describeProcesses(ctx, request.Addresses)
	if err != nil {
		return err
	}
	topology, err := planCluster(uuid.NewString(), processes, &request)
	if err != nil {
		return err
	}
	local := b.getReplica(0)
	if existing == nil && local != nil {
		snapshot := encodeStored(&clusterpb.Snapshot{Topology: topology, State: &pb.State{ClusterVersion: wire.MaxVersion}})
		if err := local.log.Bootstrap(ctx, getAddresses(topology, topology.Partitions[0].Placement.Members), snapshot); err != nil {
			return err
		}
	}
	conn.Reply(frame, &clusterpb.InitResult{IsNew: existing == nil}, nil)
	return nil
}

// awaitJoiner returns the process at address, which may have just started, once it knows the cluster.
func (b *Backend) awaitJoiner(ctx context.Context, address string) (*clusterpb.Process, error) {
	for start := time.Now(); ; {
		processes, topology, err := b.describeProcesses(ctx, []string{address})
		if err == nil && topology != nil {
			return processes[0], nil
		} else if err == nil {
			err = txn.ErrUnavailable.Withf("store at %s has not found the cluster; its --peers must name a running store", address)
		}
		if !isRetryable(err) || time.Since(start) > joinTimeout || !wakeup.Sleep(ctx, tickInterval) {
			return nil, err
		}
	}
}

func (b *Backend) serveChange(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.ChangeRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.ctx, changeTimeout)
	defer cancel()
	var added []*clusterpb.Process
	for _, address := range request.AddAddresses {
		process, err := b.awaitJoiner(ctx, address)
		if err != nil {
			return err
		}
		added = append(added, process)
	}
	for {
		next := b.offeredTopology.Load().CloneVT()
		if next == nil {
			return errNotInitialized
		}
		if err := planChange(next, added, &request, b.routing.Load().isLive); err != nil {
			return err
		}
		err := b.commitTopology(ctx, next)
		if !errors.Is(err, errTopologyChanged) || !wakeup.Sleep(ctx, tickInterval) {
			conn.Reply(frame, next, err)
			return nil
		}
	}
}
