package convert

import (
	"google.golang.org/protobuf/types/known/durationpb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// EncodeConsumerConfig is the inverse of DecodeConsumerConfig.
func EncodeConsumerConfig(config txn.ConsumerConfig) *seqkvv1.CreateConsumerRequest {
	message := &seqkvv1.CreateConsumerRequest{Name: config.Name, Prefix: config.Prefix, PreviousValues: config.PreviousValues}
	if config.HasAfterVersion {
		message.AfterVersion = &config.AfterVersion
	}
	return message
}

// DecodeConsumerConfig does not validate message.
func DecodeConsumerConfig(message *seqkvv1.CreateConsumerRequest) txn.ConsumerConfig {
	return txn.ConsumerConfig{
		Name: message.Name, Prefix: message.Prefix, PreviousValues: message.PreviousValues,
		AfterVersion: message.GetAfterVersion(), HasAfterVersion: message.AfterVersion != nil,
	}
}

// EncodeConsumers is the inverse of DecodeConsumers.
func EncodeConsumers(statuses []txn.ConsumerStatus) *seqkvv1.ListConsumersResponse {
	return &seqkvv1.ListConsumersResponse{Consumers: mapSlice(statuses, func(status txn.ConsumerStatus) *seqkvv1.Consumer {
		return &seqkvv1.Consumer{
			Name: status.Name, Prefix: status.Prefix, PreviousValues: status.PreviousValues, Version: status.Version,
			LagVersions: status.LagVersions, Lag: durationpb.New(status.Lag), Members: status.Members,
		}
	})}
}

// DecodeConsumers accepts a nil message.
func DecodeConsumers(message *seqkvv1.ListConsumersResponse) []txn.ConsumerStatus {
	return mapSlice(message.GetConsumers(), func(c *seqkvv1.Consumer) txn.ConsumerStatus {
		return txn.ConsumerStatus{
			Name: c.Name, Prefix: c.Prefix, PreviousValues: c.PreviousValues, Version: c.Version,
			LagVersions: c.LagVersions, Lag: c.Lag.AsDuration(), Members: c.Members,
		}
	})
}

// EncodeConsumeRequest is the inverse of DecodeConsumeRequest. request must be valid.
func EncodeConsumeRequest(request txn.ConsumeRequest) *seqkvv1.ConsumeRequest {
	return &seqkvv1.ConsumeRequest{
		Name: request.Name, Member: request.Member, MaxChanges: int32(request.MaxChanges), Lease: durationpb.New(request.Lease),
		Leave: request.Leave,
	}
}

// DecodeConsumeRequest does not validate message.
func DecodeConsumeRequest(message *seqkvv1.ConsumeRequest) txn.ConsumeRequest {
	return txn.ConsumeRequest{
		Name: message.Name, Member: message.Member, MaxChanges: int(message.MaxChanges), Lease: message.Lease.AsDuration(),
		Leave: message.Leave,
	}
}

// EncodeConsumeResponse is the inverse of DecodeConsumeResponse.
func EncodeConsumeResponse(response *txn.ConsumeResponse) *seqkvv1.ConsumeResponse {
	message := &seqkvv1.ConsumeResponse{Events: mapSlice(response.Events, EncodeEvent)}
	if checkpoint := response.Checkpoint; len(response.Events) > 0 {
		message.Checkpoint = &seqkvv1.Checkpoint{Key: checkpoint.Key, Version: checkpoint.Version, Value: checkpoint.Value}
	}
	return message
}

// DecodeConsumeResponse aliases message.
func DecodeConsumeResponse(message *seqkvv1.ConsumeResponse) (*txn.ConsumeResponse, error) {
	checkpoint := message.Checkpoint
	response := &txn.ConsumeResponse{
		Events:     make([]*txn.Event, len(message.Events)),
		Checkpoint: txn.Checkpoint{Key: checkpoint.GetKey(), Version: checkpoint.GetVersion(), Value: checkpoint.GetValue()},
	}
	changeCount := 0
	for _, event := range message.Events {
		changeCount += len(event.Changes)
	}
	events, changes := make([]txn.Event, len(message.Events)), make([]txn.Change, changeCount)
	for index, event := range message.Events {
		count := len(event.Changes)
		if err := decodeEventInto(event, &events[index], changes[:count:count]); err != nil {
			return nil, err
		}
		response.Events[index], changes = &events[index], changes[count:]
	}
	return response, nil
}
