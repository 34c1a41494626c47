package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/cli/clitest"
	"github.com/seqkv/seqkv/internal/devcluster"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// smallRun has few players, so that conflicts occur. Later flags override these.
var smallRun = []string{
	"bench", "--json", "--nodes=3", "--players=500", "--duration=1s", "--warmup=0s", "--rate=200",
	"--store-memory-mib=256",
}

func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%w: %s", err, &standardError)
	}
	return output, nil
}

func decodeReport(t *testing.T, output []byte) *bench.Report {
	var report bench.Report
	require.NoError(t, json.Unmarshal(output, &report))
	return &report
}

func runBench(t *testing.T, arguments ...string) *bench.Report {
	output, err := runCommand(t, slices.Concat(smallRun, arguments)...)
	require.NoError(t, err)
	report := decodeReport(t, output)
	require.Equal(t, bench.CheckOK, report.Check)
	require.True(t, report.IsScanned)
	require.Positive(t, report.StateCounts["committed"])
	return report
}

// startStores returns a cluster without nodes and the flag that selects it.
func startStores(t *testing.T) (*devcluster.Cluster, string) {
	cluster, err := devcluster.Start(t.Context(),
		devcluster.Options{Binary: os.Args[0], Directory: t.TempDir(), StoreMemoryBytes: 256 << 20})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster, "--stores=" + strings.Join(cluster.StoreAddresses, ",")
}

func runTransaction(t *testing.T, cluster *devcluster.Cluster, function func(*seqkv.Txn) error) {
	db, err := seqkv.Open(t.Context(), seqkv.Config{StoreAddresses: cluster.StoreAddresses})
	require.NoError(t, err)
	_, err = db.RunTransaction(t.Context(), function)
	require.NoError(t, err)
	require.NoError(t, db.Close())
}

func TestEachWorkloadPassesItsCheck(t *testing.T) {
	t.Parallel()
	_, storesFlag := startStores(t)
	// The inventory workload renames keys, so it comes last.
	for _, name := range []string{
		workload.Trade, workload.TradeAll, workload.HotKey, workload.Mixed, workload.Market, workload.Documents,
		workload.Blobs, workload.Ranking, workload.Guild, workload.Bursts, workload.Inventory,
	} {
		nodesFlag := "--nodes-per-process=1"
		if name == workload.Guild {
			nodesFlag = "--nodes-per-process=3"
		}
		report := runBench(t, storesFlag, nodesFlag, "--workload="+name)
		require.Equal(t, name == workload.Mixed, report.StateCounts["read_only"] > 0)
		if name == workload.Bursts {
			require.Greater(t, report.Burst.TransactionCount, report.TransactionCount/2)
			require.Less(t, report.Burst.TransactionCount, report.TransactionCount)
		}
		if name == workload.Blobs {
			require.Equal(t, report.TransactionCount, report.Small.TransactionCount+report.Large.TransactionCount)
		}
	}
	_, err := runCommand(t, slices.Concat(smallRun, []string{storesFlag})...)
	require.ErrorContains(t, err, "the inventory workload has renamed")
}

// The check counts every version, so it also covers the commits of the soak client.
func TestSoakReportsTrend(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--workload=soak")
	require.Len(t, report.Trend, 1)
	require.Equal(t, report.TransactionCount, report.Trend[0].TransactionCount)
	require.Positive(t, report.Trend[0].DirectoryMegabytes)
}

func TestShardedRunWithTLSHasRequiredFieldsAndProfiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := runCommand(t, slices.Concat(smallRun,
		[]string{"--stores=4", "--tls", "--rate=100", nodeSequencerFlag, "--profile-dir=" + directory})...)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(output, &fields))
	for _, name := range []string{
		"committed_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms", "over_100ms", "failed", "conflict_rate",
	} {
		require.IsType(t, 0.0, fields[name], name)
	}
	require.Equal(t, []any{"ok", 4.0, true}, []any{fields["check"], fields["stores"], fields["tls"]})
	require.Len(t, fields["steps"], 2)
	for _, name := range []string{"sequencer.cpu", "store-4.cpu"} {
		require.FileExists(t, filepath.Join(directory, "100", name))
	}
}

// The planted bug is a lost update: a row returns to an earlier value, which is valid by itself.
func TestCheckFailsAfterALostUpdate(t *testing.T) {
	t.Parallel()
	cluster, storesFlag := startStores(t)
	runBench(t, storesFlag)
	runTransaction(t, cluster, func(tx *seqkv.Txn) error {
		// The first key whose counter a trade has changed gets its loaded value again.
		isReverted := false
		workload.GenerateRows(0, 500, func(key, loadedValue []byte) {
			if isReverted {
				return
			}
			item, err := tx.Get(t.Context(), key)
			require.NoError(t, err)
			counter, err := workload.ParseValue(key, item.Value)
			require.NoError(t, err)
			if loadedCounter, _ := workload.ParseValue(key, loadedValue); counter != loadedCounter {
				tx.Put(key, loadedValue)
				isReverted = true
			}
		})
		require.True(t, isReverted)
		return nil
	})
	output, err := runCommand(t, slices.Concat(smallRun, []string{storesFlag})...)
	require.ErrorContains(t, err, "exit status 1")
	require.Contains(t, decodeReport(t, output).Check, "failed: the counters sum to")
}

func TestLoadRefusesToOverwriteOtherData(t *testing.T) {
	t.Parallel()
	cluster, storesFlag := startStores(t)
	runTransaction(t, cluster, func(tx *seqkv.Txn) error {
		tx.Put([]byte("player/00000007/item/1"), []byte("sword"))
		return nil
	})
	_, err := runCommand(t, "load", storesFlag, "--players=500")
	require.ErrorContains(t, err, `key "player/00000007/item/1", which no benchmark wrote`)
}

// nodeSequencerFlag keeps the lease off the stores.
const nodeSequencerFlag = "--store-flag=--sequencer-priority=0"

// takeoverMilliseconds is the least silence after which a standby replaces the sequencer.
const takeoverMilliseconds = 300.0

// electionMilliseconds is the least time after which followers replace a silent store leader, and with it the
// sequencer in its process: the leader timeout less a heartbeat interval and a tick.
const electionMilliseconds = 340.0

func TestCheckStaysExactThroughEvents(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--event=kill-both,pause-sequencer,rolling-upgrade,overload", "--event-duration=1s",
		"--old-binary="+os.Args[0],
		nodeSequencerFlag)
	require.Len(t, report.Events, 4)
	require.Len(t, report.Events[0].Trials[0].TargetNames, 2)
	require.Greater(t, report.Events[1].Longest, takeoverMilliseconds,
		"a paused sequencer must stall commits until its standby takes over")
	require.Positive(t, report.ExcludedCount)
	require.Positive(t, report.EpochChangeCount)
	require.NotNil(t, report.Events[3].Trials[0].RecoverySeconds)
}

func TestSequencerInStoreLeaderIsOneTarget(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--event=kill-both,pause-sequencer", "--event-duration=1s")
	require.Len(t, report.Events[0].Trials[0].TargetNames, 1)
	require.Greater(t, report.Events[1].Longest, electionMilliseconds)
}

func TestSequencerNodeIsASeparateTarget(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--event=kill-both", "--event-duration=1s", "--sequencer-nodes=1")
	require.Len(t, report.Events[0].Trials[0].TargetNames, 2)
	require.Contains(t, report.Events[0].Trials[0].TargetNames, "node-1")
}

func TestCheckStaysExactWithBusySequencer(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--event=busy-sequencer", "--event-duration=1s", nodeSequencerFlag)
	require.Equal(t, "lasting", report.Events[0].Trials[0].Phases[1].Name)
	require.Positive(t, report.ExcludedCount)
}

// loginFlags give a storm that replaces half of the online players.
var loginFlags = []string{"--online-players=200", "--login-rate=2", "--storm-players=100"}

func TestLoginStormReportsPlayersAlreadyOnline(t *testing.T) {
	t.Parallel()
	report := runBench(t, slices.Concat(loginFlags, []string{"--event=login-storm"})...)
	phases := report.Events[0].Trials[0].Phases
	require.Equal(t, []string{"storm", "recovery"}, []string{phases[0].Name, phases[1].Name})
	require.Zero(t, report.Steady.OnlineP99)
	require.Positive(t, phases[0].OnlineP99)
	require.Positive(t, phases[1].WorstOnlineP99)
	require.NotNil(t, report.Usage.PerLogin.DiskReads)
}

func TestCheckStaysExactThroughRestartOfAllStores(t *testing.T) {
	t.Parallel()
	trial := runBench(t, "--event=restart-all").Events[0].Trials[0]
	require.Len(t, trial.TargetNames, 3)
	require.Positive(t, trial.ReadySeconds)
	require.Equal(t, []string{"restart", "recovered"}, []string{trial.Phases[0].Name, trial.Phases[1].Name})
	require.GreaterOrEqual(t, trial.Phases[0].Seconds, 20.0)
	require.Positive(t, trial.Phases[1].CommittedPerSecond)
}

func requireNamespaces(t *testing.T) {
	command := exec.Command("unshare", "--net", "--user", "--map-root-user", "ip", "link", "add", "type", "veth")
	if output, err := command.CombinedOutput(); err != nil {
		t.Skipf("network namespaces with veth links are not available: %v: %s", err, output)
	}
}

func TestPartitionStallsCommitsUntilTheTakeover(t *testing.T) {
	t.Parallel()
	requireNamespaces(t)
	report := runBench(t, "--event=partition-sequencer", "--event-duration=1s", nodeSequencerFlag)
	require.Greater(t, report.Events[0].Longest, takeoverMilliseconds)
	report = runBench(t, "--event=partition-sequencer", "--event-duration=1s")
	require.Greater(t, report.Events[0].Longest, electionMilliseconds)
}

func TestDelaysAddToEachRoundTrip(t *testing.T) {
	t.Parallel()
	requireNamespaces(t)
	tunnel, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	require.NoError(t, tunnel.Close())
	// A transaction has a read and a commit, and the commit is replicated.
	report := runBench(t, "--node-delay=30ms", "--store-delay=10ms", "--rate=50", "--players=5000",
		"--event=delay-store-follower", "--event-duration=1s")
	require.Greater(t, report.Intervals[0].P50, 2*(30.0+10)+2*10)
	require.Equal(t, "lasting", report.Events[0].Trials[0].Phases[1].Name)
}

func TestNodesUseTheRelaysOfTheirHosts(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"embedded", "dial"} {
		report := runBench(t, "--relays=2", "--warmup=1s", "--transport="+transport)
		var relayNames []string
		for _, machine := range report.Machines {
			if machine.Role == "relay" && machine.Phases["store_stage:read"].Count > 0 {
				relayNames = append(relayNames, machine.Name)
			}
		}
		require.Equal(t, []string{"relay-1", "relay-2"}, relayNames, transport)
	}
}

func TestMergeHasEachHostAndObservedStore(t *testing.T) {
	t.Parallel()
	_, paths := runParts(t, "--relays=2")
	output, err := runCommand(t, "bench", "merge", "--json", "--observations="+paths[2], paths[0], paths[1])
	require.NoError(t, err)
	machines := decodeReport(t, output).Machines
	require.Len(t, machines, 3)
	for _, host := range machines[:2] {
		require.Positive(t, host.Phases["transaction"].P50)
		require.Positive(t, host.Phases["store_stage:read"].Count, "the relay of %s has no reads", host.Name)
	}
	require.Equal(t, "log", machines[2].Role)
	require.Positive(t, machines[2].Phases["log_sync:0"].Count)
	_, err = runCommand(t, "bench", "merge", "--observations="+paths[0], paths[0], paths[1])
	require.ErrorContains(t, err, "from 'seqkv bench observe'")
}

func TestCheckStaysExactWithColdStoreAndScarceCPU(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("CPU affinity and CPU times need Linux")
	}
	report := runBench(t, "--event=cpu-hog,evict-store-follower,starve-store-follower", "--event-duration=1s")
	require.Positive(t, report.Events[0].Trials[0].HogPercent)
	require.NotNil(t, report.Events[0].Trials[0].RecoverySeconds)
	require.Equal(t, "cold", report.Events[1].Trials[0].Phases[1].Name)
	require.Positive(t, report.Events[2].Trials[0].Phases[0].AdmittedP99)
}

func TestPartsMergeIntoOneCheckedReport(t *testing.T) {
	t.Parallel()
	_, paths := runParts(t, "--workload=hotkey")
	output, err := runCommand(t, "bench", "merge", "--json", paths[1], paths[0])
	require.NoError(t, err)
	report := decodeReport(t, output)
	require.Equal(t, []any{bench.CheckOK, true, 200.0}, []any{report.Check, report.IsScanned, report.Rate})
	_, err = runCommand(t, "bench", "merge", paths[0], paths[0])
	require.ErrorContains(t, err, "expected each of 2 parts once")
}

func TestPartsStayExactThroughTimedEvents(t *testing.T) {
	t.Parallel()
	directory, paths := runParts(t,
		slices.Concat(loginFlags, []string{"--duration=12s", "--login-storm-at=2s", "--restart-nodes-at=0s"})...)
	output, err := runCommand(t, "bench", "merge", "--json", "--rows=before:0:2,restarted:10:12", "--baseline=before",
		paths[0], paths[1])
	require.NoError(t, err)
	report := decodeReport(t, output)
	require.Equal(t, []any{bench.CheckOK, true}, []any{report.Check, report.IsScanned})
	require.Zero(t, report.Rows[0].WorstOnlineP99)
	require.Positive(t, report.Rows[1].WorstOnlineP99, "a restarted node must know of the storm")
	var timelines []byte
	for _, part := range []string{"1", "2"} {
		timeline, err := os.ReadFile(filepath.Join(directory, part, "logs", "timeline.log"))
		require.NoError(t, err)
		timelines = append(timelines, timeline...)
	}
	require.Equal(t, 3, bytes.Count(timelines, []byte("restarting node-")))
}

// runParts runs two parts with flags. directory has the --dir of each under its number, and paths are their outputs,
// followed by the observation of one store.
func runParts(t *testing.T, flags ...string) (directory string, paths []string) {
	cluster, storesFlag := startStores(t)
	directory = t.TempDir()
	paths = []string{filepath.Join(directory, "1.json"), filepath.Join(directory, "2.json")}
	for _, part := range []string{"1/2", "2/2"} {
		_, err := runCommand(t, "load", storesFlag, "--players=500", "--part="+part)
		require.NoError(t, err)
	}
	// The warm-up absorbs a slow start on a loaded machine.
	startFlag := fmt.Sprint("--start-at=", time.Now().Unix()+10)
	var group errgroup.Group
	for index, path := range paths {
		group.Go(func() error {
			arguments := []string{
				storesFlag, startFlag, "--warmup=5s", fmt.Sprintf("--part=%d/2", index+1), "--output=" + path,
				"--dir=" + filepath.Join(directory, fmt.Sprint(index+1)),
			}
			_, err := runCommand(t, slices.Concat(smallRun, arguments, flags)...)
			return err
		})
	}
	observationPath := filepath.Join(directory, "store.json")
	group.Go(func() error {
		_, err := runCommand(t, "bench", "observe", cluster.Stores[0].AdminAddress, observationPath, startFlag,
			"--warmup=5s", "--duration=1s")
		return err
	})
	require.NoError(t, group.Wait())
	return directory, append(paths, observationPath)
}

func TestPartsWithoutStartTimeBeginAfterLoad(t *testing.T) {
	t.Parallel()
	_, storesFlag := startStores(t)
	directory := t.TempDir()
	var paths []string
	var group errgroup.Group
	for _, number := range []string{"1", "2"} {
		path, partDirectory := filepath.Join(directory, number+".json"), filepath.Join(directory, number)
		paths = append(paths, path)
		group.Go(func() error {
			_, err := runCommand(t, slices.Concat(smallRun, []string{
				storesFlag, "--seed=1", "--warmup=5s", "--part=" + number + "/2", "--output=" + path, "--dir=" + partDirectory,
			})...)
			return err
		})
		require.Eventually(t, func() bool {
			timeline, _ := os.ReadFile(filepath.Join(partDirectory, "logs", "timeline.log"))
			return bytes.Contains(timeline, []byte("waiting until 'seqkv load'"))
		}, 2*time.Minute, 10*time.Millisecond)
	}
	for _, part := range []string{"1/2", "2/2"} {
		_, err := runCommand(t, "load", storesFlag, "--players=500", "--part="+part)
		require.NoError(t, err)
	}
	require.NoError(t, group.Wait())
	output, err := runCommand(t, "load", storesFlag, "--players=500", "--print-start-time")
	require.NoError(t, err)
	var startSeconds int64
	_, err = fmt.Sscan(string(output), &startSeconds)
	require.NoError(t, err)
	for _, path := range paths {
		recording, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(recording), fmt.Sprintf(`"start":%d000000000`, startSeconds+5), "after the warm-up")
	}
	_, err = runCommand(t, slices.Concat([]string{"bench", "merge"}, paths)...)
	require.NoError(t, err)

	_, err = runCommand(t, slices.Concat(smallRun, []string{storesFlag, "--seed=1", "--part=1/2"})...)
	require.ErrorContains(t, err, "--part requires --start-at")
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	t.Parallel()
	for flag, message := range map[string]string{
		"--workload=tpcc":         `--workload is "tpcc"`,
		"--rate=NaN":              `"NaN" for "--rate" flag`,
		"--zipf=2":                "--zipf is 2",
		"--unrelated-percent=101": "--unrelated-percent is 101",
		"--nodes=0":               "--nodes is 0",
		"--players=5":             "--players is 5",
		"--duration=1500ms":       "--duration is 1.5s",
		"--event=kill-everything": `--event is "kill-everything"`,
		"--event=rolling-upgrade": "requires --old-binary",
		"--event=login-storm":     "requires --online-players",
		"--restart-nodes-at=1s":   "--restart-nodes-at has 1s",
		"--part=1/2":              "--part requires",
		"--relays=17":             "--relays is 17",
		"--backend=mysql":         `--backend is "mysql"`,
	} {
		_, err := runCommand(t, "bench", flag)
		require.ErrorContains(t, err, "exit status 2")
		require.ErrorContains(t, err, message)
	}
}

func TestWatchesAreCheckedAndReported(t *testing.T) {
	t.Parallel()
	_, storesFlag := startStores(t)
	report := runBench(t, storesFlag, "--watches=200", "--duration=2s")
	require.Positive(t, report.Watches.Players.EventCount)
	require.Positive(t, report.Watches.Keyspace.EventCount)
}

func TestFloodIsCheckedAndReported(t *testing.T) {
	t.Parallel()
	_, storesFlag := startStores(t)
	for _, kind := range []string{bench.FloodCommits, bench.FloodScans} {
		report := runBench(t, storesFlag, "--flood", kind, "--flood-clients=2", "--flood-bytes=300000", "--duration=2s")
		require.Positive(t, report.Flood.GoodputMegabytes, kind)
	}
}

func requireLinkLimits(t *testing.T) {
	requireNamespaces(t)
	if _, err := exec.LookPath("tc"); err != nil {
		t.Skip(err)
	}
}

// Commits of up to 4 KiB are not paced, so they keep a queue at the leader's network interface.
func TestUnpacedFloodKeepsTheEpoch(t *testing.T) {
	requireLinkLimits(t)
	report := runBench(t, "--link-mbit=100", "--flood=commits", "--flood-clients=400", "--flood-bytes=3800",
		"--flood-keys=1", "--duration=6s", "--store-memory-mib=1024")
	require.Zero(t, report.Flood.EpochChangeCount)
	require.Positive(t, report.Flood.GoodputMegabytes)
}

// Without lanes, the flood's bytes precede the renewals of the lease, and the workload is refused.
func TestFloodOnLimitedLinksKeepsTheEpochAndProgress(t *testing.T) {
	requireLinkLimits(t)
	for name, flags := range map[string][]string{
		"commits":                  {"--flood=commits"},
		"commits, node sequencing": {"--flood=commits", "--store-flag=--sequencer-priority=0"},
		"scans":                    {"--flood=scans"},
	} {
		t.Run(name, func(t *testing.T) {
			common := []string{"--link-mbit=300", "--flood-clients=48", "--duration=6s", "--store-memory-mib=1024"}
			report := runBench(t, append(common, flags...)...)
			require.Zero(t, report.Flood.EpochChangeCount)
			require.Positive(t, report.Flood.GoodputMegabytes)
			require.Zero(t, report.FailedCount, "results: %v", report.StateCounts)
		})
	}
}
