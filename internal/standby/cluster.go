// Package standby makes one cluster of the bundled store follow another, and changes their roles. All state is in
// State.Replication of both clusters, so any process can continue what another has begun. See journal/standby.md.
package standby

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// connectTimeout limits the search for a store that serves. A peer that has none within it does not answer.
const connectTimeout = timing.RequestTimeout

// PeerNameSuffix follows the name of a store process in its connections to the other cluster.
const PeerNameSuffix = " of the other cluster"

// Cluster is one cluster of a pair, as seen by a command or by a store process.
type Cluster struct {
	log store.Log
	// describe returns the identity by which the other cluster finds this one.
	describe func() *pb.PeerCluster
}

// Connection is a Cluster that is reached over the network.
type Connection struct {
	Cluster
	Client *client.Client
}

// Connect returns once a store at addresses serves. It uses the name and the certificate of identity. clusterID is empty
// if any cluster is accepted. The caller must close Client.
func Connect(ctx context.Context, identity *wire.Endpoint, clusterID string, addresses []string) (*Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	endpoint := &wire.Endpoint{Name: identity.Name, ClientTLS: identity.ClientTLS}
	endpoint.SetClusterID(clusterID)
	stores, err := client.Open(ctx, client.Config{Endpoint: endpoint, Addresses: addresses, AcceptsLag: true})
	if err != nil {
		return nil, err
	}
	describe := func() *pb.PeerCluster { return describeCluster(endpoint.GetClusterID(), stores.GetView()) }
	return &Connection{Cluster: Cluster{log: stores.OpenLog(), describe: describe}, Client: stores}, nil
}

// connectToPeer is Connect for a store process, whose name may exist in both clusters.
func connectToPeer(ctx context.Context, identity *wire.Endpoint, peer *pb.PeerCluster) (*Connection, error) {
	return Connect(ctx, newPeerEndpoint(identity, peer.GetClusterId()), peer.GetClusterId(), peer.GetAddresses())
}

// newPeerEndpoint returns the identity of a store process toward the other cluster, which has clusterID.
func newPeerEndpoint(identity *wire.Endpoint, clusterID string) *wire.Endpoint {
	endpoint := &wire.Endpoint{Name: identity.Name + PeerNameSuffix, ClientTLS: identity.ClientTLS}
	endpoint.SetClusterID(clusterID)
	return endpoint
}

func describeCluster(clusterID string, view *pb.View) *pb.PeerCluster {
	addresses := store.ListAddresses(view)
	return &pb.PeerCluster{ClusterId: clusterID, Addresses: addresses[:min(len(addresses), store.MaxPeerAddresses)]}
}

// sendUpdate returns the state just after request, also if that is refused.
func (c Cluster) sendUpdate(ctx context.Context, epoch uint64, request *pb.ReplicationUpdate) (*pb.State, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	return c.log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_REPLICATION, Epoch: epoch, Replication: request})
}

// FetchState returns a state that has every change which was acknowledged before the call.
func (c Cluster) FetchState(ctx context.Context) (*pb.State, error) {
	return c.sendUpdate(ctx, 0, &pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_READ})
}
