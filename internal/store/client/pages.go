package client

import (
	"context"
	"math/rand/v2"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// ReadPages makes one attempt at store.Backend.ReadPages, on a random store process so that concurrent
// calls spread over all of them.
func (c *Client) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	// The configured addresses may be those of removed stores.
	addresses := c.GetView().StoreAddresses
	if len(addresses) == 0 {
		addresses = c.config.Addresses
	}
	return c.receiveDumps(ctx, addresses[rand.N(len(addresses))], store.TypePages, request, emit)
}
