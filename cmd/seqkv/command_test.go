package main

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runMainVariable makes the test binary act as the seqkv command.
const runMainVariable = "RUN_SEQKV_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	m.Run()
}

// runner runs seqkv commands with extra environment variables.
type runner struct {
	t           *testing.T
	environment []string
	stdin       string
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func newRunner(t *testing.T, environment ...string) runner {
	return runner{t: t, environment: environment}
}

func (r runner) withStdin(stdin string) runner {
	r.stdin = stdin
	return r
}

func (r runner) newProcess(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), program, arguments...)
	// The race detector otherwise sleeps for 1 s at every exit.
	command.Env = append(append(os.Environ(), runMainVariable+"=1", "GORACE=atexit_sleep_ms=0"), r.environment...)
	command.Stdin = strings.NewReader(r.stdin)
	return command
}

func (r runner) runProgram(program string, arguments ...string) commandResult {
	command := r.newProcess(program, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.NotNil(r.t, command.ProcessState, err)
	return commandResult{exitCode: command.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()}
}

// requireExit runs seqkv, checks its exit code, and returns its standard output followed by its standard error.
func (r runner) requireExit(expectedCode int, arguments ...string) string {
	r.t.Helper()
	result := r.runProgram(os.Args[0], arguments...)
	require.Equal(r.t, expectedCode, result.exitCode, "%q: %s%s", arguments, result.stdout, result.stderr)
	return result.stdout + result.stderr
}
