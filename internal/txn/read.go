package txn

// ReadRequest reads keys from one snapshot.
type ReadRequest struct {
	Keys [][]byte
	// ReadVersion, if HasReadVersion is set, is a version that an earlier read returned. Otherwise
	// the read sees every commit acknowledged before it began.
	ReadVersion    uint64
	HasReadVersion bool
	// SnapshotID, if not empty, is the String of the long snapshot to read.
	SnapshotID string
	// Background makes the request yield to those without it.
	Background bool
	// KeysOnly leaves Item.Value empty, so that MaxReadBytes does not apply.
	KeysOnly bool
}

// Item is a key with its value. An absent key has Version 0.
type Item struct {
	Key, Value []byte
	Version    uint64
	Exists     bool
	// ExpireTime is the deadline of the key in Unix microseconds of the expiry clock, or 0 if it has none.
	ExpireTime int64
}

// ReadResponse is the result of a ReadRequest.
type ReadResponse struct {
	ReadVersion uint64
	// TransactionID is a fresh ID for a commit that follows.
	TransactionID ID
	// Entries are in request order.
	Entries []Item
	// ExpiryClockLag is the time of TransactionID minus the expiry clock, in microseconds. A scan over gRPC
	// does not set it.
	ExpiryClockLag int64
}

// GetExpiryClock returns the expiry clock at the end of the read, rounded down to a millisecond of cluster time.
func (r *ReadResponse) GetExpiryClock() int64 { return r.TransactionID.Time() - r.ExpiryClockLag }

// ClearValues removes the values from r.Entries.
func (r *ReadResponse) ClearValues() {
	for index := range r.Entries {
		r.Entries[index].Value = nil
	}
}

// ScanRequest reads one page of a range from one snapshot.
type ScanRequest struct {
	// Prefix selects the keys that start with it. It excludes Start and End.
	Prefix []byte
	// Start is inclusive. End is exclusive, and empty for no upper bound.
	Start, End []byte
	// Limit is the maximum row count. Zero means MaxScanRows.
	Limit          int
	Reverse        bool
	ReadVersion    uint64
	HasReadVersion bool
	// SnapshotID, if not empty, is the String of the long snapshot to read.
	SnapshotID string
	// Background makes the request yield to those without it.
	Background bool
	// KeysOnly leaves Item.Value empty.
	KeysOnly bool
}

// ScanResponse is the result of a ScanRequest.
type ScanResponse struct {
	ReadResponse
	// More reports that the range may have rows after this page.
	More bool
	// ContinueKey, if More is set, is the Start of the next page, or its End in a reverse scan.
	ContinueKey []byte
	// Covered is the range that this page read, for Transaction.ReadRanges.
	Covered Range
}

// GetRange validates r and returns the range that it selects.
func (r *ScanRequest) GetRange() (Range, error) {
	if r.Limit < 0 || r.Limit > MaxScanRows {
		return Range{}, ErrInvalidArgument.Withf("limit is %d, expected 0 to %d", r.Limit, MaxScanRows)
	}
	if len(r.Prefix) == 0 {
		keyRange := Range{Start: r.Start, End: r.End}
		return keyRange, keyRange.Validate()
	}
	if len(r.Start) > 0 || len(r.End) > 0 {
		return Range{}, ErrInvalidArgument.Withf("prefix cannot be combined with start or end")
	}
	return PrefixRange(r.Prefix), checkLength("prefix", r.Prefix, MaxKeyBytes)
}
