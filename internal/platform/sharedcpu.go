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
