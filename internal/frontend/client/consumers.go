package client

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// CreateConsumer calls KVService.CreateConsumer.
func (c *Client) CreateConsumer(ctx context.Context, config txn.ConsumerConfig) error {
	if err := config.Validate(); err != nil {
		return err
	}
	_, err := call[seqkvv1.CreateConsumerResponse](ctx, c, frontend.MethodCreateConsumer, convert.EncodeConsumerConfig(config))
	return err
}

// DeleteConsumer calls KVService.DeleteConsumer.
func (c *Client) DeleteConsumer(ctx context.Context, name string) error {
	if err := txn.ValidateConsumerName("name", name); err != nil {
		return err
	}
	_, err := call[seqkvv1.DeleteConsumerResponse](ctx, c, frontend.MethodDeleteConsumer, &seqkvv1.DeleteConsumerRequest{Name: name})
	return err
}

// ListConsumers calls KVService.ListConsumers.
func (c *Client) ListConsumers(ctx context.Context, name string) ([]txn.ConsumerStatus, error) {
	if err := txn.ValidateConsumerName("name", name); err != nil && name != "" {
		return nil, err
	}
	message, err := call[seqkvv1.ListConsumersResponse](ctx, c, frontend.MethodListConsumers, &seqkvv1.ListConsumersRequest{Name: name})
	return convert.DecodeConsumers(message), err
}

// Consume calls KVService.Consume.
func (c *Client) Consume(ctx context.Context, request txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	message, err := call[seqkvv1.ConsumeResponse](ctx, c, frontend.MethodConsume, convert.EncodeConsumeRequest(request))
	if err != nil {
		return nil, err
	}
	return convert.DecodeConsumeResponse(message)
}
