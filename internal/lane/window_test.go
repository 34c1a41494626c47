package lane

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnpacedWindowFollowsRiseOfIdleDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentBytes, backlogCount, toleratedDelay = 8 << 10, 100, 20 * time.Millisecond
		var window Window
		// sendRound returns the number of fragments that one round trip of delay carries.
		sendRound := func(delay time.Duration) int {
			var fragments []Fragment
			for len(fragments) < backlogCount {
				fragment, isReserved := window.TryReserve(fragmentBytes, 0, toleratedDelay)
				if !isReserved {
					break
				}
				fragments = append(fragments, fragment)
			}
			time.Sleep(delay)
			for _, fragment := range fragments {
				window.Acknowledge(fragment)
			}
			return len(fragments)
		}
		for range 20 {
			sendRound(time.Millisecond)
		}
		require.Equal(t, backlogCount, sendRound(time.Millisecond))
		for range 130 {
			sendRound(2 * toleratedDelay)
		}
		require.Equal(t, backlogCount, max(sendRound(2*toleratedDelay), sendRound(2*toleratedDelay)))
	})
}
