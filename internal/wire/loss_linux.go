package wire

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// countSegments returns the sent and the received segments of conn. A loss shows as a retransmission that
// the peer has not reported as a duplicate, or as a segment that arrives after a gap.
func countSegments(conn net.Conn) (counts [2]segmentCounts, err error) {
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return counts, errors.ErrUnsupported
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return counts, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return counts, err
	}
	return [2]segmentCounts{
		{total: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups},
		{total: info.Data_segs_in, lost: info.Rcv_ooopack},
	}, nil
}
