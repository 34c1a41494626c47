package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// callTimeout bounds one control request, including a worker's connection to its target.
	callTimeout = 60 * time.Second
	// stopTimeout is how long a worker may take to finish its transactions after SIGTERM. One transaction may
	// query its outcome for 30 s after its read and its commit have timed out.
	stopTimeout = time.Minute
)

// Worker is the coordinator's handle of one worker process, across restarts. Start, Stop and Kill
// of one Worker must not overlap.
type Worker struct {
	// CPUs, if not empty, is the CPU affinity with which the process starts.
	CPUs []int
	Name string
	// Changes to the following fields apply at the next Start.

	// Command is the binary and its arguments.
	Command []string
	// Launcher, if set, is a command that replaces itself with Command, such as nsenter.
	Launcher []string
	// Config is encoded as JSON and passed to the worker's OpenFunc.
	Config any

	workerPool *WorkerPool

	// Guarded by workerPool.mutex.
	run          *workerRun // Nil while the worker is stopped.
	excludeUntil Time
}

// workerRun is one process.
type workerRun struct {
	child  *devcluster.Child
	ledger *ledger

	mutex    sync.Mutex // Serializes calls and guards counters.
	control  net.Conn
	decoder  *json.Decoder
	counters map[string]float64 // The latest report.
}

// Start runs the process, waits until it has connected, and gives it the current schedule and parameters.
func (w *Worker) Start(ctx context.Context) error {
	config, err := json.Marshal(w.Config)
	if err != nil {
		return err
	}
	run, err := w.startProcess()
	if err != nil {
		return fmt.Errorf("start %s: %w", w.Name, err)
	}
	workerPool := w.workerPool
	workerPool.mutex.Lock()
	w.run = run
	request := openRequest{
		ProtocolVersion: protocolVersion, Name: w.Name, Seed: workerPool.random.Uint64(), Config: config,
	}
	workerPool.mutex.Unlock()
	if err := w.call(ctx, request); err != nil {
		return err
	}
	workerPool.mutex.Lock()
	schedule, parameters := workerPool.workerSchedule, workerPool.parameters
	workerPool.mutex.Unlock()
	return w.Call(ctx, Request{Schedule: &schedule, Parameters: parameters})
}

func (w *Worker) startProcess() (*workerRun, error) {
	ledger, ledgerFile, err := createLedger(w.workerPool.ledgerCapacity)
	if err != nil {
		return nil, err
	}
	defer ledgerFile.Close()
	control, controlFile, err := createSocketPair()
	if err != nil {
		ledger.close()
		return nil, err
	}
	defer controlFile.Close()
	command := devcluster.NewCommand(slices.Concat(w.Launcher, w.Command), w.workerPool.options.Environment)
	command.ExtraFiles = []*os.File{controlFile, ledgerFile}
	child, err := devcluster.StartChild(command, w.getLogPath(), w.CPUs...)
	if err != nil {
		ledger.close()
		return nil, errors.Join(err, control.Close())
	}
	return &workerRun{child: child, ledger: ledger, control: control, decoder: json.NewDecoder(control)}, nil
}

func (w *Worker) getLogPath() string {
	return filepath.Join(w.workerPool.options.LogDirectory, w.Name+".log")
}

func (w *Worker) getRun() *workerRun {
	w.workerPool.mutex.Lock()
	defer w.workerPool.mutex.Unlock()
	return w.run
}

// GetChild returns the current process, or nil while the worker is stopped.
func (w *Worker) GetChild() *devcluster.Child {
	if run := w.getRun(); run != nil {
		return run.child
	}
	return nil
}

// Call sends request and waits for the reply.
func (w *Worker) Call(ctx context.Context, request Request) error { return w.call(ctx, request) }

func (w *Worker) call(ctx context.Context, request any) error {
	run := w.getRun()
	if run == nil {
		return fmt.Errorf("%s is not running", w.Name)
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	_ = run.control.SetDeadline(time.Now().Add(callTimeout))
	stop := context.AfterFunc(ctx, func() { _ = run.control.SetDeadline(time.Now()) })
	defer stop()
	err := json.NewEncoder(run.control).Encode(request)
	if err == nil {
		err = w.readReply(run)
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return fmt.Errorf("%s: %w; end of its log:\n%s", w.Name, err, devcluster.ReadLogTail(w.getLogPath()))
	}
}

// readReply requires run.mutex.
func (w *Worker) readReply(run *workerRun) error {
	var reply Reply
	if err := run.decoder.Decode(&reply); err != nil {
		return err
	}
	if reply.Error != "" {
		return errors.New(reply.Error)
	}
	w.workerPool.addReport(&reply, run.counters)
	if reply.Counters != nil {
		run.counters = reply.Counters
	}
	return nil
}

// Stop sends SIGTERM, on which the worker finishes its transactions and closes its target.
func (w *Worker) Stop() error {
	run := w.getRun()
	if run == nil {
		return nil
	}
	err := run.child.Stop(syscall.SIGTERM, stopTimeout)
	if err == nil {
		run.mutex.Lock()
		_ = run.control.SetDeadline(time.Now().Add(callTimeout))
		err = w.readReply(run)
		run.mutex.Unlock()
	}
	w.Kill()
	if err != nil {
		return fmt.Errorf("stop %s: %w; end of its log:\n%s", w.Name, err, devcluster.ReadLogTail(w.getLogPath()))
	}
	return nil
}

// Kill sends SIGKILL. The transactions in flight are collected with StatePending.
func (w *Worker) Kill() {
	run := w.getRun()
	if run == nil {
		return
	}
	run.child.Kill()
	_ = run.control.Close()
	w.workerPool.mutex.Lock()
	defer w.workerPool.mutex.Unlock()
	w.collect(true)
	w.run = nil
	run.ledger.close()
}

// ExcludeUntil marks the uncollected transactions of w that start before until as those of a node
// that did not survive. They are checked but not timed.
func (w *Worker) ExcludeUntil(until Time) {
	w.workerPool.mutex.Lock()
	defer w.workerPool.mutex.Unlock()
	w.excludeUntil = until
}

// collect returns the number of pending transactions. It requires workerPool.mutex.
func (w *Worker) collect(exited bool) int {
	if w.run == nil {
		return 0
	}
	return w.run.ledger.collect(exited, func(record *Record) {
		if observe := w.workerPool.options.Observe; observe != nil {
			observe(record)
		}
		if measurement := w.workerPool.measurement; measurement != nil {
			isExcluded := record.Start < w.excludeUntil
			measurement.add(record, isExcluded)
			if !isExcluded && measurement.contains(record.Start) {
				measurement.timeline.add(record, w.Name)
			}
		}
	})
}
