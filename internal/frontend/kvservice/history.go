package kvservice

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend/convert"
)

func serveHistory(ctx context.Context, call *Call, request *seqkvv1.HistoryRequest) (convert.Message, error) {
	response, err := call.session.ReadHistory(ctx, convert.DecodeHistoryRequest(request))
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeHistoryResponse(response))
}

func serveScanAsOf(ctx context.Context, call *Call, request *seqkvv1.ScanAsOfRequest) (convert.Message, error) {
	response, err := call.session.ScanAsOf(ctx, convert.DecodeScanAsOfRequest(request))
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeScanAsOfResponse(response))
}
