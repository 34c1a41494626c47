package client

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// DialStore opens a connection to the store process that advertises address. It is closed with the client.
func (c *Client) DialStore(ctx context.Context, address string) (*wire.Caller, error) {
	l, err := c.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := l.CheckStore(""); err != nil {
		l.Close()
		return nil, err
	}
	return l.Caller, nil
}

// ReportArchiverProgress sends pb.ArchiverProgress on the primary link. It does not block.
func (c *Client) ReportArchiverProgress(archiveID string, sequence uint64) {
	c.primary.Load().Send(wire.Frame{Type: store.TypeArchiverProgress},
		&pb.ArchiverProgress{Sequence: sequence, ArchiveId: archiveID})
}
