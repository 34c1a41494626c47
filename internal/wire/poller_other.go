//go:build !linux

package wire

import (
	"context"
	"errors"
)

// Poller exists on Linux only. Elsewhere each connection keeps its own goroutine.
type Poller struct{}

// NewPoller returns errors.ErrUnsupported.
func NewPoller(func()) (*Poller, error) { return nil, errors.ErrUnsupported }

// Receive returns errors.ErrUnsupported.
func (*Poller) Receive(*Conn, func(Frame)) error { return errors.ErrUnsupported }

// Run returns at once.
func (*Poller) Run(context.Context) {}
