//go:build unix

package test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// rootDirectory holds the binary and each cluster. It is kept if a test fails.
var rootDirectory string

var prebuiltBinary = flag.String("binary", "",
	"path of a built test/cmd/faultseqkv, for machines without a Go toolchain")

var buildBinary = sync.OnceValues(func() (string, error) {
	if *prebuiltBinary != "" {
		return filepath.Abs(*prebuiltBinary)
	}
	path := filepath.Join(rootDirectory, "seqkv")
	return path, harness.BuildBinary("", harness.FaultBinaryPackage, path)
})

// maxParallelClusters is the default of -parallel on a large machine. The proxies and the clients of
// all clusters run in this one process.
const maxParallelClusters = 8

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelClusters))); err != nil {
		panic(err)
	}
	var err error
	if rootDirectory, err = os.MkdirTemp("", "seqkv-test-"); err != nil {
		panic(err)
	}
	// A PostgreSQL server that runs as another user must be able to enter the directory.
	if err := os.Chmod(rootDirectory, 0o711); err != nil {
		panic(err)
	}
	embeddedLog, err := os.Create(filepath.Join(rootDirectory, "embedded-nodes.log"))
	if err != nil {
		panic(err)
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(embeddedLog, nil)))
	code := m.Run()
	if code == 0 {
		_ = os.RemoveAll(rootDirectory)
	} else {
		fmt.Println("logs and histories of the failed tests are in", rootDirectory)
	}
	os.Exit(code)
}

// skipWithRaceDetector skips a test whose volume of work must fit into the product's fixed timeouts.
func skipWithRaceDetector(t *testing.T) {
	if harness.HasRaceDetector() {
		t.Skip("the race detector multiplies CPU time and memory, which this test depends on")
	}
}

func getBinary(t *testing.T) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// createDirectory returns a directory that is removed unless the test fails.
func createDirectory(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(rootDirectory, t.Name())
	require.NoError(t, os.MkdirAll(directory, 0o711))
	directory, err := os.MkdirTemp(directory, "") //nolint:usetesting // t.TempDir is removed after a failure too.
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("kept", directory)
		} else {
			_ = os.RemoveAll(directory)
		}
	})
	return directory
}

// noEmbeddedNode is the EmbeddedCount of a cluster whose protocol this release does not speak.
const noEmbeddedNode = -1

// startCluster fills in the binary, the directory and, if they are zero, three node processes and
// one embedded node.
func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = getBinary(t)
	}
	if options.NodeCount == 0 {
		options.NodeCount = 3
	}
	options.Directory, options.EmbeddedCount = createDirectory(t), cmp.Or(options.EmbeddedCount, 1)
	cluster, err := harness.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		if t.Failed() {
			require.NoError(t, cluster.SaveHistory())
		}
	})
	waitForSettledSequencer(t, cluster)
	return cluster
}

func waitForSettledSequencer(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := cluster.GetStatus(ctx)
		// The stores of cluster version 3 do not stand for the lease.
		if err == nil && !cluster.IsSequencerSettled(status) && (status.ClusterVersion != 3 || status.Sequencer == "") {
			err = fmt.Errorf("sequencer %s has not moved to store leader %s", status.Sequencer, status.StoreLeader)
		}
		return err
	}))
}

// startWorkload runs the random workload until the returned function is called or the test ends.
func startWorkload(t *testing.T, clients []*workload.Client, seed uint64) (stop func()) {
	return startCustomWorkload(t, clients, workload.Options{Seed: seed})
}

// startCustomWorkload is startWorkload with options, of which it sets the intensity.
func startCustomWorkload(t *testing.T, clients []*workload.Client, options workload.Options) (stop func()) {
	options.WorkersPerClient, options.MeanPause = 6, 10*time.Millisecond
	stop = workload.Start(clients, options)
	t.Cleanup(stop)
	return stop
}

// Arguments of checkHistory.
const (
	faultFree  = true
	withFaults = false
)

func checkHistory(t *testing.T, cluster *harness.Cluster, isFaultFree bool) *history.Report {
	t.Helper()
	report, err := cluster.CheckHistory(t.Context(), isFaultFree)
	t.Log(report)
	require.NoError(t, err)
	require.Zero(t, len(report.Violations), "the history violates a guarantee")
	return report
}

// clusterStatus has the leading processes of a cluster.
type clusterStatus struct {
	sequencer, storeLeader *devcluster.Process
	epoch                  uint64
}

func getStatus(t *testing.T, cluster *harness.Cluster) clusterStatus {
	t.Helper()
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	return clusterStatus{cluster.FindProcess(status.Sequencer), cluster.FindProcess(status.StoreLeader), status.Epoch}
}

func waitForEpochAfter(t *testing.T, cluster *harness.Cluster, epoch uint64) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if actual := getStatus(t, cluster).epoch; actual <= epoch {
			return fmt.Errorf("epoch is still %d", actual)
		}
		return nil
	}))
}

// callUntilAnswered repeats call until it gets an answer that is not a transient error.
func callUntilAnswered(t *testing.T, call func(context.Context) history.Operation) history.Operation {
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	operation, err := workload.RetryCall(ctx, func() history.Operation { return call(ctx) })
	if err != nil && !t.Failed() {
		t.Error(err)
	}
	return operation
}

// commitWithID resends transaction until it has an outcome. It may be called on any goroutine.
func commitWithID(t *testing.T, client *workload.Client, id string, transaction *history.Transaction) history.Outcome {
	commit := callUntilAnswered(t, func(ctx context.Context) history.Operation {
		return client.Commit(ctx, id, transaction)
	})
	if commit.Outcome == nil {
		if !t.Failed() {
			t.Errorf("commit through %s: %s", client.Name, commit.ErrorText)
		}
		return history.Outcome{}
	}
	return *commit.Outcome
}

func commit(t *testing.T, client *workload.Client, transaction *history.Transaction) history.Outcome {
	return commitWithID(t, client, client.DB.NewID().String(), transaction)
}

func read(t *testing.T, client *workload.Client, keys ...string) *history.Snapshot {
	t.Helper()
	operation := callUntilAnswered(t, func(ctx context.Context) history.Operation {
		return client.Read(ctx, keys, nil)
	})
	require.NotNil(t, operation.Snapshot, operation.ErrorText)
	return operation.Snapshot
}

func newPut(key, value string) *history.Transaction {
	return &history.Transaction{Mutations: []history.Mutation{{Kind: history.Put, Key: key, Value: value}}}
}

func newAdd(key string, delta int64) *history.Transaction {
	return &history.Transaction{Mutations: []history.Mutation{{Kind: history.Add, Key: key, Delta: delta}}}
}

// killAll sends SIGKILL to processes together and waits for their exits.
func killAll(processes []*devcluster.Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(process.Kill)
	}
	group.Wait()
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
