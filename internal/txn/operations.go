package txn

import "context"

// Operations is the calls that an embedded node, a client of other nodes and the network API have in common.
type Operations interface {
	Read(context.Context, ReadRequest) (*ReadResponse, error)
	Scan(context.Context, ScanRequest) (*ScanResponse, error)
	Commit(context.Context, *Transaction) (*Outcome, error)
	GetOutcome(context.Context, ID) (*Outcome, error)
	// LookupOutcome returns nil, nil while the ID is undecided.
	LookupOutcome(context.Context, ID) (*Outcome, error)
	Watch(context.Context, WatchRequest) (Watcher, error)
	ReadHistory(context.Context, HistoryRequest) (*HistoryResponse, error)
	ScanAsOf(context.Context, ScanAsOfRequest) (*ScanAsOfResponse, error)
	CreateSnapshot(context.Context) (SnapshotID, error)
	ReleaseSnapshot(context.Context, SnapshotID) error
}
