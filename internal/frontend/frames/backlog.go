package frames

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
)

const (
	// writeStallTimeout closes a connection whose client does not read its responses.
	writeStallTimeout = 10 * time.Second
	// backlogPollInterval is how soon the budget sees that a backlog has shrunk.
	backlogPollInterval = budget.StallTimeout / 10
)

// chargeBacklog counts the flushed responses that the kernel has not accepted, and reports whether there are any.
// They replace source.
func (c *serverConn) chargeBacklog(source *budget.Charge) bool {
	if c.GetBacklogBytes() == 0 {
		return false
	}
	c.backlogMutex.Lock()
	defer c.backlogMutex.Unlock()
	c.backlog.Take(source, c.server.gateway.Budget, c.GetBacklogBytes())
	if !c.isMonitored {
		c.isMonitored = true
		go c.monitorBacklog()
	}
	return true
}

// monitorBacklog updates the charge until the backlog is empty, which closing the connection also makes it.
func (c *serverConn) monitorBacklog() {
	progressTime := time.Now()
	for byteCount := c.GetBacklogBytes(); ; {
		ctx, cancel := context.WithTimeout(context.Background(), backlogPollInterval)
		_ = c.WaitUntilSent(ctx)
		cancel()
		previousBytes := byteCount
		c.backlogMutex.Lock()
		byteCount = c.GetBacklogBytes()
		c.backlog.Set(c.server.gateway.Budget, byteCount)
		c.isMonitored = byteCount > 0
		c.backlogMutex.Unlock()
		switch {
		case byteCount == 0:
			return
		case byteCount < previousBytes:
			progressTime = time.Now()
		case time.Since(progressTime) > writeStallTimeout:
			c.Close()
		}
	}
}
