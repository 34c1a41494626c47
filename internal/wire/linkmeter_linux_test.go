package wire

import (
	"math"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropIncomingPackets makes the kernel drop the given share of the packets that arrive for conn.
func dropIncomingPackets(t *testing.T, conn *Conn, share float64) {
	// SKF_AD_OFF + SKF_AD_RANDOM, which loads a random number.
	const randomOffset = 0xfffff000 + 56
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	raw, err := conn.socket.Conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	if err != nil {
		t.Skipf("cannot attach a socket filter: %v", err)
	}
}

func TestLinkMeterSeesTwoPercentFromBothEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sender, receiver, accepted := &Endpoint{Name: "sender"}, &Endpoint{Name: "receiver"}, make(chan *Conn, 1)
	receiver.Handle("test", func(conn *Conn) {
		accepted <- conn
		for err := error(nil); err == nil; _, err = conn.Receive() {
		}
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { receiver.Serve(t.Context(), listener) })
	conn, err := sender.Dial(t.Context(), listener.Addr().String(), "test")
	require.NoError(t, err)
	defer conn.Close()
	lossy := <-accepted

	// The meters get one time, so that nothing decays.
	now := time.Now()
	meters := []*LinkMeter{sender.NewLinkMeter("receiver"), receiver.NewLinkMeter(""), sender.NewLinkMeter("other")}
	sendAndMeasure := func() (rates []float64) {
		for range 1000 {
			conn.Send(Frame{Type: FirstServiceType}, nil)
			time.Sleep(100 * time.Microsecond)
		}
		for _, meter := range meters {
			rates = append(rates, meter.MeasureStats(now).LossRate)
		}
		return rates
	}
	sendAndMeasure()
	for _, rate := range sendAndMeasure() {
		require.Less(t, rate, 0.005)
	}
	dropIncomingPackets(t, lossy, 0.02)
	require.Eventually(t, func() bool {
		rates := sendAndMeasure()
		return min(rates[0], rates[1]) > 0.01 && rates[2] == 0
	}, time.Minute, time.Millisecond)
}
