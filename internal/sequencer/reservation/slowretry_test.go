package reservation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFastTransactionsAfterPausesGetNoLongReservation(t *testing.T) {
	for readVersionAge, expected := range map[time.Duration]bool{time.Millisecond: false, MaxDelay: true} {
		var table Table
		var now time.Duration
		for range 1 + minSlowLossCount {
			attempt := newAttempt(1, "a")
			attempt.ReadVersionAge, now = readVersionAge, now+MaxDelay
			addLoss(&table, attempt, now)
			finishBatch(&table, now)
		}
		require.Equal(t, expected, table.Defer(nil, newAttempt(2, "a"), now), "read version age %s", readVersionAge)
	}
}
