//go:build !unix

package pgcluster

import "os/exec"

func (a *account) apply(*exec.Cmd) {}

func (s *Server) resume() {}
