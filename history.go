package seqkv

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

type (
	// HistoryRequest selects a Key, a Prefix, or Start and End. MinVersion, MaxVersion, Since and Until are inclusive
	// bounds, or zero; times are Unix microseconds. Limit is 1 to 1,000 transactions, or zero for 100. OldestFirst reverses
	// the order, and OmitPrevious saves the lookup of previous values. ContinueVersion is that of the previous page.
	HistoryRequest = txn.HistoryRequest
	// HistoryEntry is an Event with the OtherKeys and OtherRanges that its transaction wrote. The Previous of a Change is
	// nil if the archive lacks it. A range delete follows a delete of each key that it removed, and has no Previous if
	// those are incomplete.
	HistoryEntry = txn.HistoryEntry
	// HistoryResponse has Entries, and a ContinueVersion unless it is the last page. A page may be short or empty. The
	// archive has the commits after StartVersion through EndVersion. If LastMissingVersion is not zero, it has lost those
	// from FirstMissingVersion through that, between this page and the next.
	HistoryResponse = txn.HistoryResponse
	// ScanAsOfRequest selects a Prefix, or Start and End, and either a Time in Unix microseconds or, with HasVersion, a
	// Version. Limit is 1 to 1,000 rows, or zero for 1,000. ContinueKey is that of the previous page.
	ScanAsOfRequest = txn.ScanAsOfRequest
	// ScanAsOfResponse has the Entries after the commit with Version, and a ContinueKey unless it is the last page. A page
	// may be short or empty.
	ScanAsOfResponse = txn.ScanAsOfResponse
)

// ReadHistory returns one page of the archived transactions that changed a key or a range, newest first. The archive is
// a few seconds behind the cluster. It returns [ErrIncompatible] if the node has no archive.
func (db *DB) ReadHistory(ctx context.Context, request HistoryRequest) (*HistoryResponse, error) {
	return db.backend.ReadHistory(ctx, request)
}

// ScanAsOf returns one page of the rows that a range had in the past. It returns [ErrHistoryTruncated] if the archive no
// longer has that state, [ErrSnapshotUnknown] if it does not have it yet, and [ErrIncompatible] if the node has none.
func (db *DB) ScanAsOf(ctx context.Context, request ScanAsOfRequest) (*ScanAsOfResponse, error) {
	return db.backend.ScanAsOf(ctx, request)
}
