package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func countQuarantinedFiles(t *testing.T, replica *testReplica) int {
	names, err := replica.memory.List(replica.config.Dir)
	require.NoError(t, err)
	return strings.Count(strings.Join(names, " "), ".quarantined")
}

func TestDamagedLogIsKeptUntilTheReplicaHasRecovered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallCache)
	last := c.commitEntries(20, 1000)
	c.requireEntry(last, c.replicas...)
	damaged, absent := c.replicas[0], c.replicas[1]
	c.stopReplica(absent)
	c.stopReplica(damaged)
	corruptFiles(t, damaged.memory, damaged.config.Dir, func(data []byte) []byte {
		data[0] ^= 1
		return data
	})
	c.startReplica(damaged)
	c.waitUntilAwaited(damaged, absent)
	require.Positive(t, countQuarantinedFiles(t, damaged))

	c.startReplica(absent)
	c.requireEntry(last, c.replicas...)
	c.waitUntil(func() error {
		if count := countQuarantinedFiles(t, damaged); count > 0 {
			return fmt.Errorf("%d files are still set aside", count)
		}
		return nil
	})
}
