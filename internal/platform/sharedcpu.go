package platform

import "time"

// ForeignCPUMeter measures how many of this process's CPUs other processes use. Its zero value is ready to use.
type ForeignCPUMeter struct {
	lastTime    time.Time
	lastCPUTime time.Duration
}

// TakeSample returns the mean since the previous call, in cores. It returns zero at first, and where the system does
// not tell. The kernel counts in steps of up to 10 ms per CPU, so calls should be 100 ms apart or more.
func (m *ForeignCPUMeter) TakeSample() (busyCores float64) {
	cpuTime, isSupported := getForeignCPUTime()
	if !isSupported {
		return 0
	}
	now := time.Now()
	if !m.lastTime.IsZero() {
		busyCores = max(float64(cpuTime-m.lastCPUTime)/float64(now.Sub(m.lastTime)), 0)
	}
	m.lastTime, m.lastCPUTime = now, cpuTime
	return busyCores
}

// getForeignCPUTime returns a counter of the time that other processes have used on the CPUs of this one.
func getForeignCPUTime() (_ time.Duration, isSupported bool) {
	busyTime, _, isSupported := readMachineCPUTimes()
	return busyTime - ReadProcessCPUTime(), isSupported
}

// ReadProcessCPUTime returns the CPU time of this process, or zero where the system does not tell.
func ReadProcessCPUTime() time.Duration {
	cpuTime, _ := getCPUTime()
	return cpuTime
}

// ReadMachineCPUTimes returns counters of the time in which the CPUs of this process have run any work, and in which
// the hypervisor has withheld them. Both are zero where the system does not tell.
func ReadMachineCPUTimes() (busyTime, stealTime time.Duration) {
	busyTime, stealTime, _ = readMachineCPUTimes()
	return busyTime, stealTime
}
