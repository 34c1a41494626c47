package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// decodeBound returns zero only for an absent time. No commit is as old as the Unix epoch.
func decodeBound(message *timestamppb.Timestamp) int64 {
	if message == nil {
		return 0
	}
	return min(max(message.Seconds, 1), txn.MaxExpireTime/1_000_000)*1e6 + int64(message.Nanos)/1e3
}

// EncodeHistoryRequest is the inverse of DecodeHistoryRequest. request must be valid.
func EncodeHistoryRequest(request txn.HistoryRequest) *seqkvv1.HistoryRequest {
	return &seqkvv1.HistoryRequest{
		Key: request.Key, Prefix: request.Prefix, Start: request.Start, End: request.End,
		MinVersion: request.MinVersion, MaxVersion: request.MaxVersion,
		Since: encodeExpireTime(request.Since), Until: encodeExpireTime(request.Until), Limit: int32(request.Limit),
		OldestFirst: request.OldestFirst, OmitPrevious: request.OmitPrevious, ContinueVersion: request.ContinueVersion,
	}
}

// DecodeHistoryRequest does not validate message.
func DecodeHistoryRequest(message *seqkvv1.HistoryRequest) txn.HistoryRequest {
	return txn.HistoryRequest{
		Key: message.Key, Prefix: message.Prefix, Start: message.Start, End: message.End,
		MinVersion: message.MinVersion, MaxVersion: message.MaxVersion,
		Since: decodeBound(message.Since), Until: decodeBound(message.Until), Limit: int(message.Limit),
		OldestFirst: message.OldestFirst, OmitPrevious: message.OmitPrevious, ContinueVersion: message.ContinueVersion,
	}
}

// EncodeHistoryResponse is the inverse of DecodeHistoryResponse.
func EncodeHistoryResponse(response *txn.HistoryResponse) *seqkvv1.HistoryResponse {
	return &seqkvv1.HistoryResponse{
		Entries: mapSlice(response.Entries, func(entry txn.HistoryEntry) *seqkvv1.HistoryEntry {
			return &seqkvv1.HistoryEntry{
				Event: EncodeEvent(&entry.Event), OtherKeys: entry.OtherKeys, OtherRanges: mapSlice(entry.OtherRanges, encodeRange),
			}
		}),
		ContinueVersion: response.ContinueVersion,
		StartVersion:    response.StartVersion, StartTime: encodeExpireTime(response.StartTime),
		EndVersion: response.EndVersion, EndTime: encodeExpireTime(response.EndTime),
		FirstMissingVersion: response.FirstMissingVersion, LastMissingVersion: response.LastMissingVersion,
	}
}

// DecodeHistoryResponse converts the answer of KVService.History.
func DecodeHistoryResponse(message *seqkvv1.HistoryResponse) (*txn.HistoryResponse, error) {
	response := &txn.HistoryResponse{
		ContinueVersion: message.ContinueVersion,
		StartVersion:    message.StartVersion, StartTime: decodeBound(message.StartTime),
		EndVersion: message.EndVersion, EndTime: decodeBound(message.EndTime),
		FirstMissingVersion: message.FirstMissingVersion, LastMissingVersion: message.LastMissingVersion,
	}
	for _, entry := range message.Entries {
		if entry.Event == nil {
			return nil, txn.ErrMalformed.Withf("an entry of the history has no event")
		}
		event, err := DecodeEvent(entry.Event)
		if err != nil {
			return nil, err
		}
		response.Entries = append(response.Entries,
			txn.HistoryEntry{Event: *event, OtherKeys: entry.OtherKeys, OtherRanges: mapSlice(entry.OtherRanges, decodeRange)})
	}
	return response, nil
}

// EncodeScanAsOfRequest is the inverse of DecodeScanAsOfRequest. request must be valid.
func EncodeScanAsOfRequest(request txn.ScanAsOfRequest) *seqkvv1.ScanAsOfRequest {
	return &seqkvv1.ScanAsOfRequest{
		Prefix: request.Prefix, Start: request.Start, End: request.End, Version: encodeOptional(request.Version, request.HasVersion),
		Time: encodeExpireTime(request.Time), Limit: int32(request.Limit), ContinueKey: request.ContinueKey,
	}
}

// DecodeScanAsOfRequest does not validate message.
func DecodeScanAsOfRequest(message *seqkvv1.ScanAsOfRequest) txn.ScanAsOfRequest {
	return txn.ScanAsOfRequest{
		Prefix: message.Prefix, Start: message.Start, End: message.End, Version: message.GetVersion(), HasVersion: message.Version != nil,
		Time: decodeBound(message.Time), Limit: int(message.Limit), ContinueKey: message.ContinueKey,
	}
}

// EncodeScanAsOfResponse is the inverse of DecodeScanAsOfResponse.
func EncodeScanAsOfResponse(response *txn.ScanAsOfResponse) *seqkvv1.ScanAsOfResponse {
	return &seqkvv1.ScanAsOfResponse{Version: response.Version, Entries: encodeItems(response.Entries), ContinueKey: response.ContinueKey}
}

// DecodeScanAsOfResponse converts the answer of KVService.ScanAsOf.
func DecodeScanAsOfResponse(message *seqkvv1.ScanAsOfResponse) *txn.ScanAsOfResponse {
	return &txn.ScanAsOfResponse{Version: message.Version, Entries: mapSlice(message.Entries, decodeItem), ContinueKey: message.ContinueKey}
}
