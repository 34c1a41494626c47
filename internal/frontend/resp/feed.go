package resp

import (
	"context"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// serveNativeWatch serves "SEQKV.WATCH [PREFIX prefix | RANGE start end] [AFTER version]". It answers
//
//	[[version, id, commit time, [[kind, key, value or end, expire time]...]]...]
func serveNativeWatch(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	request, err := parseWatchRequest(arguments)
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
		reply.writeArrayHeader(4)
		reply.writeVersion(event.Version)
		reply.writeID(event.ID)
		reply.writeInteger(event.CommitTime)
		reply.writeArrayHeader(len(event.Changes))
		for index := range event.Changes {
			reply.writeChange(&event.Changes[index])
		}
	}
	return nil
}

func parseWatchRequest(arguments [][]byte) (request txn.WatchRequest, err error) {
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
		default:
			parser.fail("unknown option, expected PREFIX, RANGE or AFTER")
		}
	}
	return request, parser.err
}

func (e *encoder) writeChange(change *txn.Change) {
	kind, operand := "PUT", change.Value
	switch change.Kind {
	case txn.MutationDelete:
		kind = "DELETE"
	case txn.MutationDeleteRange:
		kind, operand = "DELETE_RANGE", change.End
	}
	e.writeArrayHeader(4)
	e.writeString(kind)
	e.writeBulk(change.Key)
	e.writeBulk(operand)
	e.writeInteger(change.ExpireTime)
}
