package resp

import (
	"context"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// serveNativeWatch serves "SEQKV.WATCH [PREFIX prefix | RANGE start end] [AFTER version] [WITHLABELS] [WITHPREVIOUS]". It answers
//
//	[[version, id, commit time, [[kind, key, value or end, expire time, previous]...], label if requested]...]
//
// where previous is omitted unless it is requested and known, and is [value or null, version, expire time].
func serveNativeWatch(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	request, hasLabels, err := parseWatchRequest(arguments)
	if err != nil {
		return err
	}
	events, err := session.PollWatch(ctx, request)
	if err != nil {
		return err
	}
	reply.writeArrayHeader(len(events))
	for _, event := range events {
		// The event has left the buffer of the watch, for which it was admitted.
		reply.charge.Force(frontend.GetEventBytes(event))
		if hasLabels {
			reply.writeEvent(event, 1)
			reply.writeBulk([]byte(event.Label))
		} else {
			reply.writeEvent(event, 0)
		}
	}
	return nil
}

// writeEvent starts an array with the first four elements of event. The caller writes extraCount more.
func (e *encoder) writeEvent(event *txn.Event, extraCount int) {
	e.writeArrayHeader(4 + extraCount)
	e.writeVersion(event.Version)
	e.writeID(event.ID)
	e.writeInteger(event.CommitTime)
	e.writeArrayHeader(len(event.Changes))
	for index := range event.Changes {
		e.writeChange(&event.Changes[index])
	}
}

func parseWatchRequest(arguments [][]byte) (request txn.WatchRequest, hasLabels bool, err error) {
	parser := statementParser{arguments: arguments}
	for len(parser.arguments) > 0 && parser.err == nil {
		var name keyword
		parser.name, parser.arguments = parser.arguments[0], parser.arguments[1:]
		switch string(name.ConvertToUpper(parser.name)) {
		case "PREFIX":
			request.Prefix = parser.takeBytes()
		case "RANGE":
			request.Start, request.End = parser.takeBytes(), parser.takeBytes()
		case "AFTER":
			request.AfterVersion, request.HasAfterVersion = parser.takeUnsigned(), true
		case "WITHLABELS":
			hasLabels = true
		case "WITHPREVIOUS":
			request.PreviousValues = true
		default:
			parser.fail("unknown option, expected PREFIX, RANGE, AFTER, WITHLABELS or WITHPREVIOUS")
		}
	}
	return request, hasLabels, parser.err
}

func (e *encoder) writeChange(change *txn.Change) {
	kind, operand := "PUT", change.Value
	switch change.Kind {
	case txn.MutationDelete:
		kind = "DELETE"
	case txn.MutationDeleteRange:
		kind, operand = "DELETE_RANGE", change.End
	}
	if change.Previous == nil {
		e.writeArrayHeader(4)
	} else {
		e.writeArrayHeader(5)
	}
	e.writeString(kind)
	e.writeBulk(change.Key)
	e.writeBulk(operand)
	e.writeInteger(change.ExpireTime)
	if previous := change.Previous; previous != nil {
		e.writeArrayHeader(3)
		e.writeOptionalBulk(previous.Value, previous.Exists)
		e.writeVersion(previous.Version)
		e.writeInteger(previous.ExpireTime)
	}
}
