package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// bindToParent makes the kernel kill the child when its parent dies. A separate process group keeps
// a terminal's SIGINT from reaching the child before the parent stops it.
func bindToParent(command *exec.Cmd) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid = true
	if command.SysProcAttr.Pdeathsig == 0 {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
}

// findByCommand returns the processes of this user and network namespace whose command line is
// exactly command. The handles are pidfds, so a reused PID is never signaled.
func findByCommand(command []string) []*os.Process {
	expected := strings.Join(command, "\x00") + "\x00"
	namespace, _ := os.Readlink("/proc/self/ns/net")
	isMatch := func(directory string) bool {
		if actual, _ := os.ReadFile(directory + "/cmdline"); string(actual) != expected {
			return false
		}
		info, err := os.Stat(directory)
		actualNamespace, _ := os.Readlink(directory + "/ns/net")
		return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() && actualNamespace == namespace
	}
	var matches []*os.Process
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		pid, err := strconv.Atoi(filepath.Base(directory))
		if err != nil || !isMatch(directory) {
			continue
		}
		// The second comparison detects a PID that was reused before the handle was opened.
		if process, err := os.FindProcess(pid); err == nil && isMatch(directory) {
			matches = append(matches, process)
		}
	}
	return matches
}
