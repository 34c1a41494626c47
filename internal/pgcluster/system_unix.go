//go:build unix

package pgcluster

import (
	"os/exec"
	"syscall"
)

// apply makes command run as a.
func (a *account) apply(command *exec.Cmd) {
	if a != nil {
		command.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Uid: uint32(a.userID), Gid: uint32(a.groupID)},
		}
	}
}

// resume continues a server that was paused with SIGSTOP.
func (s *Server) resume() { _ = s.Signal(syscall.SIGCONT) }
