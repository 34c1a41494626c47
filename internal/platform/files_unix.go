//go:build unix

package platform

import (
	"math"
	"syscall"
)

// GetOpenFileLimit returns how many files the process may open, or 0 if that is unknown. The Go
// runtime has already raised the soft limit to the hard one.
func GetOpenFileLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0
	}
	return int(min(limit.Cur, math.MaxInt32))
}
