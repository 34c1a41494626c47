// Package process runs groups of goroutines as simulated processes, which can be paused and killed.
//
// It needs the runtime of package overlay. There, one goroutine runs at a time until it blocks or
// uses a mutex, so simulation code needs none; time passes only while all are blocked; and the order of
// goroutines and the results of math/rand follow from the seed.
package process

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"time"

	"github.com/google/uuid"
)

// Network replaces the TCP sockets of the operating system.
type Network interface {
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	Listen(network, address string) (net.Listener, error)
}

// The overlay sets scheduler and installNetwork.
var (
	scheduler interface {
		Run(seed uint64, main func(), handlePanic func(value any))
		GetStepCount() uint64
		GetProcess() int32
		SetProcess(id int32)
		Kill(id int32)
		SetPaused(id int32, isPaused bool)
		SetClockOffset(id int32, nanoseconds int64)
		SetPreemption(interval uint32, maxNanoseconds int64)
	}
	installNetwork func(Network)
)

// processes is indexed by Process.id. The first runs the workload and injects the faults.
var processes = []*Process{{Name: "driver", exited: make(chan struct{})}}

// PathCounts has the number of times that any process has reached each code path that the overlay counts.
var PathCounts = map[string]int{}

// Process is one run of a program.
type Process struct {
	// Name is that of the machine, and so is the same after a restart.
	Name string
	// StorageDelay is the time that the storage of a store takes for the batches that it has read.
	StorageDelay time.Duration
	// SharingDelay is the longest time before a store caches the rows that a peer has loaded.
	SharingDelay time.Duration

	id           int32
	terminate    context.CancelFunc
	isTerminated bool
	exited       chan struct{}
	onExit       func(error)
	cleanups     []func()
}

// Simulate runs main as the first process, with network behind package net. main must end the
// program, because the goroutines of killed processes never exit.
func Simulate(seed uint64, network Network, main func()) error {
	if scheduler == nil {
		return errors.New("this binary lacks the simulated runtime; run 'go test ./internal/simulation'")
	}
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	uuid.SetRand(cryptorand.Reader)
	installNetwork(network)
	scheduler.Run(seed, main, handlePanic)
	return nil
}

// handlePanic ends the process of a goroutine whose panic nothing has recovered. A panic of the first
// process ends the program.
func handlePanic(value any) {
	if p := GetCurrent(); p.id != 0 {
		p.exit(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
		select {}
	}
}

// GetStepCount returns the number of goroutine switches so far.
func GetStepCount() uint64 { return scheduler.GetStepCount() }

// SetPreemption makes goroutines sleep for up to maxDuration at one in interval of the points before
// and after their critical sections. An interval of zero turns that off. The first process is exempt.
func SetPreemption(interval uint32, maxDuration time.Duration) {
	scheduler.SetPreemption(interval, int64(maxDuration))
}

// GetCurrent returns the process of the calling goroutine.
func GetCurrent() *Process { return processes[scheduler.GetProcess()] }

// Start runs main in a new process, which exits when main returns. Terminate ends its context.
// Unless the process is killed, onExit receives the result of main, or a panic of any of its goroutines.
func Start(name string, main func(context.Context) error, onExit func(error)) *Process {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Process{Name: name, id: int32(len(processes)), terminate: cancel, exited: make(chan struct{}), onExit: onExit}
	processes = append(processes, p)
	p.Go(func() { p.exit(main(ctx)) })
	return p
}

func (p *Process) exit(err error) {
	p.onExit(err)
	p.Kill()
}

// Go runs task in a new goroutine of p.
func (p *Process) Go(task func()) {
	defer scheduler.SetProcess(scheduler.GetProcess())
	scheduler.SetProcess(p.id)
	go task()
}

// AddCleanup makes the exit of p release a resource of the operating system. cleanup must not block.
func (p *Process) AddCleanup(cleanup func()) { p.cleanups = append(p.cleanups, cleanup) }

// Kill is SIGKILL: no goroutine of p runs again.
func (p *Process) Kill() {
	if !p.IsRunning() {
		return
	}
	scheduler.Kill(p.id)
	close(p.exited)
	for _, cleanup := range p.cleanups {
		cleanup()
	}
}

// Terminate is SIGTERM. It does not wait.
func (p *Process) Terminate() {
	p.isTerminated = true
	p.Go(p.terminate)
}

// IsTerminated reports whether Terminate has been called.
func (p *Process) IsTerminated() bool { return p.isTerminated }

// SetPaused is SIGSTOP or SIGCONT.
func (p *Process) SetPaused(isPaused bool) { scheduler.SetPaused(p.id, isPaused) }

// SetClockOffset sets the wall clock of p to the true time plus offset.
func (p *Process) SetClockOffset(offset time.Duration) { scheduler.SetClockOffset(p.id, int64(offset)) }

// Exited is closed when p has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// IsRunning is also true for a paused process.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}
