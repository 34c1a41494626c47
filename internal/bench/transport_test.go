package bench_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench"
)

func TestEachTransportPassesItsCheckThroughNodeFailures(t *testing.T) {
	t.Parallel()
	for _, transport := range bench.Transports[1:] {
		report := runBench(t, "--transport="+transport, "--api-nodes=3", "--tls", "--workload=inventory",
			"--event=kill-sequencer,rolling-restart", "--event-duration=1s", nodeSequencerFlag)
		require.Equal(t, transport, report.Transport)
		require.Equal(t, "node-", report.Events[0].Trials[0].TargetNames[0][:5])
		if cpu := report.Usage.CPUMicroseconds; len(cpu) > 0 {
			for _, role := range []string{"clients", "nodes", "sequencer"} {
				require.Contains(t, cpu, role)
			}
		}
	}
}

func TestInvalidTransportFlagsAreRefused(t *testing.T) {
	for expected, flags := range map[string][]string{
		`--transport is "http"`:         {"--transport=http"},
		"other than embedded":           {"--api-nodes=2"},
		"both --stores and --api-nodes": {"--transport=dial", "--api-nodes=127.0.0.1:0"},
	} {
		_, err := runCommand(t, slices.Concat(smallRun, flags)...)
		require.ErrorContains(t, err, expected)
	}
}
