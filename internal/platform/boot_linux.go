package platform

import (
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

func readBootClock() BootClock {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// A time namespace shifts the clock. The file is absent if the kernel has none.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	var uptime unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) != nil {
		return BootClock{}
	}
	return BootClock{ID: xxh3.Hash(append(bootID, offsets...)), Uptime: time.Duration(uptime.Nano())}
}
