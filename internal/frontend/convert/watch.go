package convert

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// EncodeWatchRequest is the inverse of DecodeWatchRequest.
func EncodeWatchRequest(request txn.WatchRequest) *seqkvv1.WatchRequest {
	message := &seqkvv1.WatchRequest{Prefix: request.Prefix, Start: request.Start, End: request.End}
	if request.HasAfterVersion {
		message.AfterVersion = &request.AfterVersion
	}
	return message
}

// DecodeWatchRequest does not validate message.
func DecodeWatchRequest(message *seqkvv1.WatchRequest) txn.WatchRequest {
	return txn.WatchRequest{
		Prefix: message.Prefix, Start: message.Start, End: message.End,
		AfterVersion: message.GetAfterVersion(), HasAfterVersion: message.AfterVersion != nil,
	}
}

// EncodeEvent is the inverse of DecodeEvent.
func EncodeEvent(event *txn.Event) *seqkvv1.WatchResponse {
	message := &seqkvv1.WatchResponse{
		Version: event.Version, Changes: mapSlice(event.Changes, encodeChange),
		ExpiryClockLagMicroseconds: event.ExpiryClockLag,
	}
	if len(event.Changes) > 0 {
		message.CommitTime = timestamppb.New(time.UnixMicro(event.CommitTime))
	}
	if !event.ID.IsZero() {
		message.TransactionId = event.ID.String()
	}
	return message
}

func encodeChange(change txn.Change) *seqkvv1.Change {
	if change.Kind == txn.MutationDeleteRange {
		return &seqkvv1.Change{Start: change.Key, End: change.End, Deleted: true}
	}
	return &seqkvv1.Change{
		Key: change.Key, Value: change.Value, Deleted: change.Kind == txn.MutationDelete,
		ExpireTime: encodeExpireTime(change.ExpireTime),
	}
}

// DecodeEvent converts a message of a Watch stream.
func DecodeEvent(message *seqkvv1.WatchResponse) (event *txn.Event, err error) {
	event = &txn.Event{Version: message.Version, ExpiryClockLag: message.ExpiryClockLagMicroseconds}
	if len(message.Changes) > 0 {
		event.CommitTime = message.CommitTime.AsTime().UnixMicro()
		event.Changes = mapSlice(message.Changes, decodeChange)
	}
	if message.TransactionId != "" {
		event.ID, err = DecodeResponseID(message.TransactionId)
	}
	return event, err
}

func decodeChange(change *seqkvv1.Change) txn.Change {
	switch {
	case len(change.End) > 0:
		return txn.Change{Kind: txn.MutationDeleteRange, Key: slices.Clip(change.Start), End: slices.Clip(change.End)}
	case change.Deleted:
		return txn.Change{Kind: txn.MutationDelete, Key: slices.Clip(change.Key)}
	default:
		return txn.Change{
			Kind: txn.MutationPut, Key: slices.Clip(change.Key), Value: slices.Clip(change.Value),
			ExpireTime: decodeExpireTime(change.ExpireTime),
		}
	}
}
