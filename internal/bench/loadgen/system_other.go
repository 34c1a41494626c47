//go:build !linux

package loadgen

import (
	"os"
	"time"
)

func createSharedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "seqkv-ledger")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// arrivalTimer is a runtime timer. kqueue has nanosecond timeouts, so it is precise enough.
type arrivalTimer struct {
	timer       *time.Timer
	interrupted chan struct{}
}

func newArrivalTimer() (*arrivalTimer, error) {
	return &arrivalTimer{timer: time.NewTimer(time.Hour), interrupted: make(chan struct{}, 1)}, nil
}

// waitUntil blocks until deadline or interrupt. It may return early.
func (t *arrivalTimer) waitUntil(deadline Time) {
	t.timer.Reset(min(deadline.Sub(Now()), time.Hour))
	select {
	case <-t.timer.C:
	case <-t.interrupted:
	}
}

// interrupt ends the current or the next wait.
func (t *arrivalTimer) interrupt() {
	select {
	case t.interrupted <- struct{}{}:
	default:
	}
}

func (t *arrivalTimer) close() { t.timer.Stop() }
