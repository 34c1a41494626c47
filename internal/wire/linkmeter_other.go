//go:build !linux

package wire

import (
	"errors"
	"net"
)

func readSocketCounters(net.Conn) (socketCounters, error) {
	return socketCounters{}, errors.ErrUnsupported
}
