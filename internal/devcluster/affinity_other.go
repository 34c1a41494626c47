//go:build !linux

package devcluster

// ListCPUs returns nil on this platform.
func ListCPUs() []int { return nil }

// SetAffinity does nothing on this platform.
func SetAffinity([]int) {}

func setThreadAffinity(int, []int) {}
