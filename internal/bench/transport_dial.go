package bench

import (
	"context"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
)

// DialNodes connects to nodes without TLS, through one of Transports other than TransportEmbedded.
// The fault tests use it to check the history of each transport.
func DialNodes(ctx context.Context, transport string, nodes []*devcluster.Process) (*seqkv.DB, error) {
	connection := &Connection{Transport: transport}
	for _, node := range nodes {
		connection.Endpoints = append(connection.Endpoints, transports[transport].getAddress(node))
	}
	return connection.dial(ctx)
}
