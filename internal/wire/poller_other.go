//go:build !linux

package wire

import (
	"context"
	"errors"
	"time"
)

// Poller exists on Linux only. Elsewhere each connection keeps its own goroutine.
type Poller struct{}

// NewPoller returns errors.ErrUnsupported.
func NewPoller(func()) (*Poller, error) { return nil, errors.ErrUnsupported }

// Receive returns errors.ErrUnsupported.
func (*Poller) Receive(*Conn, func(Frame)) error { return errors.ErrUnsupported }

// SetRoundInterval has no effect.
func (*Poller) SetRoundInterval(time.Duration) {}

// Run returns at once.
func (*Poller) Run(context.Context) {}
