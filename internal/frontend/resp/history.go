package resp

import (
	"context"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// serveHistory serves "SEQKV.HISTORY option...". It answers
//
//	[[[version, id, commit time, changes, label, other keys, [start, end]...]...], continue version,
//	 start version, start time, end version, end time, first missing version, last missing version]
func serveHistory(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	var request txn.HistoryRequest
	parser := statementParser{arguments: arguments}
	const options = "KEY, PREFIX, RANGE, MIN-VERSION, MAX-VERSION, SINCE, UNTIL, LIMIT, OLDEST-FIRST, OMIT-PREVIOUS or CONTINUE"
	if err := parser.parseOptions(options, func(name string) bool {
		switch name {
		case "KEY":
			request.Key = parser.takeBytes()
		case "PREFIX":
			request.Prefix = parser.takeBytes()
		case "RANGE":
			request.Start, request.End = parser.takeBytes(), parser.takeBytes()
		case "MIN-VERSION":
			request.MinVersion = parser.takeUnsigned()
		case "MAX-VERSION":
			request.MaxVersion = parser.takeUnsigned()
		case "SINCE":
			request.Since = parser.takeInteger()
		case "UNTIL":
			request.Until = parser.takeInteger()
		case "LIMIT":
			request.Limit = int(parser.takeInteger())
		case "OLDEST-FIRST":
			request.OldestFirst = true
		case "OMIT-PREVIOUS":
			request.OmitPrevious = true
		case "CONTINUE":
			request.ContinueVersion = parser.takeUnsigned()
		default:
			return false
		}
		return true
	}); err != nil {
		return err
	}
	page, err := session.ReadHistory(ctx, request)
	if err != nil {
		return err
	}
	byteCount := 0
	for index := range page.Entries {
		byteCount += page.Entries[index].GetSize()
	}
	if err := reply.charge.Add(byteCount); err != nil {
		return err
	}
	reply.writeArrayHeader(8)
	reply.writeArrayHeader(len(page.Entries))
	for index := range page.Entries {
		reply.writeHistoryEntry(&page.Entries[index])
	}
	reply.writeVersion(page.ContinueVersion)
	reply.writeVersion(page.StartVersion)
	reply.writeInteger(page.StartTime)
	reply.writeVersion(page.EndVersion)
	reply.writeInteger(page.EndTime)
	reply.writeVersion(page.FirstMissingVersion)
	reply.writeVersion(page.LastMissingVersion)
	return nil
}

func (e *encoder) writeHistoryEntry(entry *txn.HistoryEntry) {
	e.writeEvent(&entry.Event, 3)
	e.writeString(entry.Label)
	e.writeArrayHeader(len(entry.OtherKeys))
	for _, key := range entry.OtherKeys {
		e.writeBulk(key)
	}
	e.writeArrayHeader(len(entry.OtherRanges))
	for _, other := range entry.OtherRanges {
		e.writeArrayHeader(2)
		e.writeBulk(other.Start)
		e.writeBulk(other.End)
	}
}

// serveScanAsOf serves "SEQKV.SCANASOF option...". It answers
//
//	[version, [[key, value, version, expire time]...], continue key or null]
func serveScanAsOf(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	var request txn.ScanAsOfRequest
	parser := statementParser{arguments: arguments}
	if err := parser.parseOptions("PREFIX, RANGE, VERSION, TIME, LIMIT or CONTINUE", func(name string) bool {
		switch name {
		case "PREFIX":
			request.Prefix = parser.takeBytes()
		case "RANGE":
			request.Start, request.End = parser.takeBytes(), parser.takeBytes()
		case "VERSION":
			request.Version, request.HasVersion = parser.takeUnsigned(), true
		case "TIME":
			request.Time = parser.takeInteger()
		case "LIMIT":
			request.Limit = int(parser.takeInteger())
		case "CONTINUE":
			request.ContinueKey = parser.takeBytes()
		default:
			return false
		}
		return true
	}); err != nil {
		return err
	}
	page, err := session.ScanAsOf(ctx, request)
	if err != nil {
		return err
	} else if err := reply.reserveItems(page.Entries); err != nil {
		return err
	}
	reply.writeArrayHeader(3)
	reply.writeVersion(page.Version)
	reply.writeArrayHeader(len(page.Entries))
	for _, item := range page.Entries {
		reply.writeArrayHeader(4)
		reply.writeBulk(item.Key)
		reply.writeBulk(item.Value)
		reply.writeVersion(item.Version)
		reply.writeInteger(item.ExpireTime)
	}
	reply.writeOptionalBulk(page.ContinueKey, len(page.ContinueKey) > 0)
	return nil
}
