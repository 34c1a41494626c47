//go:build !linux

package wire

import (
	"errors"
	"net"
)

func countSegments(net.Conn) (counts [2]segmentCounts, err error) {
	return counts, errors.ErrUnsupported
}
