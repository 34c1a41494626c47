package resp

import (
	"errors"
	"iter"
	"slices"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxPipelineKeys limits the keys, and the commands, that are merged into one transaction.
	maxPipelineKeys = 2048
	// maxMergedAttempts lets merged commands use the priority that the sequencer gives to a retry.
	maxMergedAttempts = 4
)

// commandSpecificReasons are the errors without an effect that one command can cause for its whole transaction.
var commandSpecificReasons = []string{
	txn.ErrInvalidArgument.Reason, txn.ErrPermissionDenied.Reason, txn.ErrDiskFull.Reason,
	txn.ErrIncompatible.Reason, "STORAGE_CORRUPT",
}

// pipelinedCommand is a command that is one operation, or the EXEC of a MULTI block with several.
type pipelinedCommand struct {
	operationCount int
	isExec         bool
	// precedingReplies are those to MULTI and to the queued commands.
	precedingReplies []byte
}

// pipeline has consecutive commands that arrived together. They run as one transaction, which keeps
// their order and costs one commit instead of one each.
type pipeline struct {
	operations []operation
	commands   []pipelinedCommand
	// followingReplies are those to the open MULTI block, which must wait for the replies to commands.
	followingReplies   encoder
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
	c.addCommand([]operation{o}, false, byteCount)
	return nil
}

// addCommand adds the operations of one command to the pipeline. byteCount is their memory.
func (c *connection) addCommand(operations []operation, isExec bool, byteCount int) {
	keyCount, hasWrite, hasWatch := 0, false, false
	for index := range operations {
		o := &operations[index]
		keyCount, hasWrite = keyCount+max(1, len(o.Keys)), hasWrite || o.Kind.CanWrite()
		hasWatch = hasWatch || o.Kind == rediscommand.KindWatch || o.Kind == rediscommand.KindUnwatch
	}
	p := &c.pipeline
	// WATCH takes the versions of a snapshot, so it cannot share a transaction with writes.
	if hasWatch && p.hasWrite || hasWrite && p.hasWatch || p.keyCount+keyCount > maxPipelineKeys {
		c.executePipeline()
	}
	p.commands = append(p.commands, pipelinedCommand{len(operations), isExec, p.followingReplies.data})
	p.operations, p.followingReplies = append(p.operations, operations...), encoder{}
	p.keyCount, p.hasWrite, p.hasWatch = p.keyCount+keyCount, p.hasWrite || hasWrite, p.hasWatch || hasWatch
	if p.charge.Add(byteCount) != nil {
		c.executePipeline()
	}
}

// writeStatusInOrder answers a command that needs no result of the pipeline, without executing that.
func (c *connection) writeStatusInOrder(status string) {
	if len(c.pipeline.commands) > 0 {
		c.pipeline.followingReplies.writeStatus(status)
	} else {
		c.replies.writeStatus(status)
	}
}

func (c *connection) executePipeline() {
	p := &c.pipeline
	if len(p.commands) == 0 {
		return
	}
	c.executeMerged(p.commands, p.operations)
	c.replies.data = append(c.replies.data, p.followingReplies.data...)
	p.charge.Release()
	*p = pipeline{charge: p.charge}
}

// executeMerged answers commands, which consist of operations. If merging may have caused a failure, it runs parts of
// them by themselves.
func (c *connection) executeMerged(commands []pipelinedCommand, operations []operation) {
	e, isMerged := execution{operations: operations, commands: commands}, len(commands) > 1
	err := c.executeWithRetries(&e)
	switch {
	case err == nil:
		c.watches.applyOperations(&e.script)
		e.script.writeReplies(&c.replies, e.addResults)
	case isMerged && (errors.Is(err, errConflict) || txn.IsContention(err)):
		// Halves could conflict too, which would make a pipeline slower than its commands.
		for command, commandOperations := range splitCommands(commands, operations, 1) {
			c.executeMerged(command, commandOperations)
		}
	case isMerged && slices.Contains(commandSpecificReasons, txn.AsError(err).Reason):
		for half, halfOperations := range splitCommands(commands, operations, (len(commands)+1)/2) {
			c.executeMerged(half, halfOperations)
		}
	default:
		for command, commandOperations := range splitCommands(commands, operations, 1) {
			if isMerged && !slices.ContainsFunc(commandOperations, func(o operation) bool { return len(o.Keys) > 0 }) {
				// It needs no store, so it cannot fail.
				c.executeMerged(command, commandOperations)
				continue
			}
			c.watches.isInvalid = c.watches.isInvalid || commandOperations[0].Kind == rediscommand.KindWatch
			c.replies.data = append(c.replies.data, command[0].precedingReplies...)
			c.replies.writeRedisError(err)
		}
	}
	c.flushLargeReplies()
}

// splitCommands yields up to commandCount of commands at a time, with their part of operations.
func splitCommands(
	commands []pipelinedCommand, operations []operation, commandCount int,
) iter.Seq2[[]pipelinedCommand, []operation] {
	return func(yield func([]pipelinedCommand, []operation) bool) {
		start, end := 0, 0
		for chunk := range slices.Chunk(commands, commandCount) {
			for _, command := range chunk {
				end += command.operationCount
			}
			if !yield(chunk, operations[start:end]) {
				return
			}
			start = end
		}
	}
}
