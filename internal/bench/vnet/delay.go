package vnet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// maxDelayedPackets bounds the packets of one host in its delayLine, and again in the line's device.
	maxDelayedPackets = 1 << 14
	// firstDelayTable is the number of the first host's routing table. Lower ones are reserved.
	firstDelayTable = 1000
)

// delayLine routes the packets of one host through a TUN device, and returns each to the kernel later, in order.
// Many kernels of virtual machines lack netem.
type delayLine struct {
	tunnel *os.File
	// delay is a time.Duration.
	delay atomic.Int64
}

// SetDelay delays each packet that the named host sends to another host. It needs /dev/net/tun.
func (n Network) SetDelay(name string, delay time.Duration) error {
	host := n[name]
	if host.delayLine == nil {
		if delay == 0 {
			return nil
		}
		if err := host.startDelayLine(); err != nil {
			return fmt.Errorf("delay the packets of %s: %w", name, err)
		}
	}
	hadDelay := host.delayLine.delay.Swap(int64(delay)) != 0
	if hadDelay == (delay != 0) {
		return nil
	}
	// Without a delay, packets bypass the line, whose goroutines would slow them.
	verb := "add"
	if hadDelay {
		verb = "delete"
	}
	return runIP(nil, fmt.Sprintf("rule %s iif %s priority 2 table %d\n", verb, host.routerLink,
		firstDelayTable+host.index))
}

func (h *Host) startDelayLine() error {
	device := fmt.Sprint("delay", h.index)
	tunnel, err := createTunnel(device)
	if err != nil {
		return err
	}
	h.delayLine = &delayLine{tunnel: tunnel}
	go h.delayLine.forwardPackets()
	// A packet returns on a device that has no route to its source.
	for _, name := range []string{"all", device} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("0"), 0); err != nil {
			return err
		}
	}
	replacer := strings.NewReplacer("DEVICE", device, "MTU", fmt.Sprint(mtu),
		"LENGTH", fmt.Sprint(maxDelayedPackets), "TABLE", fmt.Sprint(firstDelayTable+h.index))
	return runIP(nil, replacer.Replace(`link set DEVICE addrgenmode none
link set DEVICE mtu MTU txqueuelen LENGTH up
route add default dev DEVICE table TABLE
`))
}

// forwardPackets runs until the tunnel is closed.
func (l *delayLine) forwardPackets() {
	type packet struct {
		content []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxDelayedPackets)
	defer close(packets)
	go func() {
		for packet := range packets {
			time.Sleep(time.Until(packet.dueTime))
			// An error is a lost packet.
			_, _ = l.tunnel.Write(packet.content)
		}
	}()
	buffer := make([]byte, mtu)
	for {
		length, err := l.tunnel.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{slices.Clone(buffer[:length]), time.Now().Add(time.Duration(l.delay.Load()))}
	}
}
