//go:build !linux

package wire

import (
	"context"
	"errors"
	"net"
)

// ListenShared returns errors.ErrUnsupported.
func ListenShared(net.Addr) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dialShared(context.Context, string) net.Conn { return nil }
