package resp_test

import (
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/seqkvtest"
)

func runProgram(t *testing.T, input string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestStockClients(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	_, port, _ := net.SplitHostPort(cluster.RESPEndpoint)

	t.Run("valkey-cli", func(t *testing.T) {
		program := findProgram(t, "valkey-cli")
		for _, protocol := range []string{"-2", "-3"} {
			input := "SET cli/a 5\nWATCH cli/a\nMULTI\nINCRBY cli/a 2\nGET cli/a\nEXEC\n"
			require.Equal(t, "OK\nOK\nOK\nQUEUED\nQUEUED\n7\n7\n", runProgram(t, input, program, "-p", port, protocol))
		}
		output := runProgram(t, strings.Repeat("INCR cli/b\r\n", 20000), program, "-p", port, "--pipe")
		require.Contains(t, output, "errors: 0, replies: 20000")
		require.Equal(t, "cli/a\ncli/b\n", runProgram(t, "", program, "-p", port, "--scan", "--pattern", "cli/*"))
	})

	t.Run("valkey-cli with TLS and a token", func(t *testing.T) {
		program := findProgram(t, "valkey-cli")
		policy, _ := frontendtest.NewPolicy(t, "read-write "+writerToken)
		directory := addIdentity(t, &policy)
		_, port, _ := net.SplitHostPort(startServer(t, policy, cluster.DB).address)
		require.Equal(t, "1\n", runProgram(t, "", program, "-p", port, "--tls", "--cacert",
			filepath.Join(directory, "ca.crt"), "--no-auth-warning", "-a", writerToken, "INCR", "cli/tls"))
	})

	t.Run("valkey-benchmark", func(t *testing.T) {
		output := runProgram(t, "", findProgram(t, "valkey-benchmark"), "-p", port,
			"-t", "ping,set,get,incr,mset", "-n", "3200", "-c", "8", "-P", "16", "--csv")
		require.NotContains(t, strings.ToLower(output), "error")
		require.NotContains(t, output, "WARNING")
		require.Equal(t, "$3200", connect(t, cluster.RESPEndpoint).call("GET counter:__rand_int__"))
	})

	t.Run("redis-py", func(t *testing.T) {
		// Debian's python3-redis is installed for this interpreter, which need not be first in PATH.
		const python = "/usr/bin/python3"
		skipUnlessRequired(t, exec.Command(python, "-c", "import redis").Run())
		require.Equal(t, "ok\n", runProgram(t, "", python, "testdata/redis_py.py", port))
	})

	t.Run("hiredis", func(t *testing.T) {
		compiler, binary := findProgram(t, "cc"), filepath.Join(t.TempDir(), "hiredis")
		skipUnlessRequired(t, exec.Command(compiler, "-E", "-include", "hiredis/hiredis.h", "-xc", "-").Run())
		runProgram(t, "", compiler, "-Wall", "-Werror", "-o", binary, "testdata/hiredis.c", "-lhiredis")
		require.Equal(t, "COMMITTED 90 10\n", runProgram(t, "", binary, port))
	})
}
