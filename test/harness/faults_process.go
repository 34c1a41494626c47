//go:build unix

package harness

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/faultplan"
)

// Faults of processes and of their clocks.
var (
	Kill = Fault{Name: "sigkill",
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			i.KillProcess(target)
			return nil, nil
		}}

	// KillAndRestart restarts its target before the other processes have reacted.
	KillAndRestart = Fault{Name: "sigkill-restart",
		Inject: func(_ context.Context, _ *Injector, target *devcluster.Process) (func() error, error) {
			target.Kill()
			return nil, target.Start()
		}}

	Terminate = Fault{Name: "sigterm", Inject: terminateProcess}

	Pause = Fault{Name: "sigstop",
		Inject: func(_ context.Context, _ *Injector, target *devcluster.Process) (func() error, error) {
			return func() error { return SendSignal(target, syscall.SIGCONT) }, SendSignal(target, syscall.SIGSTOP)
		}}

	KillAll = Fault{Name: "sigkill-all", Target: faultplan.WholeCluster, MayBlock: true,
		Inject: func(_ context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
			i.killProcesses(i.GetProcesses())
			return nil, nil
		}}

	// RenewCertificate replaces the certificate and the key that every process of a TLS cluster uses.
	RenewCertificate = Fault{Name: "renew-certificate", Target: faultplan.WholeCluster,
		Inject: func(ctx context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
			_, err := i.RunCommand(ctx, "certs")
			return nil, err
		}}

	// ClockJump is never healed: the offset lasts until the next jump of the same store.
	ClockJump = Fault{Name: "clock-jump", Target: faultplan.AnyStore,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			offset := pickElement(i.Random, []time.Duration{
				0, 3 * time.Second, 10 * time.Minute, 100 * time.Hour,
			}) * time.Duration(1-2*i.Random.IntN(2))
			i.LogEvent("clock offset is %s", offset)
			return nil, i.UpdateSettings(target, func(settings *faultfs.Settings) { settings.ClockOffset = offset })
		}}
)

// SendSignal is Process.Signal, but succeeds for a process that has exited.
func SendSignal(process *devcluster.Process, signal os.Signal) error {
	if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// killProcesses signals all of processes before it waits for any, so that they die together.
func (i *Injector) killProcesses(processes []*devcluster.Process) {
	for _, process := range processes {
		_ = process.Signal(os.Kill)
	}
	for _, process := range processes {
		i.KillProcess(process)
	}
}

// terminateProcess does not wait for the exit, so that other faults can hit during the handoff.
func terminateProcess(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
	i.mayExit[target] = true
	child := target.GetChild()
	return func() error {
		select {
		case <-child.Exited():
			return nil
		case <-time.After(RecoveryTimeout):
			child.Kill()
			return errors.New(target.Name + " did not exit after SIGTERM")
		}
	}, SendSignal(target, syscall.SIGTERM)
}
