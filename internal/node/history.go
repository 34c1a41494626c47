package node

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func callArchive[Request, Response any](
	ctx context.Context, n *Node, method func(store.Archive, context.Context, string, Request) (*Response, error), request Request,
) (*Response, error) {
	if err := n.CheckOpen(); err != nil {
		return nil, err
	} else if n.archive == nil {
		return nil, txn.ErrIncompatible.Withf("the node has no archive; set 'seqkv node --archive' or Config.Archive")
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	response, err := method(n.archive, ctx, n.store.GetEndpoint().GetClusterID(), request)
	if peer := n.getState().GetReplication().GetPeer(); peer != nil && errors.Is(err, txn.ErrIncompatible) {
		// After a switch, the archiver of the former primary goes on with the same versions and commit times.
		return method(n.archive, ctx, peer.ClusterId, request)
	}
	return response, err
}

// ReadHistory returns one page of past changes. It contacts no store.
func (n *Node) ReadHistory(ctx context.Context, request txn.HistoryRequest) (*txn.HistoryResponse, error) {
	return callArchive(ctx, n, store.Archive.ReadHistory, request)
}

// ScanAsOf returns one page of past rows. It contacts no store.
func (n *Node) ScanAsOf(ctx context.Context, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	return callArchive(ctx, n, store.Archive.ScanAsOf, request)
}

func (p *Pair) ReadHistory(ctx context.Context, request txn.HistoryRequest) (*txn.HistoryResponse, error) {
	return p.tenure.Load().node.ReadHistory(ctx, request)
}

func (p *Pair) ScanAsOf(ctx context.Context, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	return p.tenure.Load().node.ScanAsOf(ctx, request)
}
