package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/security"
)

// TransportEmbedded makes each worker a node.
const TransportEmbedded = "embedded"

const (
	transportDial = "dial"
	// By default there is one "seqkv node" per clientsPerAPINode clients, and at least minAPINodeCount.
	clientsPerAPINode = 50
	minAPINodeCount   = 4
	// maxSequencerNodeCount is a holder and a standby.
	maxSequencerNodeCount = 2
	maxAPINodeCount       = 1000
	// clientProcessName is the name of the workers of the other transports, before their number.
	clientProcessName devcluster.Role = "client"
)

// transport is a protocol in which workers call "seqkv node" processes.
type transport struct {
	// getAddress returns where node serves the protocol.
	getAddress func(node *devcluster.Process) string
	// dial returns a client that prefers the first endpoint, and moves to the others when it fails.
	dial func(context.Context, client.Config) (client.Backend, error)
}

var transports = map[string]transport{
	transportDial: {getAPIAddress, func(ctx context.Context, config client.Config) (client.Backend, error) {
		return client.Dial(ctx, config)
	}},
	"grpc": {getAPIAddress, func(ctx context.Context, config client.Config) (client.Backend, error) {
		config.NewLink = newStockLink
		return client.Dial(ctx, config)
	}},
	transportRESP: {getRESPAddress, dialRESP},
}

// Transports has the values of Connection.Transport.
var Transports = append([]string{TransportEmbedded}, slices.Sorted(maps.Keys(transports))...)

func getAPIAddress(node *devcluster.Process) string { return node.Address }

func (c *Connection) isRemote() bool { return c.Transport != "" && c.Transport != TransportEmbedded }

func (c *Connection) dial(ctx context.Context) (*seqkv.DB, error) {
	config := client.Config{Endpoints: c.Endpoints, Token: c.Token, Insecure: c.Insecure}
	if c.TLSDirectory != "" {
		authority, err := security.LoadAuthority(c.TLSDirectory)
		if err != nil {
			return nil, err
		}
		config.NewTLSConfig = authority.NewAPIClientConfig
	}
	backend, err := transports[c.Transport].dial(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to nodes %v: %w", c.Endpoints, err)
	}
	return client.NewDB(backend).(*seqkv.DB), nil
}

// orderEndpoints returns the order in which the worker with index tries endpoints. Workers spread evenly
// over the nodes, and those of one node over the others.
func orderEndpoints(endpoints []string, index int) []string {
	if len(endpoints) < 2 {
		return endpoints
	}
	ordered := rotateLeft(endpoints, index)
	return append(ordered[:1], rotateLeft(ordered[1:], index/len(endpoints))...)
}

func rotateLeft(endpoints []string, count int) []string {
	count %= len(endpoints)
	return slices.Concat(endpoints[count:], endpoints[:count])
}

// getAPINodes returns the "seqkv node" processes that the benchmark started.
func (r *runner) getAPINodes() []*devcluster.Process {
	if r.cluster == nil {
		return nil
	}
	return r.cluster.Nodes
}

func (o *Options) normalizeTransport() error {
	connection := &o.Connection
	connection.Transport = cmp.Or(connection.Transport, TransportEmbedded)
	hasEndpoints := len(connection.Endpoints) > 0
	switch {
	case !slices.Contains(Transports, connection.Transport):
		return fmt.Errorf("--transport is %q, expected one of %s", connection.Transport, strings.Join(Transports, ", "))
	case !connection.isRemote() && (hasEndpoints || o.APINodeCount != 0):
		return errors.New("--api-nodes requires a --transport other than embedded")
	case o.SequencerNodeCount < 0 || o.SequencerNodeCount > maxSequencerNodeCount:
		return fmt.Errorf("--sequencer-nodes is %d, expected 0 to %d", o.SequencerNodeCount, maxSequencerNodeCount)
	case o.SequencerNodeCount > 0 && (connection.isRemote() || o.isExternal()):
		return errors.New("--sequencer-nodes requires --transport embedded and a cluster that the benchmark starts")
	case !connection.isRemote():
	case o.APINodeCount < 0 || o.APINodeCount > maxAPINodeCount:
		return fmt.Errorf("--api-nodes is %d, expected 1 to %d", o.APINodeCount, maxAPINodeCount)
	case o.APINodeProcs < 0:
		return fmt.Errorf("--api-node-procs is %d, expected at least 1", o.APINodeProcs)
	case hasEndpoints != o.isExternal():
		return fmt.Errorf(
			"--transport %s needs addresses in both --stores and --api-nodes, or in neither",
			connection.Transport,
		)
	case o.NeedsNamespaces():
		return errors.New("a partition or drop event and --link-mbit require --transport embedded")
	case !hasEndpoints:
		o.APINodeCount = cmp.Or(o.APINodeCount, max(o.NodeCount/clientsPerAPINode, minAPINodeCount))
	}
	if o.APINodeCount == 1 && slices.ContainsFunc(o.Events, func(name string) bool { return name != eventOverload }) {
		return errors.New("--api-nodes is 1, expected at least 2 with an --event other than overload")
	}
	return nil
}
