package resp

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// commandTimeout limits receiving a command once it has begun.
	commandTimeout = 10 * time.Second
	// lingerTimeout limits discarding input before a close. Closing a socket that has unread input
	// resets it, which can destroy replies that the client has not read yet.
	lingerTimeout = 250 * time.Millisecond
	// maxAsyncCommands limits the SEQKV.ASYNC commands in progress on one connection.
	maxAsyncCommands = 4096
	// maxUnauthenticatedBytes limits a command, and the unread replies, before AUTH.
	maxUnauthenticatedBytes = 16 << 10
	// unauthenticatedByteRate limits the input per second of all connections without a valid token.
	unauthenticatedByteRate = 1 << 20
)

// connection serves one client. Only output, asyncCommands and asyncSlots are shared between goroutines.
type connection struct {
	server  *Server
	conn    net.Conn
	id      int64
	name    []byte
	session *frontend.Session
	// markedSession is the last session with which the connection was kept from being displaced by newer ones.
	markedSession *frontend.Session
	// unpacedBytes is the input that paceInput has yet to count.
	unpacedBytes    int
	isAuthenticated bool
	isQuitting      bool

	reader commandReader
	upload budget.Upload
	// isCommandTimed tells whether the read deadline belongs to the command that is being parsed.
	hasReadDeadline, isCommandTimed bool
	// replies has the replies to ordered commands that output does not have yet.
	replies encoder
	output  *output

	pipeline pipeline
	multi    multiState
	watches  watchSet
	// unresolvedID is a commit of this connection whose outcome is unknown.
	unresolvedID txn.ID

	asyncCommands sync.WaitGroup
	asyncSlots    chan struct{}
}

func newConnection(server *Server, conn net.Conn) *connection {
	gateway := server.gateway
	c := &connection{
		server: server, conn: conn, id: server.connectionCount.Add(1),
		output: newOutput(conn, gateway.UnauthenticatedBudget), asyncSlots: make(chan struct{}, maxAsyncCommands),
		replies:  encoder{charge: gateway.Budget.NewCharge()},
		pipeline: pipeline{charge: gateway.Budget.NewCharge()},
		multi:    multiState{charge: gateway.Budget.NewCharge()},
		watches:  watchSet{charge: gateway.Budget.NewCharge()},
	}
	c.session = gateway.NewSession("", conn.RemoteAddr().String())
	c.reader = commandReader{
		budget: gateway.UnauthenticatedBudget, read: c.readInput, maxCommandBytes: maxUnauthenticatedBytes,
		errTooLarge: txn.ErrUnauthenticated.Withf("send AUTH before a command of more than %d bytes",
			maxUnauthenticatedBytes),
	}
	if _, err := c.session.GetPrincipal(); err == nil {
		c.setAuthenticated()
	}
	return c
}

func (c *connection) setAuthenticated() {
	c.isAuthenticated, c.reader.budget = true, c.server.gateway.Budget
	c.output.setBudget(c.reader.budget)
	c.reader.maxCommandBytes, c.reader.errTooLarge = frontend.MaxRequestBytes, frontend.ErrRequestTooLarge
}

// serve executes commands until the input ends, and then sends the remaining replies.
func (c *connection) serve() {
	for !c.isQuitting {
		parsed, err := c.reader.readCommand()
		if err != nil {
			if malformed, ok := errors.AsType[protocolError](err); ok {
				c.executePipeline()
				c.replies.writeErrorLine("ERR " + malformed.Error())
			}
			break
		}
		c.isCommandTimed = false
		c.dispatch(&parsed)
		parsed.charge.Release()
		if c.markedSession != c.session && c.isAuthenticated {
			c.server.listener.MarkUsed(c.conn, c.session.GetCredential())
			c.markedSession = c.session
		}
		c.flushLargeReplies()
	}
	c.executePipeline()
	c.flushReplies()
	c.multi.reset()
	c.watches.reset()
	c.session.CloseWatches()
	c.asyncCommands.Wait()
	if halfCloser, ok := c.conn.(interface{ CloseWrite() error }); c.output.waitUntilBelow(0) && ok {
		_ = halfCloser.CloseWrite()
		_ = c.conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.conn)
	}
}

// readInput answers the commands that were parsed so far, and then reads from the socket.
func (c *connection) readInput(buffer []byte, isPartial bool) (int, error) {
	c.executePipeline()
	c.flushReplies()
	if err := c.paceInput(); err != nil {
		return 0, err
	}
	if isPartial && !c.isCommandTimed {
		_ = c.conn.SetReadDeadline(time.Now().Add(commandTimeout))
	} else if !isPartial && c.hasReadDeadline {
		_ = c.conn.SetReadDeadline(time.Time{})
	}
	c.hasReadDeadline, c.isCommandTimed = isPartial, isPartial
	// This follows the deadline, which could replace the one with which Drain interrupts the read.
	if c.isQuitting || c.server.isDraining.Load() {
		return 0, net.ErrClosed
	}
	// The wait of a command ends when it is complete, and the other two end with EXEC.
	c.upload.Wait(c.output.backlog.Abort, &c.reader.current.charge, &c.multi.charge, &c.watches.charge)
	count, err := c.output.raw.Read(buffer)
	c.upload.ReceivedBytes += int64(count)
	c.unpacedBytes += count
	return count, err
}

// paceInput applies unauthenticatedByteRate to the input so far, unless the connection now has a valid token.
func (c *connection) paceInput() error {
	if c.unpacedBytes < maxUnauthenticatedBytes {
		return nil
	}
	byteCount := c.unpacedBytes
	c.unpacedBytes = 0
	if _, err := c.session.GetPrincipal(); err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, commandTimeout)
	defer cancel()
	return c.server.inputPacer.WaitN(ctx, byteCount)
}

func (c *connection) flushLargeReplies() {
	if len(c.replies.data) > maxWriteBytes {
		c.flushReplies()
	}
}

// flushReplies hands the replies to the output, and waits while the client is too far behind.
func (c *connection) flushReplies() {
	c.output.send(&c.replies, false)
	limitBytes := maxUnauthenticatedBytes
	if c.isAuthenticated {
		limitBytes = maxOutputBytes
	}
	if !c.output.waitUntilBelow(limitBytes) {
		c.isQuitting = true
	}
}
