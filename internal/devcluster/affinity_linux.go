package devcluster

import (
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/platform"
)

// ListCPUs returns the CPUs that this process may use.
func ListCPUs() []int { return listThreadCPUs(0) }

// ListCPUs returns the CPUs that c may use.
func (c *Child) ListCPUs() []int { return listThreadCPUs(c.GetPID()) }

func listThreadCPUs(threadID int) (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(threadID, &set) != nil {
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

// SetAffinity restricts the threads of c to cpus, unless cpus is empty.
func (c *Child) SetAffinity(cpus []int) error {
	threads, err := procfs.AllThreads(c.GetPID())
	for _, thread := range threads {
		setThreadAffinity(thread.PID, cpus)
	}
	return err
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
