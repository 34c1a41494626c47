package frontend

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// checkRangeOf returns an error unless request is valid and its whole range is within the prefixes of principal.
func checkRangeOf(principal *security.Principal, field string, request interface{ GetRange() (txn.Range, error) }) error {
	keyRange, err := request.GetRange()
	if err == nil && !principal.AllowsRange(keyRange) {
		return newRangeRefusal(field, keyRange)
	}
	return err
}

// ReadHistory implements Database. It omits the other keys and ranges that the token may not use.
func (s *Session) ReadHistory(ctx context.Context, request txn.HistoryRequest) (*txn.HistoryResponse, error) {
	return runCall(s, MethodHistory, true, func(database Database, principal *security.Principal) (*txn.HistoryResponse, error) {
		if err := checkRangeOf(principal, "history", &request); err != nil {
			return nil, err
		}
		response, err := database.ReadHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		for index := range response.Entries {
			entry := &response.Entries[index]
			entry.OtherKeys = slices.DeleteFunc(entry.OtherKeys, func(key []byte) bool { return !principal.AllowsKey(key) })
			entry.OtherRanges = slices.DeleteFunc(entry.OtherRanges, func(other txn.Range) bool { return !principal.AllowsRange(other) })
		}
		return response, nil
	})
}

// ScanAsOf implements Database.
func (s *Session) ScanAsOf(ctx context.Context, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	return runCall(s, MethodScanAsOf, true, func(database Database, principal *security.Principal) (*txn.ScanAsOfResponse, error) {
		if err := checkRangeOf(principal, "scan", &request); err != nil {
			return nil, err
		}
		return database.ScanAsOf(ctx, request)
	})
}
