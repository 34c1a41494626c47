//go:build !linux

package devcluster

import (
	"os"
	"os/exec"
)

// bindToParent does nothing: without a parent-death signal, the child stays in the parent's process
// group so that a terminal's signals reach it.
func bindToParent(*exec.Cmd) {}

// findByCommand finds nothing, because a process cannot be identified safely without pidfds.
func findByCommand([]string) []*os.Process { return nil }
