package resp

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/overlay"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// takeTTL consumes a TTL in milliseconds.
func (p *statementParser) takeTTL() time.Duration {
	milliseconds := p.takeInteger()
	if milliseconds < 1 || milliseconds > txn.MaxTTL.Milliseconds() {
		p.fail("argument of %q is %d, expected 1 to %d milliseconds", p.name, milliseconds, txn.MaxTTL.Milliseconds())
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// getExpiryCutoff returns a lower bound of the expiry clock at the end of the read, or 0 unless a stored row of
// response, or one to which writes has added, has a deadline at or before that. The rows of writes have version 0.
func getExpiryCutoff(response *txn.ReadResponse, writes *overlay.Index) int64 {
	cutoff := response.GetExpiryClock() - clustertime.MaxError.Microseconds()
	if slices.ContainsFunc(response.Entries, func(item txn.Item) bool {
		return item.ExpireTime != 0 && item.ExpireTime <= cutoff &&
			(item.Version != 0 || writes.GetBaseVersion(item.Key) != 0)
	}) {
		return cutoff
	}
	return 0
}

// countDeadlineElements returns the number of elements that writeDeadlines appends to a reply.
func countDeadlineElements(response *txn.ReadResponse, writes *overlay.Index) int {
	if !slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return item.ExpireTime != 0 }) {
		return 0
	}
	if getExpiryCutoff(response, writes) == 0 {
		return 1
	}
	if !slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return writes.GetBaseVersion(item.Key) != 0 }) {
		return 2
	}
	return 3
}

// writeDeadlines writes the first countDeadlineElements of these: an array of the deadlines of the rows, the result
// of getExpiryCutoff, and an array of the base versions of the rows.
func (e *encoder) writeDeadlines(response *txn.ReadResponse, writes *overlay.Index) {
	elementCount := countDeadlineElements(response, writes)
	if elementCount >= 1 {
		e.writeArrayHeader(len(response.Entries))
		for index := range response.Entries {
			e.writeInteger(response.Entries[index].ExpireTime)
		}
	}
	if elementCount >= 2 {
		e.writeInteger(getExpiryCutoff(response, writes))
	}
	if elementCount >= 3 {
		e.writeArrayHeader(len(response.Entries))
		for index := range response.Entries {
			e.writeVersion(writes.GetBaseVersion(response.Entries[index].Key))
		}
	}
}
