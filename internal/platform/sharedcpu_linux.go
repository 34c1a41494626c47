package platform

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getForeignCPUTime returns a counter of the time that other processes have used on the CPUs of this one.
func getForeignCPUTime() (_ time.Duration, isSupported bool) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := fs.Stat()
	var busySeconds float64
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		}
	}
	ownTime, isSupported := getCPUTime()
	return time.Duration(busySeconds*float64(time.Second)) - ownTime, isSupported && err == nil
}
