package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
)

const loopbackHost = "127.0.0.1"

// Free ports are chosen below the ephemeral ranges of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a stopped process.
const (
	firstFreePort   = 10000
	freePortCount   = 22000
	maxPortAttempts = 1000
)

// getFreePortCount ends the free ports at the ephemeral range of a Linux system that has lowered it.
var getFreePortCount = sync.OnceValue(func() int {
	var firstEphemeralPort int
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &firstEphemeralPort); err != nil ||
		firstEphemeralPort < firstFreePort+maxPortAttempts {
		return freePortCount
	}
	return min(freePortCount, firstEphemeralPort-firstFreePort)
})

// Port is a reserved loopback TCP port. The reservation is a UDP socket with the same number: it
// excludes other users of this package in any process, leaves the TCP port free for a child, and
// ends with the owning process.
type Port struct {
	Number int
	// Address is "127.0.0.1:Number".
	Address string

	reservation net.PacketConn
}

// ReservePort reserves the port with the given number, or any free port if number is zero.
func ReservePort(number int) (*Port, error) {
	if number != 0 {
		return reserveNumber(number)
	}
	var lastError error
	for range maxPortAttempts {
		port, err := reserveNumber(firstFreePort + rand.IntN(getFreePortCount()))
		if err == nil {
			return port, nil
		}
		lastError = err
	}
	return nil, fmt.Errorf("no free port in %d attempts: %w", maxPortAttempts, lastError)
}

// ErrPortInUse marks a failure to reserve a given port.
var ErrPortInUse = errors.New("port is not available")

func reserveNumber(number int) (*Port, error) {
	address := net.JoinHostPort(loopbackHost, strconv.Itoa(number))
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %d is probably reserved by another local cluster: %w", ErrPortInUse, number, err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = reservation.Close()
		return nil, fmt.Errorf("%w: %w", ErrPortInUse, err)
	}
	_ = listener.Close()
	return &Port{Number: number, Address: address, reservation: reservation}, nil
}

// Release ends the reservation.
func (p *Port) Release() { _ = p.reservation.Close() }
