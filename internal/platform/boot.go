package platform

import "time"

// BootClock is a reading of a monotonic clock that outlives processes. Two readings with the same
// nonzero ID are of the same clock.
type BootClock struct {
	ID     uint64
	Uptime time.Duration
}

// ReadBootClock returns the zero BootClock where the system has none. Tests replace it to simulate machines.
var ReadBootClock = readBootClock
