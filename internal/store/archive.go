package store

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Archive is a node's read access to the archive of its cluster. It is an interface so that a program without an
// archive links no object store. ReadLog returns txn.ErrHistoryTruncated, and the others txn.ErrIncompatible, if
// there is no archive of the cluster with clusterID.
type Archive interface {
	// ReadLog emits the batches that have versions, from the one that has the version after afterVersion to the end of the
	// archive or a few seconds before it. emit may retain its argument. It returns txn.ErrHistoryTruncated if the next version precedes the
	// archived log, is in a gap, or is damaged.
	ReadLog(ctx context.Context, clusterID string, afterVersion uint64, emit func(*pb.ChangeBatch) error) error
	// ReadHistory returns one page of past changes.
	ReadHistory(ctx context.Context, clusterID string, request txn.HistoryRequest) (*txn.HistoryResponse, error)
	// ScanAsOf returns one page of past rows.
	ScanAsOf(ctx context.Context, clusterID string, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error)
}
