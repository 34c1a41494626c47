//go:build unix

package conformance

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/history"
)

// A driver is a program with the arguments ENDPOINTS, TOKEN and CA_FILE. It reads one plan per line
// of JSON, runs each with RunTransaction on one shared client, concurrently, and prints one result
// per line.

// plan is a transaction function and its options.
type plan struct {
	Tag            int
	IdempotencyKey *string
	// IdempotencyTTL is in milliseconds.
	IdempotencyTTL *int64
	MaxAttempts    int
	Steps          []step
	// CancelAfter, if not 0, makes Go and C# cancel the transaction after so many milliseconds.
	CancelAfter int
	// Watch, if set, replaces the transaction.
	Watch *watchPlan
	// Consumer, if not empty, replaces the transaction with a member of that consumer.
	Consumer string
	// ReadsHistory replaces the transaction with the calls of runGoHistory.
	ReadsHistory bool
	// ReadsSnapshot replaces the transaction with a long snapshot. Steps are then one get and one scan of all pages,
	// and the result has one attempt, in which each has one read.
	ReadsSnapshot bool
}

// Kinds of a step, besides those of history.Mutation and history.Condition.
const (
	stepGet  = "get"
	stepScan = "scan"
	// stepScript has the source in Value.
	stepScript = "script"
	// stepFail makes the transaction function fail.
	stepFail = "fail"
)

// step is one call. Key and End are also the bounds of a range.
type step struct {
	Kind, Key, Value, End string
	// Prefix replaces the range of a scan.
	Prefix          string
	Keys, Arguments []string
	Limit           int
	Reverse         bool
	Delta           int64
	Min, Max        *int64
	Clamp           bool
	Version         uint64
	// TTL is in milliseconds.
	TTL        *int64
	ExpireTime int64
}

// attempt is one run of the transaction function.
type attempt struct {
	// Reads has the result of each get and scan that succeeded.
	Reads []*history.Snapshot
	// IsComplete is set if all steps ran. ID may be empty if they had no read.
	IsComplete bool
	ID         string
}

type result struct {
	Tag      int
	Attempts []attempt
	Events   []history.Event
	// Lines are the result of ReadsHistory.
	Lines []string
	// Outcome has the upper-case names of RESP until normalizeNames is called.
	Outcome *history.Outcome
	// ScriptResult is that of Outcome.
	ScriptResult *string
	// Reason is empty for a success. UnknownID is set for reasonUnknown.
	Reason, Message, UnknownID string
}

const (
	reasonUnknown        = "OUTCOME_UNKNOWN"
	reasonFunctionFailed = "FUNCTION_FAILED"
)

var conflictReasons = map[history.ConflictReason]history.ConflictReason{
	"KEY_WRITTEN": history.ConflictKey, "RANGE_WRITTEN": history.ConflictRange,
	"READ_VERSION_TOO_OLD": history.ConflictTooOld, "READ_VERSION_IN_FUTURE": history.ConflictFutureVersion,
}

// normalizeNames gives outcome the names and the nil lists of package history.
func normalizeNames(outcome *history.Outcome) {
	outcome.Status = history.Status(strings.ToLower(string(outcome.Status)))
	outcome.Conflict.Reason = conflictReasons[outcome.Conflict.Reason]
	outcome.AddResults = append([]history.AddResult(nil), outcome.AddResults...)
	outcome.Failures = append([]history.Failure(nil), outcome.Failures...)
	for index, failure := range outcome.Failures {
		outcome.Failures[index].Reason = history.FailureReason(strings.ToLower(string(failure.Reason)))
	}
}

type clientConfig struct {
	endpoints           []string
	token, tlsDirectory string
}

// planRunner runs a plan with one client. It is safe for concurrent use.
type planRunner func(plan) result

// library is a client under test.
type library struct {
	name string
	// command starts its driver. It is nil for Go, which runs in this process and does not use RESP.
	command     []string
	environment []string
}

func newPythonLibrary(sourceDirectory string) library {
	return library{
		name: "python", command: []string{"python3", "-B", "drivers/driver.py"},
		environment: []string{"PYTHONPATH=" + sourceDirectory},
	}
}

const pythonSourceDirectory = "../python/src"

func forEachLibrary(t *testing.T, test func(*testing.T, library)) {
	for _, tested := range []library{
		{name: "go"}, newPythonLibrary(pythonSourceDirectory),
		{name: "cpp", command: []string{os.Getenv("SEQKV_CPP_DRIVER")}},
		{name: "csharp", command: []string{os.Getenv("SEQKV_CSHARP_DRIVER")}},
	} {
		t.Run(tested.name, func(t *testing.T) {
			tested.skipIfMissing(t)
			t.Parallel()
			test(t, tested)
		})
	}
}

func (l library) usesRESP() bool { return l.command != nil }

func (l library) skipIfMissing(t *testing.T) {
	var err error
	if l.name == "python" {
		err = exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 10))").Run()
	} else if l.usesRESP() {
		_, err = exec.LookPath(l.command[0])
	}
	if err != nil && os.Getenv("SEQKV_REQUIRE_DRIVERS") == "" {
		t.Skip("no driver; clients/check.sh runs this test: ", err)
	}
	require.NoError(t, err)
}

func (l library) start(t *testing.T, config clientConfig) planRunner {
	if !l.usesRESP() {
		return startGoDriver(t, config)
	}
	var authorityPath string
	if config.tlsDirectory != "" {
		authorityPath = config.tlsDirectory + "/ca.crt"
	}
	driver := exec.Command(l.command[0], l.command[1:]...)
	driver.Args = append(driver.Args, strings.Join(config.endpoints, ","), config.token, authorityPath)
	driver.Env, driver.Stderr = append(os.Environ(), l.environment...), os.Stderr
	input, err := driver.StdinPipe()
	require.NoError(t, err)
	output, err := driver.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, driver.Start())
	process := &driverProcess{encoder: json.NewEncoder(input), ended: make(chan struct{})}
	go process.deliverResults(t, output)
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		<-process.ended
		require.NoError(t, driver.Wait())
	})
	return process.runPlan
}

type driverProcess struct {
	ended chan struct{}

	mutex   sync.Mutex
	encoder *json.Encoder
	lastTag int
	// waiters maps a tag to the channel of its result.
	waiters sync.Map
}

func (d *driverProcess) deliverResults(t *testing.T, output io.Reader) {
	defer close(d.ended)
	for decoder := json.NewDecoder(bufio.NewReader(output)); decoder.More(); {
		var decoded result
		if !assert.NoError(t, decoder.Decode(&decoded)) {
			return
		}
		if decoded.Outcome != nil {
			normalizeNames(decoded.Outcome)
		}
		waiter, _ := d.waiters.LoadAndDelete(decoded.Tag)
		waiter.(chan result) <- decoded
	}
}

func (d *driverProcess) runPlan(p plan) result {
	waiter := make(chan result, 1)
	d.mutex.Lock()
	d.lastTag++
	p.Tag = d.lastTag
	d.waiters.Store(p.Tag, waiter)
	// A failed write means that the driver has ended.
	_ = d.encoder.Encode(p)
	d.mutex.Unlock()
	select {
	case decoded := <-waiter:
		return decoded
	case <-d.ended:
		return result{Reason: "DRIVER_ENDED"}
	}
}
