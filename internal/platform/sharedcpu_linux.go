package platform

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readMachineCPUTimes() (busyTime, stealTime time.Duration, isSupported bool) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0, false
	}
	stat, err := fs.Stat()
	var busySeconds, stealSeconds float64
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			stealSeconds += cpu.Steal
		}
	}
	return time.Duration(busySeconds * float64(time.Second)), time.Duration(stealSeconds * float64(time.Second)), err == nil
}
