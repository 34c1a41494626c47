//go:build unix

package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	workerCount = 8
	// commitsPerPhase is the progress that a client makes before and during each fault.
	commitsPerPhase = 120
	// One in dropPeriod packets from a node closes its connection instead of arriving.
	dropPeriod = 40
)

// replyDropper is a TCP proxy that delivers requests and loses some replies.
type replyDropper struct {
	isEnabled atomic.Bool
	// isSilent loses every reply and leaves the connection open.
	isSilent  atomic.Bool
	dropCount atomic.Int64
}

// listen returns the address of a new proxy for target.
func (d *replyDropper) listen(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go d.forward(client, target)
		}
	}()
	return listener.Addr().String()
}

func (d *replyDropper) forward(client net.Conn, target string) {
	defer client.Close()
	node, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(node, client)
		_ = node.Close()
	}()
	for buffer, isSilent := make([]byte, 64<<10), false; ; {
		count, err := node.Read(buffer)
		if err != nil {
			return
		}
		if d.isEnabled.Load() && rand.IntN(dropPeriod) == 0 {
			d.dropCount.Add(1)
			return
		}
		isSilent = isSilent || d.isSilent.Load()
		if !isSilent {
			_, _ = client.Write(buffer[:count])
		}
	}
}

// planRecorder turns the results of plans into a history.
type planRecorder struct {
	recorder    *workload.Recorder
	commitCount atomic.Int64
	// firstVersions maps an idempotency key to the version that was reported for it.
	firstVersions sync.Map

	mutex      sync.Mutex
	violations []error
}

func (r *planRecorder) reportViolation(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.violations = append(r.violations, err)
	}
}

// transientReasons are the errors that a valid plan may get. They promise that it had no effect.
var transientReasons = []string{"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELED", "OVERLOADED", "SNAPSHOT_EXPIRED"}

func (r *planRecorder) runPlan(run planRunner, p plan) {
	template := history.Operation{Node: "client", IsManaged: true, Start: r.recorder.Now()}
	finished := run(p)
	template.End = r.recorder.Now()
	outcome := finished.Outcome
	if outcome == nil && finished.Reason != reasonUnknown && !slices.Contains(transientReasons, finished.Reason) {
		r.reportViolation(fmt.Errorf("unexpected error %s: %s", finished.Reason, finished.Message))
	}
	if outcome != nil && finished.Reason == "" {
		r.commitCount.Add(1)
		if p.IdempotencyKey != nil {
			if first, _ := r.firstVersions.LoadOrStore(*p.IdempotencyKey, outcome.Version); first != outcome.Version {
				r.reportViolation(fmt.Errorf("%s has versions %d and %d", *p.IdempotencyKey, first, outcome.Version))
			}
		}
	}
	for index, current := range finished.Attempts {
		r.recordReads(template, p, current.Reads)
		if !current.IsComplete {
			continue
		}
		commit := template
		commit.Method, commit.ID, commit.Transaction = history.MethodCommit, current.ID, p.getTransaction(current.Reads)
		switch {
		case index < len(finished.Attempts)-1:
			commit.Error = history.ErrorNoEffect
		case outcome != nil:
			commit.ID, commit.Outcome = cmp.Or(commit.ID, outcome.ID), outcome
		case finished.Reason == reasonUnknown:
			commit.ID, commit.Error = finished.UnknownID, history.ErrorUnknown
		default:
			commit.Error = history.ErrorNoEffect
		}
		// A commit without a known ID that does have an effect leaves a gap in the versions.
		if commit.ID != "" {
			r.recorder.Add(commit)
		}
	}
}

func (r *planRecorder) recordReads(template history.Operation, p plan, reads []*history.Snapshot) {
	if len(reads) > 0 {
		get := template
		get.Method, get.Keys, get.Snapshot = history.MethodRead, p.Steps[0].Keys, reads[0]
		r.recorder.Add(get)
	}
	if len(reads) > 1 {
		scan, s := template, p.Steps[1]
		scan.Method, scan.AtVersion, scan.Snapshot = history.MethodScan, &reads[0].Version, reads[1]
		scan.Scan = &history.Scan{Range: history.Range{Start: s.Key, End: s.End}, Limit: s.Limit}
		r.recorder.Add(scan)
	}
	if len(reads) == 4 {
		r.reportViolation(p.checkOwnWrites(reads))
	}
}

func (r *planRecorder) waitForProgress(t *testing.T) {
	expected := r.commitCount.Load() + commitsPerPhase
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if actual := r.commitCount.Load(); actual < expected {
			return fmt.Errorf("client has committed %d transactions, expected %d", actual, expected)
		}
		return nil
	}))
}

// runWithFaults runs random plans while replies are lost and each node in turn is killed. It returns
// the violated guarantees.
func runWithFaults(t *testing.T, binary string, tested library) error {
	cluster, err := harness.Start(t.Context(), harness.Options{
		Options: devcluster.Options{Binary: binary, Directory: t.TempDir(), NodeCount: 3, ServesRESP: true},
	})
	require.NoError(t, err)
	defer cluster.Close()
	var dropper replyDropper
	var config clientConfig
	for _, node := range cluster.Nodes {
		address := node.Address
		if tested.usesRESP() {
			address = node.RESPAddress
		}
		config.endpoints = append(config.endpoints, dropper.listen(t, address))
	}
	run, recorder := tested.start(t, config), &planRecorder{recorder: cluster.Recorder}
	dropper.isEnabled.Store(true)

	var isStopped atomic.Bool
	var workers sync.WaitGroup
	stop := func() {
		isStopped.Store(true)
		workers.Wait()
	}
	defer stop()
	for seed := range uint64(workerCount) {
		workers.Go(func() {
			for g := (generator{rand.New(rand.NewPCG(seed, 0))}); !isStopped.Load(); {
				recorder.runPlan(run, g.generatePlan())
			}
		})
	}
	for _, node := range cluster.Nodes {
		recorder.waitForProgress(t)
		node.Kill()
		recorder.waitForProgress(t)
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
	}
	stop()
	require.Positive(t, dropper.dropCount.Load())
	report, err := cluster.CheckHistory(t.Context(), false)
	require.NoError(t, err)
	t.Logf("%d replies dropped; %.1000v", dropper.dropCount.Load(), report)
	if len(report.Violations) > 0 {
		recorder.reportViolation(fmt.Errorf("history: %v", report.Violations[0]))
	}
	return errors.Join(recorder.violations...)
}

// plantedBugs has replacements in _transaction.py of the Python library, and the check that must fail.
var plantedBugs = map[string]struct {
	replacements []string
	expected     string
}{
	"a lost reply counts as an abort": {[]string{
		"transaction_id, *statements])", "transaction_id, *statements], reasons=frozenset())",
		"return self._resolve_outcome(transaction_id, statements)", "return Outcome(Status.ABORTED, transaction_id)",
	}, "history: "},
	"scans are not validated": {[]string{", *self._read_ranges)", ")"}, "history: "},
	"scans miss own writes":   {[]string{"reverse), mutation_indexes)", "reverse), [])"}, "own writes: "},
}

func plantBug(t *testing.T, replacements []string) library {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(pythonSourceDirectory)))
	path := filepath.Join(directory, "seqkv", "_transaction.py")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for pair := range slices.Chunk(replacements, 2) {
		require.Contains(t, string(source), pair[0])
	}
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(source))), 0o600))
	return newPythonLibrary(directory)
}

func TestFaults(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "seqkv")
	require.NoError(t, harness.BuildBinary("", "github.com/seqkv/seqkv/cmd/seqkv", binary))
	forEachLibrary(t, func(t *testing.T, tested library) { require.NoError(t, runWithFaults(t, binary, tested)) })
	for name, bug := range plantedBugs {
		t.Run("planted: "+name, func(t *testing.T) {
			tested := plantBug(t, bug.replacements)
			tested.skipIfMissing(t)
			t.Parallel()
			require.ErrorContains(t, runWithFaults(t, binary, tested), bug.expected)
		})
	}
}
