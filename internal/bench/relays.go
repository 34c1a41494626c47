package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/seqkv/seqkv/internal/devcluster"
)

func (o *Options) normalizeRelays() error {
	switch {
	case o.RelayCount < 0 || o.RelayCount > o.NodeCount:
		return fmt.Errorf("--relays is %d, expected 0 to --nodes (%d)", o.RelayCount, o.NodeCount)
	case o.RelayCount == 0:
		return nil
	case o.Connection.isRemote() && o.RelayCount > o.APINodeCount:
		return fmt.Errorf("--relays is %d, expected at most the %d --api-nodes that the benchmark starts", o.RelayCount,
			o.APINodeCount)
	case o.Cluster.Backend != devcluster.BackendBundled || o.OldBinary != "":
		return errors.New("--relays excludes --backend postgres and --old-binary")
	case o.Part.Count > 1 && o.RelayCount != 1 && o.RelayCount != o.Part.Count:
		return fmt.Errorf("--relays is %d, expected 0, 1 or the number of parts (%d), each of which is one host",
			o.RelayCount, o.Part.Count)
	case o.Part.Count > 1:
		o.RelayCount = o.Part.Count
	}
	return nil
}

// getRelayNumber returns the number, from 1, of the relay on the host of the node with index. It requires relays.
func (o *Options) getRelayNumber(nodeIndex int) int {
	if o.Part.Count > 1 {
		return o.Part.Number
	}
	return nodeIndex*o.RelayCount/o.NodeCount + 1
}

// getHostName returns the name of the network namespace of the node with index.
func (o *Options) getHostName(nodeIndex int) string {
	if o.RelayCount > 0 {
		return devcluster.GetProcessName(devcluster.RoleRelay, o.getRelayNumber(nodeIndex))
	}
	return o.getNodeName(nodeIndex)
}

func (o *Options) getNodeName(nodeIndex int) string {
	return devcluster.GetProcessName(devcluster.RoleNode, o.SequencerNodeCount+nodeIndex+1)
}

// getRelayAddress returns the address of the relay on the host of the node with index, or "".
func (r *runner) getRelayAddress(nodeIndex int) string {
	if len(r.relays) == 0 {
		return ""
	}
	return r.relays[r.options.getRelayNumber(nodeIndex)-r.options.Part.Number].Address
}

// startRelays starts this part's relays, on the CPUs of the stores. On those of the nodes, they would preempt nodes that
// are pinned and cannot move to an idle one.
func (r *runner) startRelays(ctx context.Context) error {
	first, end := r.options.Part.getRange(r.options.RelayCount)
	if first == end {
		return nil
	}
	options := devcluster.Options{
		Binary: r.options.Binary, Directory: r.directory, TLSDirectory: r.options.Connection.TLSDirectory,
		Environment: []string{"SEQKV_PPROF=true", "SEQKV_INSECURE=" + strconv.FormatBool(r.options.Connection.Insecure)},
	}
	if r.network != nil {
		options.GetHost = r.getHost
	}
	if procs := cmp.Or(r.options.RelayProcs, r.placement.getAPINodeProcs(end-first)); procs > 0 {
		options.Environment = append(options.Environment, "GOMAXPROCS="+strconv.Itoa(procs))
	}
	relays, err := devcluster.NewRelays(options, r.options.Connection.StoreAddresses, first+1, end-first)
	if err != nil {
		return err
	}
	r.relays, r.cleanups = relays.Processes, append(r.cleanups, relays.Close)
	r.logf("starting %d relays", len(r.relays))
	if err := relays.Start(ctx); err != nil || !r.options.Connection.isRemote() {
		return err
	}
	for index, node := range r.getAPINodes() {
		node.Command = append(node.Command, "--relay", r.relays[index%len(r.relays)].Address)
		if err := node.Restart(ctx); err != nil {
			return err
		}
	}
	return nil
}
