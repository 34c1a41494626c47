package devcluster

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/platform"
)

// ListCPUs returns the CPUs that this process may use.
func ListCPUs() (cpus []int) {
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

// SetAffinity restricts this process and its future children to cpus, unless cpus is empty.
func SetAffinity(cpus []int) {
	platform.VisitThreads(func(threadID int) { setThreadAffinity(threadID, cpus) })
}

// setThreadAffinity restricts one thread, or the calling one for 0, unless cpus is empty.
func setThreadAffinity(threadID int, cpus []int) {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	// This fails for an empty set and for a thread that has exited.
	_ = unix.SchedSetaffinity(threadID, &set)
}
