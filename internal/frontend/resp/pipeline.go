package resp

import (
	"slices"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxPipelineKeys limits the keys, and the commands, that are merged into one transaction.
const maxPipelineKeys = 2048

// commandSpecificReasons are the errors without an effect that one command can cause for its whole transaction.
var commandSpecificReasons = []string{
	errConflict.Reason, txn.ErrInvalidArgument.Reason, txn.ErrPermissionDenied.Reason, txn.ErrDiskFull.Reason,
	txn.ErrIncompatible.Reason, "STORAGE_CORRUPT",
}

// pipeline has consecutive commands that arrived together. They run as one transaction, which keeps
// their order and costs one commit instead of one each.
type pipeline struct {
	operations         []operation
	keyCount           int
	hasWrite, hasWatch bool
	charge             budget.Charge
}

// addOperation adds a command to the open transaction or to the pipeline.
func (c *connection) addOperation(spec *commandSpec, parsed *command) error {
	if c.multi.isOpen {
		parsed.copyArguments()
	}
	o, err := spec.parse(parsed.arguments[1:])
	if err != nil {
		return err
	}
	byteCount := int(parsed.charge.Bytes)
	parsed.charge.Release()
	if c.multi.isOpen {
		return c.queueOperation(o, byteCount)
	}
	p, isWatch := &c.pipeline, o.Kind == rediscommand.KindWatch || o.Kind == rediscommand.KindUnwatch
	// WATCH takes the versions of a snapshot, so it cannot share a transaction with writes.
	if isWatch && p.hasWrite || o.Kind.CanWrite() && p.hasWatch || p.keyCount+len(o.Keys) > maxPipelineKeys {
		c.executePipeline()
	}
	p.operations, p.keyCount = append(p.operations, o), p.keyCount+max(1, len(o.Keys))
	p.hasWrite, p.hasWatch = p.hasWrite || o.Kind.CanWrite(), p.hasWatch || isWatch
	if p.charge.Add(byteCount) != nil {
		c.executePipeline()
	}
	return nil
}

func (c *connection) executePipeline() {
	p := &c.pipeline
	if len(p.operations) == 0 {
		return
	}
	c.executeMerged(p.operations)
	p.charge.Release()
	*p = pipeline{charge: p.charge}
}

// executeMerged answers operations. If merging may have caused a failure, it runs each half by itself.
func (c *connection) executeMerged(operations []operation) {
	e := execution{operations: operations}
	var err error
	if len(operations) == 1 {
		err = c.executeWithRetries(&e)
	} else {
		err = c.executeAttempt(&e)
	}
	switch {
	case err == nil:
		c.watches.applyOperations(&e.script)
		e.script.writeReplies(&c.replies, e.addResults)
	case len(operations) > 1 && slices.Contains(commandSpecificReasons, txn.AsError(err).Reason):
		c.executeMerged(operations[:len(operations)/2])
		c.executeMerged(operations[len(operations)/2:])
	default:
		for _, o := range operations {
			if len(o.Keys) == 0 {
				// It needs no store, so it cannot fail.
				c.executeMerged([]operation{o})
				continue
			}
			c.watches.isInvalid = c.watches.isInvalid || o.Kind == rediscommand.KindWatch
			c.replies.writeRedisError(err)
		}
	}
	c.flushLargeReplies()
}
