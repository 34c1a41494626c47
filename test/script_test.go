//go:build unix

package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
)

// ledgerSource numbers its calls in a long value, and reports a long value that plain puts write.
const ledgerSource = `
local ledger = cjson.decode(seqkv.get(KEYS[1]) or '{"number_of_entries_so_far":0}')
ledger.number_of_entries_so_far = ledger.number_of_entries_so_far + 1
seqkv.put(KEYS[1], cjson.encode(ledger))
local entry = ledger.number_of_entries_so_far .. " " .. (seqkv.get(KEYS[2]) or "")
seqkv.append(KEYS[3], entry)
if ARGV[1] == "reject" then seqkv.reject(entry) end
return entry`

// ledgerRun records the final outcome of each transaction.
type ledgerRun struct {
	mutex    sync.Mutex
	outcomes []*seqkv.Outcome
}

// submit resends a transaction through each of the clients until it has an outcome.
func (r *ledgerRun) submit(ctx context.Context, cluster *harness.Cluster, index int) error {
	transaction := &seqkv.Transaction{ID: cluster.Clients[index%len(cluster.Clients)].DB.NewID()}
	if index%5 == 0 {
		put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte("tenant/notice"), Value: []byte(transaction.ID.String())}
		transaction.Mutations = []seqkv.Mutation{put}
	} else {
		transaction.Script = &seqkv.Script{
			Source: ledgerSource, Keys: [][]byte{[]byte("a/ledger"), []byte("tenant/notice"), []byte("z/entry/")},
			Arguments: [][]byte{[]byte(map[bool]string{true: "reject"}[index%7 == 0])},
		}
	}
	return harness.WaitUntil(ctx, func(ctx context.Context) error {
		index++
		outcome, err := cluster.Clients[index%len(cluster.Clients)].DB.Commit(ctx, transaction)
		if err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.outcomes = append(r.outcomes, outcome)
		}
		return err
	})
}

// getExpectedRows checks the results against serial execution, and returns the rows that it leaves.
func (r *ledgerRun) getExpectedRows(t *testing.T) (rows map[string]string, lastVersion uint64) {
	rows, entryCount := map[string]string{}, 0
	slices.SortFunc(r.outcomes, func(a, b *seqkv.Outcome) int { return int(a.Version) - int(b.Version) })
	for _, outcome := range r.outcomes {
		if outcome.Status != seqkv.StatusCommitted {
			continue
		}
		if lastVersion = outcome.Version; outcome.Script == nil {
			rows["tenant/notice"] = outcome.ID.String()
			continue
		}
		entryCount++
		entry := fmt.Sprint(entryCount, " ", rows["tenant/notice"])
		require.Equal(t, entry, string(outcome.Script.Result), "version %d", outcome.Version)
		rows["a/ledger"] = fmt.Sprintf(`{"number_of_entries_so_far":%d}`, entryCount)
		rows[fmt.Sprintf("z/entry/%020d", outcome.Version)] = entry
	}
	require.Positive(t, entryCount)
	return rows, lastVersion
}

// check requires cluster to have the expected rows, and to repeat a sample of the outcomes.
func (r *ledgerRun) check(t *testing.T, cluster *harness.Cluster, expected map[string]string) {
	db, actual := cluster.Clients[0].DB, map[string]string{}
	for _, prefix := range []string{"a/ledger", "tenant/notice", "z/entry/"} {
		for keyRange, hasMore := seqkv.PrefixRange([]byte(prefix)), true; hasMore; {
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				page, err := db.Scan(ctx, seqkv.ScanRequest{Start: keyRange.Start, End: keyRange.End})
				if err == nil {
					for _, item := range page.Entries {
						actual[string(item.Key)] = string(item.Value)
					}
					keyRange.Start, hasMore = page.ContinueKey, page.More
				}
				return err
			}))
		}
	}
	require.Equal(t, expected, actual)
	for index := 0; index < len(r.outcomes); index += 1 + len(r.outcomes)/100 {
		if outcome := r.outcomes[index]; outcome.Version != 0 {
			var stored *seqkv.Outcome
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
				stored, err = db.LookupOutcome(ctx, outcome.ID)
				return err
			}))
			require.Equal(t, outcome, stored)
		}
	}
}

// TestScriptsUnderFaults requires each script to run once, on the latest values, and a restore of the archive to have
// the same rows and outcomes.
func TestScriptsUnderFaults(t *testing.T) {
	t.Parallel()
	const workerCount = 8
	// The archiver needs the whole change feed, which the short log of shardedOptions does not retain.
	options := shardedOptions
	options.StoreFlags = nil
	for name, start := range map[string]layout{
		"three" + nodeSequencerSuffix: layouts["three"+nodeSequencerSuffix],
		"postgres":                    layouts["postgres"],
		"sharded":                     newBundledLayout(options),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := start(t)
			directory := filepath.Join(cluster.GetDirectory(), "archive")
			startArchiver(t, cluster, directory, "24h")
			waitForArchivedVersion(t, cluster, directory, 0)
			var run ledgerRun
			var workers errgroup.Group
			var isStopped atomic.Bool
			stop := func() error { isStopped.Store(true); return workers.Wait() }
			defer func() { _ = stop() }()
			for worker := range workerCount {
				workers.Go(func() (err error) {
					for index := worker; err == nil && !isStopped.Load(); index++ {
						err = run.submit(t.Context(), cluster, index)
					}
					return err
				})
			}
			injector := harness.NewInjector(cluster, 1)
			require.NoError(t, injector.RunRound(t.Context(), harness.Kill.WithTarget(faultplan.Sequencer)))
			for range 3 {
				require.NoError(t, injector.RunRound(t.Context(), injector.PickFaults(harness.ProcessFaults)...))
			}
			require.NoError(t, stop())
			t.Logf("%d transactions, faults %v", len(run.outcomes), injector.Counts)
			expected, lastVersion := run.getExpectedRows(t)
			run.check(t, cluster, expected)

			waitForArchivedVersion(t, cluster, directory, lastVersion)
			target, _ := layouts["three"](t)
			_, err := target.RunCommand(t.Context(), "restore", "--from", directory,
				"--until-version", fmt.Sprint(lastVersion), "--stores", strings.Join(target.StoreAddresses, ","))
			require.NoError(t, err)
			run.check(t, target, expected)
		})
	}
}

// A node of protocol version 5 must not commit the rest of a transaction whose script it does not know.
func TestScriptsAreRefusedUntilFinalization(t *testing.T) {
	t.Parallel()
	c := startRelease(t, lastVersion5Release, harness.Options{})
	runScript := func(ctx context.Context, db *seqkv.DB) error {
		_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			tx.Put([]byte("receipt"), nil)
			tx.SetScript(seqkv.Script{Source: "return 1"})
			return nil
		})
		return err
	}
	require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
	for _, client := range c.Clients {
		require.ErrorIs(t, runScript(t.Context(), client.DB), seqkv.ErrInvalidArgument)
	}
	require.False(t, read(t, c.Clients[0], "receipt").Items[0].Exists)
	c.swapBinary(c.newBinary, c.GetProcesses()...)
	require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
	require.ErrorContains(t, runScript(t.Context(), c.Clients[0].DB), "a script requires cluster version 6")
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		_, err := c.finalize()
		return err
	}))
	for _, client := range c.Clients {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error { return runScript(ctx, client.DB) }))
	}
}
