package resp

import (
	"context"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// parseOptions passes each remaining option to parse, which takes its operands and reports whether it knows the name.
func (p *statementParser) parseOptions(expected string, parse func(name string) bool) error {
	for len(p.arguments) > 0 && p.err == nil {
		var name keyword
		p.name, p.arguments = p.arguments[0], p.arguments[1:]
		if !parse(string(name.ConvertToUpper(p.name))) {
			p.fail("unknown option, expected %s", expected)
		}
	}
	return p.err
}

// takeConsumerCallID adds the operand of the option ID to ctx.
func (p *statementParser) takeConsumerCallID(ctx context.Context) context.Context {
	id, err := txn.ParseID(string(p.takeBytes()))
	if p.err == nil {
		p.err = err
	}
	return txn.WithConsumerCallID(ctx, id)
}

// serveCreateConsumer serves "SEQKV.CREATECONSUMER name [PREFIX prefix] [AFTER version] [WITHPREVIOUS] [ID id]".
func serveCreateConsumer(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	config, parser := txn.ConsumerConfig{Name: string(arguments[0])}, statementParser{arguments: arguments[1:]}
	err := parser.parseOptions("PREFIX, AFTER, WITHPREVIOUS or ID", func(name string) bool {
		switch name {
		case "PREFIX":
			config.Prefix = parser.takeBytes()
		case "AFTER":
			config.AfterVersion, config.HasAfterVersion = parser.takeUnsigned(), true
		case "WITHPREVIOUS":
			config.PreviousValues = true
		case "ID":
			ctx = parser.takeConsumerCallID(ctx)
		default:
			return false
		}
		return true
	})
	if err == nil {
		err = session.CreateConsumer(ctx, config)
	}
	if err == nil {
		reply.writeStatus("OK")
	}
	return err
}

// serveDeleteConsumer serves "SEQKV.DELETECONSUMER name [ID id]".
func serveDeleteConsumer(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	parser := statementParser{arguments: arguments[1:]}
	err := parser.parseOptions("ID", func(name string) bool {
		if name == "ID" {
			ctx = parser.takeConsumerCallID(ctx)
		}
		return name == "ID"
	})
	if err == nil {
		err = session.DeleteConsumer(ctx, string(arguments[0]))
	}
	if err == nil {
		reply.writeStatus("OK")
	}
	return err
}

// serveConsume serves "SEQKV.CONSUME name member [LIMIT changes] [LEASE milliseconds] [LEAVE]". It answers
//
//	[events, checkpoint key, checkpoint version, checkpoint value]
//
// with events as in SEQKV.WATCH WITHLABELS.
func serveConsume(ctx context.Context, session *frontend.Session, arguments [][]byte, reply *encoder) error {
	request := txn.ConsumeRequest{Name: string(arguments[0]), Member: string(arguments[1])}
	parser := statementParser{arguments: arguments[2:]}
	if err := parser.parseOptions("LIMIT, LEASE or LEAVE", func(name string) bool {
		switch name {
		case "LIMIT":
			request.MaxChanges = int(parser.takeInteger())
		case "LEASE":
			request.Lease = parser.takeTTL()
		case "LEAVE":
			request.Leave = true
		default:
			return false
		}
		return true
	}); err != nil {
		return err
	}
	response, err := session.Consume(ctx, request)
	if err != nil {
		return err
	}
	byteCount := 0
	for _, event := range response.Events {
		byteCount += frontend.GetEventBytes(event)
	}
	if err := reply.charge.Add(byteCount); err != nil {
		return err
	}
	reply.writeArrayHeader(4)
	reply.writeArrayHeader(len(response.Events))
	for _, event := range response.Events {
		reply.writeEvent(event, 1)
		reply.writeString(event.Label)
	}
	reply.writeBulk(response.Checkpoint.Key)
	reply.writeVersion(response.Checkpoint.Version)
	reply.writeBulk(response.Checkpoint.Value)
	return nil
}
