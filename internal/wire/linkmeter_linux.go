package wire

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSocketCounters counts as a loss each retransmission that the peer has not reported as a duplicate, and each
// segment that arrives after a gap.
func readSocketCounters(conn net.Conn) (counters socketCounters, err error) {
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return counters, errors.ErrUnsupported
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return counters, err
	}
	var info *unix.TCPInfo
	var memory [unix.SK_MEMINFO_VARS]uint32
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		// A kernel without this option leaves the queue empty.
		size := uint32(unsafe.Sizeof(memory))
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return counters, err
	}
	return socketCounters{
		segments: [2]segmentCounts{
			directionSent:     {total: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups},
			directionReceived: {total: info.Data_segs_in, lost: info.Rcv_ooopack},
		},
		acknowledgedBytes: info.Bytes_acked, receivedBytes: info.Bytes_received,
		queuedBytes: memory[unix.SK_MEMINFO_WMEM_ALLOC],
	}, nil
}
