// Package convert translates between the types of package txn and the messages of the network
// API. Results share their byte slices with the arguments.
package convert

import (
	"slices"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// mapSlice returns convert of each element, or nil for no elements.
func mapSlice[From, To any](elements []From, convert func(From) To) []To {
	if len(elements) == 0 {
		return nil
	}
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func encodeOptional[T any](value T, isSet bool) *T {
	if !isSet {
		return nil
	}
	return new(value)
}

func encodeRange(keyRange txn.Range) *seqkvv1.Range {
	return &seqkvv1.Range{Start: keyRange.Start, End: keyRange.End}
}

// decodeRange clips the slices, so that an append by the caller cannot overwrite the next field.
func decodeRange(message *seqkvv1.Range) txn.Range {
	return txn.Range{Start: slices.Clip(message.GetStart()), End: slices.Clip(message.GetEnd())}
}

// DecodeID parses the field transaction_id.
func DecodeID(text string) (txn.ID, error) {
	if text == "" {
		return txn.ID{}, txn.ErrInvalidArgument.Withf(
			"transaction_id is required; every read response carries a fresh one",
		)
	}
	return txn.ParseID(text)
}

// EncodeReadRequest is the inverse of DecodeReadRequest.
func EncodeReadRequest(request txn.ReadRequest) *seqkvv1.ReadRequest {
	return &seqkvv1.ReadRequest{
		SnapshotId:  encodeOptional(request.SnapshotID, request.SnapshotID != ""),
		Background:  request.Background,
		Keys:        request.Keys,
		KeysOnly:    request.KeysOnly,
		ReadVersion: encodeOptional(request.ReadVersion, request.HasReadVersion),
	}
}

// DecodeReadRequest converts message without validating it.
func DecodeReadRequest(message *seqkvv1.ReadRequest) txn.ReadRequest {
	return txn.ReadRequest{
		SnapshotID:     message.GetSnapshotId(),
		Background:     message.Background,
		Keys:           message.Keys,
		KeysOnly:       message.KeysOnly,
		ReadVersion:    message.GetReadVersion(),
		HasReadVersion: message.ReadVersion != nil,
	}
}

// EncodeScanRequest is the inverse of DecodeScanRequest. request must be valid.
func EncodeScanRequest(request txn.ScanRequest) *seqkvv1.ScanRequest {
	return &seqkvv1.ScanRequest{
		SnapshotId:  encodeOptional(request.SnapshotID, request.SnapshotID != ""),
		Background:  request.Background,
		Prefix:      request.Prefix,
		Start:       request.Start,
		End:         request.End,
		Limit:       int32(request.Limit),
		Reverse:     request.Reverse,
		KeysOnly:    request.KeysOnly,
		ReadVersion: encodeOptional(request.ReadVersion, request.HasReadVersion),
	}
}

// DecodeScanRequest converts message without validating it.
func DecodeScanRequest(message *seqkvv1.ScanRequest) txn.ScanRequest {
	return txn.ScanRequest{
		SnapshotID:     message.GetSnapshotId(),
		Background:     message.Background,
		Prefix:         message.Prefix,
		Start:          message.Start,
		End:            message.End,
		Limit:          int(message.Limit),
		Reverse:        message.Reverse,
		KeysOnly:       message.KeysOnly,
		ReadVersion:    message.GetReadVersion(),
		HasReadVersion: message.ReadVersion != nil,
	}
}

// EncodeTransaction is the inverse of DecodeTransaction. transaction must be valid.
func EncodeTransaction(transaction *txn.Transaction) *seqkvv1.CommitRequest {
	return &seqkvv1.CommitRequest{
		TransactionId:  transaction.ID.String(),
		IdempotencyKey: transaction.IdempotencyKey,
		IdempotencyTtl: encodeTTL(transaction.IdempotencyTTL),
		ReadVersion:    encodeOptional(transaction.ReadVersion, transaction.HasReadVersion),
		ReadKeys:       transaction.ReadKeys,
		ReadRanges:     mapSlice(transaction.ReadRanges, encodeRange),
		Conditions:     mapSlice(transaction.Conditions, encodeCondition),
		Mutations:      appendScript(mapSlice(transaction.Mutations, encodeMutation), transaction.Script),
		Background:     transaction.Background,
		FirstAttempt:   transaction.FirstAttempt,
		Label:          transaction.Label,
	}
}

// DecodeTransaction converts message. A condition or mutation without a kind is left for
// Transaction.Validate to refuse.
func DecodeTransaction(message *seqkvv1.CommitRequest) (*txn.Transaction, error) {
	id, err := DecodeID(message.TransactionId)
	if err != nil {
		return nil, err
	}
	if err := checkExpiries(message); err != nil {
		return nil, err
	}
	mutations, script, err := cutScript(message.Mutations)
	if err != nil {
		return nil, err
	}
	return &txn.Transaction{
		ID:             id,
		IdempotencyKey: message.IdempotencyKey,
		IdempotencyTTL: message.IdempotencyTtl.AsDuration(),
		ReadVersion:    message.GetReadVersion(),
		HasReadVersion: message.ReadVersion != nil,
		ReadKeys:       message.ReadKeys,
		ReadRanges:     mapSlice(message.ReadRanges, decodeRange),
		Conditions:     mapSlice(message.Conditions, decodeCondition),
		Mutations:      mapSlice(mutations, decodeMutation),
		Script:         script,
		Background:     message.Background,
		FirstAttempt:   message.FirstAttempt,
		Label:          message.Label,
	}, nil
}

func encodeCondition(condition txn.Condition) *seqkvv1.Condition {
	message := &seqkvv1.Condition{Key: condition.Key}
	switch condition.Kind {
	case txn.ConditionVersion:
		message.Expected = &seqkvv1.Condition_Version{Version: condition.Version}
	case txn.ConditionExists, txn.ConditionAbsent:
		message.Expected = &seqkvv1.Condition_Exists{Exists: condition.Kind == txn.ConditionExists}
	case txn.ConditionValue:
		message.Expected = &seqkvv1.Condition_Value{Value: condition.Value}
	}
	return message
}

func decodeCondition(message *seqkvv1.Condition) txn.Condition {
	condition := txn.Condition{Key: message.GetKey()}
	switch expected := message.GetExpected().(type) {
	case *seqkvv1.Condition_Version:
		condition.Kind, condition.Version = txn.ConditionVersion, expected.Version
	case *seqkvv1.Condition_Exists:
		condition.Kind = txn.ConditionAbsent
		if expected.Exists {
			condition.Kind = txn.ConditionExists
		}
	case *seqkvv1.Condition_Value:
		condition.Kind, condition.Value = txn.ConditionValue, expected.Value
	}
	return condition
}

func encodeMutation(mutation txn.Mutation) *seqkvv1.Mutation {
	message := &seqkvv1.Mutation{}
	switch mutation.Kind {
	case txn.MutationPut:
		message.Operation = &seqkvv1.Mutation_Put{Put: &seqkvv1.Put{
			Key: mutation.Key, Value: mutation.Value,
			Ttl: encodeTTL(mutation.TTL), ExpireTime: encodeExpireTime(mutation.ExpireTime),
		}}
	case txn.MutationDelete:
		message.Operation = &seqkvv1.Mutation_Delete{Delete: &seqkvv1.Delete{Key: mutation.Key}}
	case txn.MutationDeleteRange:
		message.Operation = &seqkvv1.Mutation_DeleteRange{
			DeleteRange: &seqkvv1.Range{Start: mutation.Key, End: mutation.End},
		}
	case txn.MutationAdd:
		message.Operation = &seqkvv1.Mutation_Add{Add: &seqkvv1.Add{
			Key: mutation.Key, Delta: mutation.Delta, Clamp: mutation.Clamp,
			Min: encodeOptional(mutation.Min, mutation.HasMin), Max: encodeOptional(mutation.Max, mutation.HasMax),
		}}
	}
	return message
}

func decodeMutation(message *seqkvv1.Mutation) txn.Mutation {
	if put := message.GetPut(); put != nil {
		return txn.Mutation{
			Kind: txn.MutationPut, Key: put.Key, Value: put.Value,
			TTL: put.Ttl.AsDuration(), ExpireTime: decodeExpireTime(put.ExpireTime),
		}
	}
	if deletion := message.GetDelete(); deletion != nil {
		return txn.Mutation{Kind: txn.MutationDelete, Key: deletion.Key}
	}
	if keyRange := message.GetDeleteRange(); keyRange != nil {
		return txn.Mutation{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}
	}
	if add := message.GetAdd(); add != nil {
		return txn.Mutation{
			Kind: txn.MutationAdd, Key: add.Key, Delta: add.Delta, Clamp: add.Clamp,
			Min: add.GetMin(), HasMin: add.Min != nil, Max: add.GetMax(), HasMax: add.Max != nil,
		}
	}
	return txn.Mutation{}
}
