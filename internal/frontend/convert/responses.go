package convert

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

func encodeItems(items []txn.Item) []*seqkvv1.Entry {
	entries, pointers := make([]seqkvv1.Entry, len(items)), make([]*seqkvv1.Entry, len(items))
	for index, item := range items {
		entry := &entries[index]
		entry.Key, entry.Value, entry.Version, entry.Exists = item.Key, item.Value, item.Version, item.Exists
		entry.ExpireTime = encodeExpireTime(item.ExpireTime)
		pointers[index] = entry
	}
	return pointers
}

// decodeItem clips the slices, so that an append by the caller cannot overwrite the next entry.
func decodeItem(entry *seqkvv1.Entry) txn.Item {
	return txn.Item{
		Key:        slices.Clip(entry.Key),
		Value:      slices.Clip(entry.Value),
		Version:    entry.Version,
		Exists:     entry.Exists,
		ExpireTime: decodeExpireTime(entry.ExpireTime),
	}
}

// EncodeReadResponse is the inverse of DecodeReadResponse.
func EncodeReadResponse(response *txn.ReadResponse) *seqkvv1.ReadResponse {
	return &seqkvv1.ReadResponse{
		ReadVersion:   response.ReadVersion,
		TransactionId: response.TransactionID.String(),
		Entries:       encodeItems(response.Entries),

		ExpiryClockLagMicroseconds: response.ExpiryClockLag,
	}
}

// DecodeReadResponse converts the part that ReadResponse and ScanResponse have in common.
func DecodeReadResponse(message interface {
	GetReadVersion() uint64
	GetTransactionId() string
	GetEntries() []*seqkvv1.Entry
}) (*txn.ReadResponse, error) {
	id, err := DecodeResponseID(message.GetTransactionId())
	if err != nil {
		return nil, err
	}
	response := &txn.ReadResponse{
		ReadVersion:   message.GetReadVersion(),
		TransactionID: id,
		Entries:       mapSlice(message.GetEntries(), decodeItem),
	}
	if read, isRead := message.(*seqkvv1.ReadResponse); isRead {
		response.ExpiryClockLag = read.ExpiryClockLagMicroseconds
	}
	return response, nil
}

// DecodeResponseID parses the transaction_id of a response. Its error does not blame the request.
func DecodeResponseID(text string) (txn.ID, error) {
	id, err := txn.ParseID(text)
	if err != nil {
		return id, txn.ErrMalformed.Withf("response: %v", err.Error())
	}
	return id, nil
}

// EncodeScanResponse is the inverse of DecodeScanResponse.
func EncodeScanResponse(response *txn.ScanResponse) *seqkvv1.ScanResponse {
	return &seqkvv1.ScanResponse{
		ReadVersion:   response.ReadVersion,
		TransactionId: response.TransactionID.String(),
		Entries:       encodeItems(response.Entries),
		More:          response.More,
		ContinueKey:   response.ContinueKey,
		Covered:       encodeRange(response.Covered),
	}
}

// DecodeScanResponse converts message.
func DecodeScanResponse(message *seqkvv1.ScanResponse) (*txn.ScanResponse, error) {
	page, err := DecodeReadResponse(message)
	if err != nil {
		return nil, err
	}
	return &txn.ScanResponse{
		ReadResponse: *page,
		More:         message.More,
		ContinueKey:  slices.Clip(message.ContinueKey),
		Covered:      decodeRange(message.Covered),
	}, nil
}

// EncodeOutcome returns nil for nil. The enum numbers of the API equal the values in package txn.
func EncodeOutcome(outcome *txn.Outcome) *seqkvv1.Outcome {
	if outcome == nil {
		return nil
	}
	message := &seqkvv1.Outcome{
		Status: seqkvv1.Status(outcome.Status), TransactionId: outcome.ID.String(), Version: outcome.Version,
		AddResults: mapSlice(outcome.AddResults, func(result txn.AddResult) *seqkvv1.AddResult {
			return &seqkvv1.AddResult{Index: uint32(result.Index), Number: result.Number}
		}),
		Failures: mapSlice(outcome.Failures, func(failure txn.Failure) *seqkvv1.Failure {
			return &seqkvv1.Failure{
				Reason: seqkvv1.Failure_Reason(failure.Reason), Index: uint32(failure.Index),
				Key: failure.Key, Version: failure.Version, Number: failure.Number,
			}
		}),
	}
	if script := outcome.Script; script != nil {
		message.Script = &seqkvv1.ScriptOutcome{Result: script.Result, Keys: script.Keys}
	}
	if outcome.CommitTime != 0 {
		message.CommitTime = timestamppb.New(time.UnixMicro(outcome.CommitTime))
	}
	if conflict := outcome.Conflict; conflict != nil {
		message.Conflict = &seqkvv1.Conflict{
			Reason:  seqkvv1.Conflict_Reason(conflict.Reason),
			Key:     conflict.Key,
			Version: conflict.Version,
		}
		if conflict.Reason == txn.ConflictRange {
			message.Conflict.Range = encodeRange(conflict.Range)
		}
		if !conflict.WinnerID.IsZero() {
			message.Conflict.WinnerTransactionId = conflict.WinnerID.String()
		}
	}
	return message
}

// DecodeOutcome is the inverse of EncodeOutcome. A missing outcome or an unknown status is an
// error, because the caller could not tell whether the transaction had an effect.
func DecodeOutcome(message *seqkvv1.Outcome) (*txn.Outcome, error) {
	if status := message.GetStatus(); status < seqkvv1.Status_STATUS_COMMITTED ||
		status > seqkvv1.Status_STATUS_ABORTED {
		return nil, txn.ErrMalformed.Withf("response has unknown outcome status %d", status)
	}
	id, err := DecodeResponseID(message.TransactionId)
	if err != nil {
		return nil, err
	}
	outcome := &txn.Outcome{
		ID: id, Status: txn.Status(message.Status), Version: message.Version,
		AddResults: mapSlice(message.AddResults, func(result *seqkvv1.AddResult) txn.AddResult {
			return txn.AddResult{Index: int(result.Index), Number: result.Number}
		}),
		Failures: mapSlice(message.Failures, func(failure *seqkvv1.Failure) txn.Failure {
			return txn.Failure{
				Reason: txn.FailureReason(failure.Reason), Index: int(failure.Index),
				Key: slices.Clip(failure.Key), Version: failure.Version, Number: failure.Number,
			}
		}),
	}
	if script := message.Script; script != nil {
		outcome.Script = &txn.ScriptOutcome{Result: slices.Clip(script.Result), Keys: mapSlice(script.Keys, slices.Clip)}
	}
	if message.CommitTime != nil {
		outcome.CommitTime = message.CommitTime.AsTime().UnixMicro()
	}
	if conflict := message.Conflict; conflict != nil {
		outcome.Conflict = &txn.Conflict{
			Reason: txn.ConflictReason(
				conflict.Reason,
			),
			Key:     slices.Clip(conflict.Key),
			Range:   decodeRange(conflict.Range),
			Version: conflict.Version,
		}
		if conflict.WinnerTransactionId != "" {
			if outcome.Conflict.WinnerID, err = DecodeResponseID(conflict.WinnerTransactionId); err != nil {
				return nil, err
			}
		}
	}
	return outcome, nil
}
