package bench

import (
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listCPUs returns the CPUs that this process may use.
func listCPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := range 8 * int(unsafe.Sizeof(set)) {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// setAffinity restricts this process and its future children to cpus, unless cpus is empty.
func setAffinity(cpus []int) {
	if len(cpus) == 0 {
		return
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	// The second pass covers threads that were created during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if threadID, err := strconv.Atoi(thread.Name()); err == nil {
				// This fails only for a thread that has exited.
				_ = unix.SchedSetaffinity(threadID, &set)
			}
		}
	}
}
