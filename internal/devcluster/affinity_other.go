//go:build !linux

package devcluster

import "errors"

// ListCPUs returns nil on this platform.
func ListCPUs() []int { return nil }

// SetAffinity does nothing on this platform.
func SetAffinity([]int) {}

// ListCPUs returns nil on this platform.
func (*Child) ListCPUs() []int { return nil }

// SetAffinity returns an error on this platform.
func (*Child) SetAffinity([]int) error { return errors.New("CPU affinity needs Linux") }

func setThreadAffinity(int, []int) {}
