package platform

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// defaultPriority is what getpriority(2) returns for a nice value of zero.
const defaultPriority = 20

func getCPUTime() (_ time.Duration, isSupported bool) {
	var cpuTime unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime)
	return time.Duration(cpuTime.Nano()), err == nil
}

// VisitThreads calls visit with the ID of each thread of this process, possibly twice. A setting that
// visit makes, and that new threads inherit, then holds for the whole process.
func VisitThreads(visit func(threadID int)) {
	// The second pass covers threads that were created during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if threadID, err := strconv.Atoi(thread.Name()); err == nil {
				visit(threadID)
			}
		}
	}
}

// SetDefaultNice gives this process the nice value, if it is permitted to and was started without one.
func SetDefaultNice(nice int) {
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid()); err == nil && priority == defaultPriority {
		VisitThreads(func(threadID int) { _ = unix.Setpriority(unix.PRIO_PROCESS, threadID, nice) })
	}
}
