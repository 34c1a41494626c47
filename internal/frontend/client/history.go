package client

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// ReadHistory calls KVService.History.
func (c *Client) ReadHistory(ctx context.Context, request txn.HistoryRequest) (*txn.HistoryResponse, error) {
	if _, err := request.GetRange(); err != nil {
		return nil, err
	}
	message, err := call[seqkvv1.HistoryResponse](ctx, c, frontend.MethodHistory, convert.EncodeHistoryRequest(request))
	if err != nil {
		return nil, err
	}
	return convert.DecodeHistoryResponse(message)
}

// ScanAsOf calls KVService.ScanAsOf.
func (c *Client) ScanAsOf(ctx context.Context, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	if _, err := request.GetRange(); err != nil {
		return nil, err
	}
	message, err := call[seqkvv1.ScanAsOfResponse](ctx, c, frontend.MethodScanAsOf, convert.EncodeScanAsOfRequest(request))
	if err != nil {
		return nil, err
	}
	return convert.DecodeScanAsOfResponse(message), nil
}
