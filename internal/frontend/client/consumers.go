package client

import (
	"context"
	"errors"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxConsumerCallIDs limits the IDs of one call. It needs another only after an abort or a concurrent deletion.
const maxConsumerCallIDs = 4

// callWithNewID repeats send with a new transaction ID while that has been decided without effect.
func (c *Client) callWithNewID(send func(id string) error) (err error) {
	for range maxConsumerCallIDs {
		if err = send(c.NewID().String()); !errors.Is(err, txn.ErrIDReused) {
			return err
		}
	}
	return txn.ErrUnavailable.Withf("%d transactions were aborted", maxConsumerCallIDs)
}

// CreateConsumer calls KVService.CreateConsumer.
func (c *Client) CreateConsumer(ctx context.Context, config txn.ConsumerConfig) error {
	if err := config.Validate(); err != nil {
		return err
	}
	return c.callWithNewID(func(id string) error {
		request := convert.EncodeConsumerConfig(config)
		request.TransactionId = id
		_, err := call[seqkvv1.CreateConsumerResponse](ctx, c, frontend.MethodCreateConsumer, request)
		return err
	})
}

// DeleteConsumer calls KVService.DeleteConsumer.
func (c *Client) DeleteConsumer(ctx context.Context, name string) error {
	if err := txn.ValidateConsumerName("name", name); err != nil {
		return err
	}
	return c.callWithNewID(func(id string) error {
		request := &seqkvv1.DeleteConsumerRequest{Name: name, TransactionId: id}
		_, err := call[seqkvv1.DeleteConsumerResponse](ctx, c, frontend.MethodDeleteConsumer, request)
		return err
	})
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
