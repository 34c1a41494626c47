//go:build !linux

package platform

import "time"

func getCPUTime() (_ time.Duration, isSupported bool) { return 0, false }

func readMachineCPUTimes() (busyTime, stealTime time.Duration, isSupported bool) { return 0, 0, false }

// SetDefaultNice has no effect on this system.
func SetDefaultNice(int) {}
