package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The benchmarks run three replicas in one process, on loopback sockets and on the disk of TMPDIR.

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for name, fraction := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
		b.ReportMetric(float64(durations[int(fraction*float64(len(durations)-1))].Microseconds()), name)
	}
}

// BenchmarkCommit times entries from Propose to Apply on the leader, with compaction.
func BenchmarkCommit(b *testing.B) {
	const compactionBytes = 128 << 20
	for _, load := range []struct{ entryBytes, inflightCount int }{
		{1 << 10, 1}, {40 << 10, 1}, {1 << 10, 64}, {40 << 10, 16},
	} {
		b.Run(fmt.Sprintf("bytes=%d/inflight=%d", load.entryBytes, load.inflightCount), func(b *testing.B) {
			c := startCluster(b, 3, useRealDisk(b, 0))
			leader, data := c.waitForLeader(), make([]byte, load.entryBytes)
			var starts []time.Time
			var durations []time.Duration
			b.SetBytes(int64(load.entryBytes))
			for b.Loop() {
				starts = append(starts, time.Now())
				index, _, err := leader.Propose(data)
				require.NoError(b, err)
				if len(starts) < load.inflightCount {
					continue
				}
				_, _, err = leader.machine.waitForIndex(c.ctx, index+1-uint64(load.inflightCount))
				require.NoError(b, err)
				durations = append(durations, time.Since(starts[len(durations)]))
				if period := compactionBytes / load.entryBytes; len(starts)%period == 0 {
					for _, replica := range c.replicas {
						require.NoError(b, replica.Compact(index-uint64(period/2), make([]byte, 4)))
					}
				}
			}
			reportPercentiles(b, durations)
		})
	}
}

// BenchmarkLeaderChange times the events of a restart until the next commit.
func BenchmarkLeaderChange(b *testing.B) {
	c := startCluster(b, 3, useRealDisk(b, 0))
	events := map[string]func(*testReplica){
		"transfer": func(leader *testReplica) { require.NoError(b, leader.TransferLeadership(c.ctx, "")) },
		"stop":     func(leader *testReplica) { leader.stop(ErrClosed) },
	}
	for name, inject := range events {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				leader, start := c.waitForLeader(), time.Now()
				inject(leader)
				c.commitEntries(1, 100)
				durations = append(durations, time.Since(start))
				c.stopReplica(leader)
				c.startReplica(leader)
				c.waitUntilReady(c.replicas...)
			}
			reportPercentiles(b, durations)
		})
	}
}

// BenchmarkRestart times a follower from Open until it votes again.
func BenchmarkRestart(b *testing.B) {
	for _, logBytes := range []int{1 << 20, 512 << 20} {
		b.Run(fmt.Sprintf("log=%dMiB", logBytes>>20), func(b *testing.B) {
			c := startCluster(b, 3, useRealDisk(b, 0))
			c.requireEntry(c.commitEntries(logBytes>>18, 1<<18), c.replicas...)
			follower := c.getFollowers()[0]
			var durations []time.Duration
			for b.Loop() {
				c.stopReplica(follower)
				start := time.Now()
				c.startReplica(follower)
				c.waitUntil(func() error {
					if follower.GetStatus().Role == RoleRecovering {
						return ErrNotLeader
					}
					return nil
				})
				durations = append(durations, time.Since(start))
			}
			reportPercentiles(b, durations)
		})
	}
}

// BenchmarkReplay times a restarted follower until it has applied a log of 256 MiB.
func BenchmarkReplay(b *testing.B) {
	const entryBytes, entryCount = 4 << 10, 64 << 10
	c := startCluster(b, 3, useRealDisk(b, 0))
	for leader, count := c.waitForLeader(), 0; count < entryCount; count++ {
		c.waitUntil(func() error {
			_, _, err := leader.Propose(make([]byte, entryBytes))
			return err
		})
	}
	last, follower := c.commitEntries(1, 1), c.getFollowers()[0]
	c.requireEntry(last, c.replicas...)
	var durations []time.Duration
	for b.Loop() {
		c.stopReplica(follower)
		c.startReplica(follower)
		start := time.Now()
		_, _, err := follower.machine.waitForIndex(c.ctx, last.index)
		require.NoError(b, err)
		durations = append(durations, time.Since(start))
	}
	reportPercentiles(b, durations)
}
