package resp

import (
	"sync"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// asyncCommand is "SEQKV.ASYNC tag command argument...". Its reply, an array of the tag and the
// command's reply, is sent as soon as it is ready.
type asyncCommand struct {
	command
	spec       *commandSpec
	connection *connection
	session    *frontend.Session
	isRESP3    bool
}

// minCoalescedCommands is the concurrency from which a connection is likely to have more replies ready.
const minCoalescedCommands = 4

var errNotNative = txn.ErrInvalidArgument.Withf("%s must be followed by a tag and a SEQKV command", asyncCommandName)

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// startAsync takes over parsed and its charge. It waits while maxAsyncCommands are in progress.
func (c *connection) startAsync(parsed *command) {
	c.asyncSlots <- struct{}{}
	c.asyncCommands.Add(1)
	parsed.copyArguments()
	task := &asyncCommand{command: *parsed, connection: c, session: c.session, isRESP3: c.replies.isRESP3}
	parsed.charge = c.reader.budget.NewCharge()
	if c.multi.isOpen {
		c.failTransaction(parsed)
		task.err = txn.ErrInvalidArgument.Withf("%s is not supported inside MULTI", asyncCommandName)
	}
	task.spec, task.err = findCommand(task.arguments[2:], task.err)
	if task.err == nil && (task.spec == nil || task.spec.serveNative == nil) {
		task.err = errNotNative
	}
	if task.err == nil {
		priority := budget.PriorityCall
		if task.spec.isOutcomeQuery {
			priority = budget.PriorityOutcome
		}
		task.err = task.charge.AddCall(priority)
	}
	if task.err != nil || !c.isAuthenticated {
		// It can only be refused, and must not be able to start goroutines.
		task.Run()
		return
	}
	c.server.workers.Start(task)
}

// Run implements workerpool.Task.
func (a *asyncCommand) Run() {
	c, reply := a.connection, encoderPool.Get().(*encoder)
	*reply = encoder{data: reply.data[:0], isRESP3: a.isRESP3, charge: c.server.gateway.Budget.NewCharge()}
	reply.writeArrayHeader(2)
	reply.writeBulk(a.arguments[1])
	err := a.err
	if err == nil {
		err = a.spec.serveNative(c.server.ctx, a.session, a.arguments[3:], reply)
	}
	if err != nil {
		reply.writeNativeError(err)
	}
	c.output.send(reply, len(c.asyncSlots) >= minCoalescedCommands)
	encoderPool.Put(reply)
	a.charge.Release()
	<-c.asyncSlots
	c.asyncCommands.Done()
}
