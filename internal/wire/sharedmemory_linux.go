package wire

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire/shmconn"
)

// getSharedName returns the name of the shmconn listener that accompanies the TCP listener at ip and port.
func getSharedName(ip netip.Addr, port string) string {
	if ip.IsUnspecified() {
		return ":" + port
	}
	return net.JoinHostPort(ip.Unmap().String(), port)
}

// ListenShared returns a listener for Endpoint.Serve. DialRelay prefers it to the TCP listener at address, if it is
// called in the same network namespace.
func ListenShared(address net.Addr) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(address.String())
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return nil, err
	}
	return shmconn.Listen(getSharedName(ip, port))
}

// dialShared returns nil unless the listener at address has one of ListenShared, which answers.
func dialShared(ctx context.Context, address string) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, timing.RequestTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if slices.ContainsFunc(ips, isLocalIP) {
		ips = append(ips, netip.IPv6Unspecified())
	}
	for _, ip := range ips {
		if conn, err := shmconn.Dial(ctx, getSharedName(ip, port)); err == nil {
			return conn
		}
	}
	return nil
}

func isLocalIP(ip netip.Addr) bool {
	if ip.IsLoopback() {
		return true
	}
	addresses, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, ok := address.(*net.IPNet)
		return ok && network.IP.Equal(ip.AsSlice())
	})
}
