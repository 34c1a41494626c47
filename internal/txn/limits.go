package txn

import "time"

// Limits of the public API.
const (
	MaxKeyBytes         = 1 << 10
	MaxValueBytes       = 256 << 10
	MaxTransactionBytes = 4 << 20
	MaxOperations       = 10_000
	MaxScanRows         = 10_000
	MaxScanBytes        = 4 << 20
	// MaxReadBytes limits the values returned by one read.
	MaxReadBytes = 32 << 20

	// SnapshotAge is how long a snapshot stays readable after it is superseded.
	SnapshotAge = 5 * time.Second
	// MaxQueueWait is the time in the queue after which a transaction is aborted.
	MaxQueueWait = 4 * time.Second
	// RefusalDelay is how long the Go library takes to report an overload. A caller that retries at once
	// would otherwise spend the CPU that the admitted transactions need.
	RefusalDelay = 2 * time.Second
	// MaxIDLead is how far ahead of cluster time an ID may be dated.
	MaxIDLead = 5 * time.Minute

	MinTTL = time.Millisecond
	MaxTTL = 100 * 365 * 24 * time.Hour
	// MaxExpireTime is the end of the year 9999, in Unix microseconds.
	MaxExpireTime = 253_402_300_799_999_999
)

// maxBoundBytes allows a range bound to be the successor of the longest key.
const maxBoundBytes = MaxKeyBytes + 1
