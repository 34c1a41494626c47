package txn

import "slices"

const (
	// DefaultHistoryLimit and MaxHistoryLimit are numbers of transactions or rows in a page from the archive.
	DefaultHistoryLimit = 100
	MaxHistoryLimit     = 1000
)

// NewKeyRange returns the range that has only key.
func NewKeyRange(key []byte) Range { return Range{Start: key, End: slices.Concat(key, []byte{0})} }

// HistoryRequest selects a page of the archived transactions that changed a key, a prefix or a range.
type HistoryRequest struct {
	// Key, Prefix, and Start with End exclude each other. End is exclusive, and empty for no upper bound.
	Key, Prefix, Start, End []byte
	// MinVersion and MaxVersion are inclusive, and zero for no bound.
	MinVersion, MaxVersion uint64
	// Since and Until are inclusive commit times in Unix microseconds, and zero for no bound.
	Since, Until int64
	// Limit is the maximum number of transactions. Zero means DefaultHistoryLimit.
	Limit int
	// OldestFirst reverses the order, and OmitPrevious saves the lookup of the previous values.
	OldestFirst, OmitPrevious bool
	// ContinueVersion is that of the previous page, or zero for the first.
	ContinueVersion uint64
}

// GetRange validates r and returns the range that it selects.
func (r *HistoryRequest) GetRange() (Range, error) {
	switch err := checkHistoryLimit(r.Limit); {
	case err != nil:
		return Range{}, err
	case r.MaxVersion != 0 && r.MinVersion > r.MaxVersion:
		return Range{}, ErrInvalidArgument.Withf("min_version is %d, which is above max_version %d", r.MinVersion, r.MaxVersion)
	case r.Until != 0 && r.Since > r.Until:
		return Range{}, ErrInvalidArgument.Withf("since is %d µs after until", r.Since-r.Until)
	case r.Key == nil:
		return (&ScanRequest{Prefix: r.Prefix, Start: r.Start, End: r.End}).GetRange()
	case len(r.Prefix)+len(r.Start)+len(r.End) > 0:
		return Range{}, ErrInvalidArgument.Withf("key cannot be combined with prefix, start or end")
	}
	if err := checkKey(r.Key); err != nil {
		return Range{}, ErrInvalidArgument.Withf("%w", err)
	}
	return NewKeyRange(r.Key), nil
}

func checkHistoryLimit(limit int) error {
	if limit < 0 || limit > MaxHistoryLimit {
		return ErrInvalidArgument.Withf("limit is %d, expected 0 to %d", limit, MaxHistoryLimit)
	}
	return nil
}

// HistoryEntry is a transaction with its Changes in the requested range. A range delete follows a delete of each key
// that it removed, and has no Previous if those are incomplete.
type HistoryEntry struct {
	Event
	// OtherKeys and OtherRanges are what it wrote or deleted outside the requested range.
	OtherKeys   [][]byte
	OtherRanges []Range
}

// HistoryOverheadBytes is what HistoryEntry.GetSize counts for a change besides its keys and values.
const HistoryOverheadBytes = 48

// GetSize returns at least the size of e in a response.
func (e *HistoryEntry) GetSize() int {
	size := len(e.Label) + (2+len(e.Changes)+len(e.OtherKeys)+len(e.OtherRanges))*HistoryOverheadBytes
	for index := range e.Changes {
		size += e.Changes[index].GetSize()
	}
	for _, key := range e.OtherKeys {
		size += len(key)
	}
	for _, other := range e.OtherRanges {
		size += len(other.Start) + len(other.End)
	}
	return size
}

// HistoryResponse is the result of a HistoryRequest.
type HistoryResponse struct {
	// Entries may be fewer than the limit, or none, although there is a next page.
	Entries []HistoryEntry
	// ContinueVersion selects the next page. It is zero after the last.
	ContinueVersion uint64
	// The archive has the commits after StartVersion through EndVersion. The times are Unix microseconds.
	StartVersion, EndVersion uint64
	StartTime, EndTime       int64
	// FirstMissingVersion and LastMissingVersion, unless they are zero, are requested versions between this page and the
	// next that the archive has lost.
	FirstMissingVersion, LastMissingVersion uint64
}

// ScanAsOfRequest selects a page of the rows that a prefix or a range had in the past.
type ScanAsOfRequest struct {
	// Prefix excludes Start and End. End is exclusive, and empty for no upper bound.
	Prefix, Start, End []byte
	// Version, if HasVersion is set, selects the state after that commit. Otherwise Time does, in Unix microseconds.
	Version    uint64
	HasVersion bool
	Time       int64
	// Limit is the maximum row count. Zero means MaxHistoryLimit.
	Limit int
	// ContinueKey is that of the previous page, or empty for the first.
	ContinueKey []byte
}

// GetRange validates r and returns the range that it selects.
func (r *ScanAsOfRequest) GetRange() (Range, error) {
	keyRange, err := (&ScanRequest{Prefix: r.Prefix, Start: r.Start, End: r.End}).GetRange()
	switch {
	case err != nil:
		return Range{}, err
	case r.HasVersion == (r.Time != 0):
		return Range{}, ErrInvalidArgument.Withf("expected either a version or a time")
	case len(r.ContinueKey) > 0 && !keyRange.Contains(r.ContinueKey):
		return Range{}, ErrInvalidArgument.Withf("continue_key %.64q is outside the range", r.ContinueKey)
	case len(r.ContinueKey) > 0:
		keyRange.Start = r.ContinueKey
	}
	if err := checkHistoryLimit(r.Limit); err != nil {
		return Range{}, err
	}
	return keyRange, checkLength("continue_key", r.ContinueKey, maxBoundBytes)
}

// ScanAsOfResponse is the result of a ScanAsOfRequest.
type ScanAsOfResponse struct {
	// Version is the last commit that the rows include.
	Version uint64
	// Entries are in key order. They may be fewer than the limit, or none, although there is a next page.
	Entries []Item
	// ContinueKey selects the next page. It is empty after the last.
	ContinueKey []byte
}
