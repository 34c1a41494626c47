package kvservice

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// addConsumerCallID adds the optional field transaction_id to ctx.
func addConsumerCallID(ctx context.Context, text string) (context.Context, error) {
	if text == "" {
		return ctx, nil
	}
	id, err := txn.ParseID(text)
	return txn.WithConsumerCallID(ctx, id), err
}

func serveCreateConsumer(ctx context.Context, call *Call, request *seqkvv1.CreateConsumerRequest) (convert.Message, error) {
	ctx, err := addConsumerCallID(ctx, request.TransactionId)
	if err != nil {
		return nil, err
	}
	return &seqkvv1.CreateConsumerResponse{}, call.session.CreateConsumer(ctx, convert.DecodeConsumerConfig(request))
}

func serveDeleteConsumer(ctx context.Context, call *Call, request *seqkvv1.DeleteConsumerRequest) (convert.Message, error) {
	ctx, err := addConsumerCallID(ctx, request.TransactionId)
	if err != nil {
		return nil, err
	}
	return &seqkvv1.DeleteConsumerResponse{}, call.session.DeleteConsumer(ctx, request.Name)
}

func serveListConsumers(ctx context.Context, call *Call, request *seqkvv1.ListConsumersRequest) (convert.Message, error) {
	statuses, err := call.session.ListConsumers(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeConsumers(statuses))
}

func serveConsume(ctx context.Context, call *Call, request *seqkvv1.ConsumeRequest) (convert.Message, error) {
	response, err := call.session.Consume(ctx, convert.DecodeConsumeRequest(request))
	if err != nil {
		return nil, err
	}
	return chargeResponse(call, convert.EncodeConsumeResponse(response))
}
