package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendWithinSharesTheNextWriteOrFlushesAfterMaxDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay = 10 * time.Millisecond
		local, remote := net.Pipe()
		conn := Adopt(local, "test", "peer")
		defer conn.Close()
		// A pipe delivers each write by itself.
		requireWrite := func(expectedFrameCount int, expectedDelay time.Duration) {
			start := time.Now()
			byteCount, err := remote.Read(make([]byte, 1024))
			require.NoError(t, err)
			require.Equal(t, expectedFrameCount*headerBytes, byteCount)
			require.Equal(t, expectedDelay, time.Since(start))
		}
		frame := Frame{Type: FirstServiceType}
		conn.SendWithin(frame, nil, maxDelay)
		time.Sleep(maxDelay / 2)
		conn.Send(frame, nil)
		requireWrite(2, 0)

		// The first frame of a write sets its deadline.
		conn.SendWithin(frame, nil, maxDelay)
		time.Sleep(maxDelay * 3 / 4)
		conn.SendWithin(frame, nil, maxDelay)
		requireWrite(2, maxDelay/4)
	})
}
