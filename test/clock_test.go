//go:build unix

package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

func TestLoweredOutcomeRetentionTakesEffect(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[3].DB
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	for _, store := range cluster.Stores {
		store.Command = append(store.Command, "--outcome-retention", retention.String())
		require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}

	start := time.Now()
	transaction := &seqkv.Transaction{
		ID: db.NewID(), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 1}},
	}
	_, err := db.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		if _, err := db.Commit(ctx, transaction); !errors.Is(err, seqkv.ErrIDExpired) {
			return errors.Join(errors.New("the ID has not expired"), err)
		}
		return nil
	}))
	require.Greater(t, time.Since(start), retention-time.Second)
	require.Equal(t, "1", read(t, cluster.Clients[0], "gold").Items[0].Value)
}

func TestWrongClusterTimeIsReportedAndCorrected(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"three", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			cluster, _ := layouts[layout](t)
			setWallClocks := func(offset time.Duration) {
				for _, store := range cluster.Stores {
					require.NoError(t,
						cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.ClockOffset = offset }))
				}
			}
			waitForWarning := func(expected string) {
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					status, err := cluster.GetStatus(ctx)
					if err != nil {
						return err
					}
					actual := strings.Join(status.Warnings, "; ")
					if !strings.Contains(actual, expected) ||
						(expected == "" && strings.Contains(actual, "cluster time")) {
						return fmt.Errorf("warnings are %q, expected %q", actual, expected)
					}
					return nil
				}))
			}
			client := cluster.Clients[3]
			outcome := commit(t, client, newAdd("gold", 1))

			// Cluster time that is behind is corrected by a restart of all stores.
			setWallClocks(1000 * time.Hour)
			waitForWarning("behind the wall clock")
			killAll(cluster.Stores)
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			waitForWarning("")

			// Cluster time that is ahead slows down.
			setWallClocks(0)
			waitForWarning("ahead of the wall clock")
			require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
				offset := getMetric(t, cluster.Stores[0], "seqkv_store_clock_offset_seconds")
				if expected := (1000*time.Hour - time.Second).Seconds(); offset > expected || offset < expected-60 {
					return fmt.Errorf("offset is %f s, expected just below %f s", offset, expected)
				}
				return nil
			}))
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			require.Equal(t, outcome, commitWithID(t, client, outcome.ID, newAdd("gold", 1)))
		})
	}
}

// TestReturnOfCutOffStoreDoesNotStepClusterTime cuts off the only store whose wall clock is not behind.
func TestReturnOfCutOffStoreDoesNotStepClusterTime(t *testing.T) {
	t.Parallel()
	const partitionDuration, maxLoss = 10 * time.Second, 500 * time.Millisecond
	cluster := startCluster(t, harness.Options{})
	for _, store := range cluster.Stores[1:] {
		require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.ClockOffset = -time.Hour }))
	}
	defer cluster.Network.AddRule(harness.NewIsolationRule(cluster.Stores[0].Name))()
	time.Sleep(partitionDuration)
	// What the others lose is the step at the end of the partition.
	offset := getMetric(t, cluster.Stores[1], "seqkv_store_clock_offset_seconds")
	require.InDelta(t, time.Hour.Seconds(), offset, maxLoss.Seconds())
}

// restartUnderClockOffset kills every store, and starts them with offset on their wall clocks.
func restartUnderClockOffset(t *testing.T, cluster *harness.Cluster, offset time.Duration, bootCount uint64) {
	killAll(cluster.Stores)
	for _, store := range cluster.Stores {
		require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) {
			s.ClockOffset, s.BootCount = offset, bootCount
		}))
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
}

func TestStartUnderFastClocksExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"three", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			client, stores := cluster.Clients[0], strings.Join(cluster.StoreAddresses, ",")
			put := func(key, ttl string) {
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					_, err := cluster.RunCommand(ctx, "put", key, "v", "--ttl", ttl, "--endpoint",
						cluster.Nodes[0].Address)
					return err
				}))
			}
			waitForExpiry := func(key string) {
				require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
					if read(t, client, key).Items[0].Exists {
						return fmt.Errorf("key %q has not expired", key)
					}
					return nil
				}))
			}
			put("listing", "1h")
			expected := read(t, client, "listing").Items[0]
			// The second start follows a reboot of every store machine.
			for bootCount := range uint64(2) {
				restartUnderClockOffset(t, cluster, time.Duration(bootCount+1)*100*time.Hour, bootCount)
				put("lock", "100ms")
				waitForExpiry("lock")
				require.Equal(t, expected, read(t, client, "listing").Items[0])
			}

			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				status, err := cluster.GetStatus(ctx)
				if err == nil && !strings.Contains(fmt.Sprint(status.Warnings), "seqkv clock advance") {
					err = fmt.Errorf("warnings are %q", status.Warnings)
				}
				return err
			}))
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				_, err := cluster.RunCommand(ctx, "clock", "advance", "--stores", stores)
				return err
			}))
			waitForExpiry("listing")
		})
	}
}

// TestOutageDelaysDeadlinesButNotCommitTimes reboots all stores after an hour, while a key has a deadline.
func TestOutageDelaysDeadlinesButNotCommitTimes(t *testing.T) {
	t.Parallel()
	const outage = time.Hour
	for _, layout := range []string{"three", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			ctx, db := newTimeoutContext(t, 3*time.Minute), cluster.Clients[3].DB
			put := func(key string, options ...seqkv.PutOption) (outcome *seqkv.Outcome) {
				require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) (err error) {
					outcome, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
						tx.Put([]byte(key), nil, options...)
						return nil
					})
					return err
				}))
				return outcome
			}
			put("session", seqkv.WithTTL(outage/2))
			restartUnderClockOffset(t, cluster, outage, 1)
			directory := filepath.Join(cluster.GetDirectory(), "archive")
			startArchiver(t, cluster, directory, "24h")
			waitForArchivedVersion(t, cluster, directory, 1)

			start := time.Now().Add(outage)
			included := put("included")
			require.WithinRange(t, time.UnixMicro(included.CommitTime),
				start.Add(-time.Minute), time.Now().Add(outage+time.Minute))
			stored, err := db.GetOutcome(ctx, included.ID)
			require.NoError(t, err)
			require.Equal(t, included, stored)
			watcher, err := db.Watch(ctx, seqkv.WatchRequest{
				Prefix: []byte("included"), AfterVersion: included.Version - 1, HasAfterVersion: true,
			})
			require.NoError(t, err)
			defer watcher.Close()
			event := &seqkv.Event{}
			for len(event.Changes) == 0 {
				event, err = watcher.Next(ctx)
				require.NoError(t, err)
			}
			require.Equal(t, included.CommitTime, event.CommitTime)
			require.Greater(t, event.ExpiryClockLag, (outage - time.Minute).Microseconds())

			excluded := put("excluded")
			waitForArchivedVersion(t, cluster, directory, excluded.Version)
			untilTime := time.UnixMicro(excluded.CommitTime - 1).UTC().Format(time.RFC3339Nano)
			output, err := cluster.RunCommand(ctx, "restore", "--verify-only", "--json", "--from", directory,
				"--until-time", untilTime)
			require.NoError(t, err)
			var summary struct{ Version uint64 }
			require.NoError(t, json.Unmarshal(output, &summary))
			require.Equal(t, excluded.Version-1, summary.Version)
			require.True(t, read(t, cluster.Clients[0], "session").Items[0].Exists)
		})
	}
}

// TestExpiryClockRunsOnWhileAnyStoreDoes restarts the stores in turn while nothing commits, and then starts a
// sequencer on another machine.
func TestExpiryClockRunsOnWhileAnyStoreDoes(t *testing.T) {
	t.Parallel()
	const outageDuration = 4 * time.Second
	for _, layout := range []string{"three-node", "postgres-node"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			client := cluster.Clients[3]
			putRows(t, client.DB, "lock/", 1, nil, client.DB.NewID().Time()+time.Hour.Microseconds())
			killAll(cluster.Nodes)
			controlDirectory := t.TempDir()
			require.NoError(t, faultfs.WriteSettings(controlDirectory, faultfs.Settings{BootCount: 1}))
			for _, node := range cluster.Nodes {
				node.Environment = append(node.Environment, faultfs.DirectoryVariable+"="+controlDirectory)
			}
			time.Sleep(outageDuration)
			for _, store := range cluster.Stores {
				store.Kill()
				require.NoError(t, store.Start())
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					_, err := store.Fetch(ctx, "/readyz")
					return err
				}))
			}
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			lag := getMetric(t, getStatus(t, cluster).sequencer, "seqkv_sequencer_commit_clock_lag_seconds")
			require.Less(t, lag, outageDuration.Seconds()/2)
		})
	}
}

// TestReturnOfStoreWithLaterClusterTimeExpiresNothingEarly pauses one store while the others restart under wall
// clocks that are behind, so that their cluster time loses the outage. That store returns during their next restart.
func TestReturnOfStoreWithLaterClusterTimeExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	const outageDuration = 4 * time.Second
	for _, layout := range []string{"sharded", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			db, lastIndex := cluster.Clients[3].DB, len(cluster.Stores)-1
			paused, others := cluster.Stores[lastIndex], cluster.Stores[:lastIndex]
			startOthers := func(bootCount uint64) {
				for _, store := range others {
					require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) {
						s.ClockOffset, s.BootCount = -time.Hour, bootCount
					}))
					require.NoError(t, store.Start())
				}
			}
			putDeadline := func(key string) (expireTime int64) {
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
						tx.Put([]byte(key), nil, seqkv.WithTTL(time.Hour))
						return nil
					})
					if err != nil {
						return err
					}
					response, err := db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
					if err == nil {
						expireTime = response.Entries[0].ExpireTime
					}
					return err
				}))
				return expireTime
			}
			require.NoError(t, harness.SendSignal(paused, syscall.SIGSTOP))
			killAll(slices.Concat(cluster.Nodes, others))
			time.Sleep(outageDuration)
			startOthers(1)
			putDeadline("lock/0")
			start := time.Now()
			firstDeadline := putDeadline("lock/1")
			killAll(others)
			require.NoError(t, harness.SendSignal(paused, syscall.SIGCONT))
			startOthers(2)
			clockAdvance := time.Duration(putDeadline("lock/2")-firstDeadline) * time.Microsecond
			require.Less(t, clockAdvance, time.Since(start)+outageDuration/4)
		})
	}
}

// TestStoreThatMissedFailoverDelaysNoDeadline pauses the preferred sequencer. Its successor commits, and is then paused
// too. The first store returns and gets the lease again. Each store has its own boot clock.
func TestStoreThatMissedFailoverDelaysNoDeadline(t *testing.T) {
	t.Parallel()
	const outageDuration = 6 * time.Second
	for _, layout := range []string{"three", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			preferred, successor := cluster.Stores[0], cluster.Stores[1]
			for _, node := range cluster.Nodes {
				node.Command = append(node.Command, "--priority", "0")
				require.NoError(t, node.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
			}
			for index, store := range cluster.Stores {
				store.Command = append(store.Command, "--sequencer-priority", fmt.Sprint(max(2-index, 0)))
				require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.BootCount = uint64(index) }))
				require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
			}
			waitForPreferredSequencer := func() {
				require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
					status, err := cluster.GetStatus(ctx)
					if err == nil && status.Sequencer != preferred.Name {
						err = fmt.Errorf("the sequencer is %q", status.Sequencer)
					}
					return err
				}))
				require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			}
			waitForPreferredSequencer()
			db := cluster.Clients[3].DB
			putRows(t, db, "lock/", 1, nil, db.NewID().Time()+time.Hour.Microseconds())
			require.NoError(t, harness.SendSignal(preferred, syscall.SIGSTOP))
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			require.NoError(t, harness.SendSignal(successor, syscall.SIGSTOP))
			defer func() { require.NoError(t, harness.SendSignal(successor, syscall.SIGCONT)) }()
			time.Sleep(outageDuration)
			require.NoError(t, harness.SendSignal(preferred, syscall.SIGCONT))
			waitForPreferredSequencer()
			lag := getMetric(t, preferred, "seqkv_sequencer_commit_clock_lag_seconds")
			t.Logf("lag: %g s", lag)
			require.Less(t, lag, outageDuration.Seconds()/2)
		})
	}
}
