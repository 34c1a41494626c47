//go:build unix

package test

import (
	"bufio"
	"errors"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
)

// The node cannot tell its own cluster behind retired addresses from another cluster that reuses one of them.
func TestKnownIssueNodeWithRetiredAddressesDoesNotStart(t *testing.T) {
	t.Parallel()
	addresses := []string{seqkvtest.StartCluster(t).StoreAddresses[0]}
	for range 2 {
		retired, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer retired.Close()
		addresses = append(addresses, retired.Addr().String())
	}
	node := exec.CommandContext(newTimeoutContext(t, harness.RecoveryTimeout), getBinary(t),
		"node", "--listen", "127.0.0.1:0", "--stores", strings.Join(addresses, ","))
	log, err := node.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	for lines := bufio.NewScanner(log); lines.Scan(); {
		var symptom error
		if strings.Contains(lines.Text(), "list only current stores") {
			symptom = errors.New(lines.Text())
		} else if !strings.Contains(lines.Text(), "node is serving") {
			continue
		}
		knownissue.ExpectFailure(t, "node-with-retired-addresses", symptom)
		return
	}
	t.Fatal("the node has neither started nor logged why it waits")
}
