package wire

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRedialerBacksOffUntilALinkHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		wake := make(chan struct{}, 1)
		redialer := Redialer{MinDelay: time.Second, MaxDelay: 4 * time.Second, Wake: wake}
		var startSeconds []int
		var isFailing []bool
		start := time.Now()
		redialer.Run(ctx, func() bool {
			startSeconds, isFailing = append(startSeconds, int(time.Since(start).Seconds())), append(isFailing, redialer.IsFailing())
			switch len(startSeconds) {
			case 4:
				return true
			case 5:
				time.Sleep(100 * time.Second)
				return true
			case 6:
				wake <- struct{}{}
			case 7:
				cancel()
			}
			return false
		})
		require.Equal(t, []int{0, 1, 3, 7, 11, 112, 112}, startSeconds)
		require.Equal(t, []bool{false, false, false, true, true, false, false}, isFailing)
	})
}
