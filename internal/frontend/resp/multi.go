package resp

import (
	"bytes"
	"errors"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

// multiState has the commands between MULTI and EXEC.
type multiState struct {
	isOpen bool
	// isFailed is set once a command was refused. Later commands are then answered but not kept.
	isFailed   bool
	operations []operation
	charge     budget.Charge
}

// queuedOperationBytes is the memory of an element of multiState.operations, with the slice's spare capacity.
const queuedOperationBytes = 192

const errWatchInsideMulti redisError = "ERR WATCH inside MULTI is not allowed"

func (m *multiState) reset() {
	m.charge.Release()
	*m = multiState{charge: m.charge}
}

// failTransaction makes the next EXEC fail if it would depend on the refused command.
func (c *connection) failTransaction(refused *command) {
	if c.multi.isOpen {
		c.multi.reset()
		c.multi.isOpen, c.multi.isFailed = true, true
	} else if len(refused.arguments) > 0 && bytes.EqualFold(refused.arguments[0], []byte("WATCH")) {
		// After refused.err, the keys may have been discarded.
		c.watches.isInvalid = c.watches.isInvalid || len(refused.arguments) > 1 || refused.err != nil
	}
}

func (c *connection) queueOperation(o operation, byteCount int) error {
	m := &c.multi
	switch {
	case o.Kind == rediscommand.KindWatch:
		return errWatchInsideMulti
	case m.isFailed:
	case len(m.operations) == txn.MaxOperations:
		return txn.ErrInvalidArgument.Withf("transaction exceeds the limit of %d commands", txn.MaxOperations)
	case m.charge.Bytes+int64(byteCount-len(m.operations)*queuedOperationBytes) > frontend.MaxRequestBytes:
		return frontend.ErrRequestTooLarge
	default:
		if err := m.charge.Add(byteCount + queuedOperationBytes); err != nil {
			return err
		}
		m.operations = append(m.operations, o)
	}
	c.writeStatusInOrder("QUEUED")
	return nil
}

func (c *connection) serveMulti([][]byte) error {
	if c.multi.isOpen {
		c.failTransaction(nil)
		return redisError("ERR MULTI calls can not be nested")
	}
	c.multi.isOpen = true
	c.writeStatusInOrder("OK")
	return nil
}

func (c *connection) serveDiscard([][]byte) error {
	if !c.multi.isOpen {
		return redisError("ERR DISCARD without MULTI")
	}
	c.multi.reset()
	c.watches.reset()
	c.replies.writeStatus("OK")
	return nil
}

func (c *connection) serveExec([][]byte) error {
	if !c.multi.isOpen {
		return redisError("ERR EXEC without MULTI")
	}
	if c.pipeline.hasWatch {
		c.executePipeline()
	}
	defer c.multi.reset()
	defer c.watches.reset()
	// An eviction closes the connection, but this command may have arrived before.
	if c.multi.isFailed || !c.multi.charge.EndWait() || !c.watches.charge.EndWait() {
		return redisError("EXECABORT Transaction discarded because of previous errors.")
	}
	operations := c.multi.operations
	if len(c.watches.keys) == 0 && !c.watches.isInvalid && len(operations) > 0 {
		byteCount := int(c.multi.charge.Bytes)
		c.multi.charge.Release()
		c.addCommand(operations, true, byteCount)
		return nil
	}
	c.executePipeline()
	e := execution{operations: operations, commands: []pipelinedCommand{{operationCount: len(operations), isExec: true}}}
	err := errWatchedKeyChanged
	if len(c.watches.keys) > 0 {
		e.watches = &c.watches
	}
	if !c.watches.isInvalid {
		err = c.executeWithRetries(&e)
	}
	if errors.Is(err, errWatchedKeyChanged) {
		c.replies.writeNull('*')
		return nil
	}
	if err == nil {
		e.script.writeReplies(&c.replies, e.addResults)
	}
	return err
}

// serveWaitForSync serves WAITAOF, for programs that also run on Redis. An acknowledged write is
// durable already.
func (c *connection) serveWaitForSync(arguments [][]byte) error {
	for _, argument := range arguments {
		if number, isValid := rediscommand.ParseInteger(argument); !isValid || number < 0 {
			return rediscommand.ErrNotInteger
		}
	}
	if err := c.resolveEarlierCommit(); err != nil {
		return err
	}
	c.replies.writeArrayHeader(2)
	c.replies.writeInteger(1)
	c.replies.writeInteger(1)
	return nil
}
