//go:build !linux

package devcluster

import (
	"os"
	"os/exec"
)

// bindToParent does nothing: without a parent-death signal, the child stays in the parent's process
// group so that a terminal's signals reach it.
func bindToParent(*exec.Cmd) {}

// GetPhysicalMemoryBytes returns the memory that this process can use, or zero if it is unknown.
func GetPhysicalMemoryBytes() int64 { return 0 }

// findByCommand finds nothing, because a process cannot be identified safely without pidfds.
func findByCommand([]string) []*os.Process { return nil }
