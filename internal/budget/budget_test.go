package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

const mebibyte = 1 << 20

// addWaiters returns the indexes of the reservations that have been evicted so far.
func addWaiters(t *testing.T, b *Budget, count int) (waiters []*Reservation, getEvicted func() []int) {
	evicted := make(chan int, count)
	for index := range count {
		waiter := b.NewReservation()
		require.NoError(t, waiter.Add(2*mebibyte, PriorityCall))
		require.True(t, waiter.BeginWait(func() { evicted <- index }))
		waiters = append(waiters, waiter)
	}
	return waiters, func() (indexes []int) {
		for synctest.Wait(); len(evicted) > 0; {
			indexes = append(indexes, <-evicted)
		}
		return indexes
	}
}

func TestLargeRequestEvictsOnlyStalledClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(16 * mebibyte)
		waiters, getEvicted := addWaiters(t, b, 5)
		large := b.NewReservation()
		require.ErrorIs(t, large.Add(2*mebibyte, PriorityCall), txn.ErrOverloaded)
		time.Sleep(StallTimeout)
		require.Empty(t, getEvicted(), "nothing is evicted until its space is needed")
		waiters[0].BeginWait(nil)
		waiters[1].EndWait()
		require.NoError(t, large.Add(2*mebibyte, PriorityCall))
		require.Equal(t, []int{2}, getEvicted())

		require.False(t, waiters[2].EndWait())
		waiters[2].Force(-mebibyte)
		require.ErrorIs(t, waiters[2].Add(1, PriorityCall), txn.ErrOverloaded)
		for _, reservation := range append(waiters, large) {
			reservation.Release()
		}
		require.Zero(t, b.GetUsedBytes()+b.waitingBytes)
	})
}

func TestSmallRequestEvictsAtOnceWhileAQuarterWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(16 * mebibyte)
		_, getEvicted := addWaiters(t, b, 3)
		callCount := 0
		for b.NewReservation().Add(CallBytes, PriorityFirstCall) == nil {
			callCount++
		}
		require.Equal(t, []int{0}, getEvicted())
		require.Equal(t, 8*mebibyte/CallBytes, callCount)
	})
}

func TestChargeReservesInSteps(t *testing.T) {
	b := New(16 * mebibyte)
	charge := b.NewCharge()
	require.NoError(t, charge.Add(StepBytes))
	require.Nil(t, charge.reservation)
	require.NoError(t, charge.Add(StepBytes+1))
	require.EqualValues(t, 2*StepBytes, b.GetUsedBytes())

	var backlog Backlog
	backlog.Take(&charge, b, 5*StepBytes)
	require.EqualValues(t, 4*StepBytes, b.GetUsedBytes())
	require.EqualValues(t, 4*StepBytes, b.waitingBytes)
	backlog.Set(b, 0)
	require.Zero(t, b.GetUsedBytes())
}
