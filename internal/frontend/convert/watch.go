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
	message := &seqkvv1.WatchRequest{
		Prefix: request.Prefix, Start: request.Start, End: request.End, PreviousValues: request.PreviousValues,
	}
	if request.HasAfterVersion {
		message.AfterVersion = &request.AfterVersion
	}
	return message
}

// DecodeWatchRequest does not validate message.
func DecodeWatchRequest(message *seqkvv1.WatchRequest) txn.WatchRequest {
	return txn.WatchRequest{
		Prefix: message.Prefix, Start: message.Start, End: message.End, PreviousValues: message.PreviousValues,
		AfterVersion: message.GetAfterVersion(), HasAfterVersion: message.AfterVersion != nil,
	}
}

// eventMessage has a message with its timestamp and the pointers of a few changes, in one allocation.
type eventMessage struct {
	message    seqkvv1.WatchResponse
	commitTime timestamppb.Timestamp
	pointers   [4]*seqkvv1.Change
}

// EncodeEvent is the inverse of DecodeEvent.
func EncodeEvent(event *txn.Event) *seqkvv1.WatchResponse {
	memory, changes := &eventMessage{}, make([]seqkvv1.Change, len(event.Changes))
	message := &memory.message
	message.Version, message.ExpiryClockLagMicroseconds, message.Label = event.Version, event.ExpiryClockLag, event.Label
	if len(event.Changes) > 0 {
		commitTime := time.UnixMicro(event.CommitTime)
		memory.commitTime.Seconds, memory.commitTime.Nanos = commitTime.Unix(), int32(commitTime.Nanosecond())
		message.CommitTime, message.Changes = &memory.commitTime, slices.Grow(memory.pointers[:0], len(changes))
	}
	for index := range changes {
		encodeChange(&event.Changes[index], &changes[index])
		message.Changes = append(message.Changes, &changes[index])
	}
	if !event.ID.IsZero() {
		message.TransactionId = event.ID.String()
	}
	return message
}

func encodeChange(change *txn.Change, message *seqkvv1.Change) {
	message.Deleted, message.Previous = change.Kind != txn.MutationPut, encodePrevious(change.Previous)
	if change.Kind == txn.MutationDeleteRange {
		message.Start, message.End = change.Key, change.End
	} else {
		message.Key, message.Value, message.ExpireTime = change.Key, change.Value, encodeExpireTime(change.ExpireTime)
	}
}

func encodePrevious(previous *txn.PreviousValue) *seqkvv1.PreviousValue {
	if previous == nil {
		return nil
	}
	return &seqkvv1.PreviousValue{
		Exists: previous.Exists, Value: previous.Value, Version: previous.Version, ExpireTime: encodeExpireTime(previous.ExpireTime),
	}
}

func decodePrevious(message *seqkvv1.PreviousValue) *txn.PreviousValue {
	if message == nil {
		return nil
	}
	return &txn.PreviousValue{
		Exists: message.Exists, Value: slices.Clip(message.Value), Version: message.Version,
		ExpireTime: decodeExpireTime(message.ExpireTime),
	}
}

// DecodeEvent converts a message of a Watch stream.
func DecodeEvent(message *seqkvv1.WatchResponse) (*txn.Event, error) {
	event := &txn.Event{}
	return event, decodeEventInto(message, event, make([]txn.Change, len(message.Changes)))
}

// decodeEventInto overwrites event and changes, which must be as long as message.Changes.
func decodeEventInto(message *seqkvv1.WatchResponse, event *txn.Event, changes []txn.Change) (err error) {
	*event = txn.Event{Version: message.Version, ExpiryClockLag: message.ExpiryClockLagMicroseconds, Label: message.Label}
	if len(message.Changes) > 0 {
		event.CommitTime, event.Changes = message.CommitTime.AsTime().UnixMicro(), changes
	}
	for index, change := range message.Changes {
		changes[index] = decodeChange(change)
	}
	if message.TransactionId != "" {
		event.ID, err = DecodeResponseID(message.TransactionId)
	}
	return err
}

func decodeChange(change *seqkvv1.Change) txn.Change {
	switch {
	case len(change.End) > 0:
		return txn.Change{
			Kind: txn.MutationDeleteRange, Key: slices.Clip(change.Start), End: slices.Clip(change.End),
			Previous: decodePrevious(change.Previous),
		}
	case change.Deleted:
		return txn.Change{Kind: txn.MutationDelete, Key: slices.Clip(change.Key), Previous: decodePrevious(change.Previous)}
	default:
		return txn.Change{
			Kind: txn.MutationPut, Key: slices.Clip(change.Key), Value: slices.Clip(change.Value),
			ExpireTime: decodeExpireTime(change.ExpireTime), Previous: decodePrevious(change.Previous),
		}
	}
}
