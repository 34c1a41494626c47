package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/simulation/disk"
	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/workload"
)

const openRetryDelay = 100 * time.Millisecond

// Machine runs one store, node or relay.
type Machine struct {
	name, host string
	// zone is empty unless this is a store in a layout with zones.
	zone string
	main func(context.Context) error
	// process is the current or last run of main.
	process     *process.Process
	clockOffset time.Duration
	// bootCount is the number of power losses.
	bootCount uint64

	// disk is nil for a node. image is an earlier state of it, or nil.
	disk  *disk.Disk
	image *disk.Image
	// db is nil unless this is a node that accepts calls.
	db *seqkv.DB
}

func (m *Machine) getAddress() string { return m.host + ":7500" }

func (m *Machine) getAdminAddress() string { return m.host + ":7600" }

func (m *Machine) isRunning() bool { return m.process != nil && m.process.IsRunning() }

// execute implements workload.Executor.
func (m *Machine) execute(call func(*seqkv.DB) error) error {
	db, node := m.db, m.process
	if db == nil {
		return workload.ErrNodeLost
	}
	result := make(chan error, 1)
	node.Go(func() { result <- call(db) })
	select {
	case err := <-result:
		return err
	case <-node.Exited():
		if len(result) > 0 {
			return <-result
		}
		return workload.ErrNodeLost
	}
}

// runCommand runs the seqkv command in the current process.
func (c *Cluster) runCommand(ctx context.Context, environment cli.Environment, arguments ...string) error {
	if code := cli.RunCommand(ctx, environment, arguments, strings.NewReader(""), c.trace, c.trace); code != 0 {
		return fmt.Errorf("exit code %d after %q", code, c.trace.GetLastLine())
	}
	return nil
}

// newStore returns a machine with an empty disk that is not started.
func (c *Cluster) newStore() *Machine {
	c.createdStoreCount++
	m := &Machine{
		name: fmt.Sprintf("store-%02d", c.createdStoreCount), host: fmt.Sprint("127.0.1.", c.createdStoreCount),
		disk: disk.New(c.trace, c.syncLatency),
	}
	if c.layout.zoneCount > 0 {
		m.zone = fmt.Sprint("zone-", (c.createdStoreCount-1)*c.layout.zoneCount/c.layout.storeCount)
	}
	// A short retention lets the log be truncated within a run. The check of deadlines needs all of it.
	feedRetention := 5 * time.Second
	if c.layout.hasDeadlines {
		feedRetention = maxRunDuration
	}
	m.main = func(ctx context.Context) error {
		return c.runCommand(ctx, cli.Environment{FS: m.disk.Mount(), MinDumpBytes: 1}, slices.Concat([]string{
			"store", "--name", m.name, "--listen", m.getAddress(), "--admin-listen", m.getAdminAddress(),
			"--zone", m.zone, "--data-dir", "/data", "--memory", "256MiB", "--feed-retention", feedRetention.String(),
			"--peers", strings.Join(c.listRegionAddresses(c.getRegion(m)), ","),
		}, c.layout.storeFlags)...)
	}
	return m
}

// newNode returns the machine of a game server with an embedded node.
func (c *Cluster) newNode(number int, priority uint32) *Machine {
	m := &Machine{name: fmt.Sprint("node-", number), host: fmt.Sprint("127.0.2.", number)}
	m.main = func(ctx context.Context) error {
		m.process.AddCleanup(func() { m.db = nil })
		for {
			db, err := seqkv.Open(ctx, seqkv.Config{
				Name: m.name, StoreAddresses: c.listStoreAddresses(), Priority: priority,
				RelayAddress: c.getRelayAddress(number, 0), StandbyRelayAddress: c.getRelayAddress(number, 1),
				StandbyStoreAddresses: c.listRegionAddresses(1), Archive: c.openNodeArchive(),
			})
			if err == nil {
				m.db = db
				<-ctx.Done()
				m.db = nil
				return db.Close()
			}
			if !wakeup.Sleep(ctx, openRetryDelay) {
				return nil
			}
			if !errors.Is(err, seqkv.ErrUnavailable) && !errors.Is(err, seqkv.ErrDeadlineExceeded) {
				return err
			}
		}
	}
	return m
}

// start runs m unless it is running. The run fails if the process exits without cause.
func (c *Cluster) start(m *Machine) {
	if m.isRunning() {
		return
	}
	c.trace.Logf("start %s", m.name)
	c.network.SetPower(m.name, true)
	m.process = process.Start(m.name, m.main, func(err error) {
		// Pebble panics if a shutdown ends its wait for space.
		hasDiskFault := m.disk != nil &&
			(m.disk.FailsSyncs || m == c.damagedStore || (m.disk.IsFull && m.process.IsTerminated()))
		if !hasDiskFault && (err != nil || !m.process.IsTerminated()) {
			c.failf("exit: %s exited without cause: %v", m.name, err)
		}
	})
	m.process.SetClockOffset(m.clockOffset)
}

// readBootClock replaces platform.ReadBootClock. The uptime of every machine is the duration of the run.
func (c *Cluster) readBootClock() platform.BootClock {
	for _, m := range c.listMachines() {
		if m.process == process.GetCurrent() {
			return platform.BootClock{ID: xxh3.HashStringSeed(m.name, m.bootCount), Uptime: c.recorder.Now()}
		}
	}
	return platform.BootClock{}
}

// cutPower kills machines together, without closing their connections, and drops unsynced writes.
func (c *Cluster) cutPower(machines ...*Machine) {
	for _, m := range machines {
		c.network.SetPower(m.name, false)
		m.process.Kill()
		m.bootCount++
		if m.disk != nil {
			m.disk.DropUnsynced()
		}
	}
}
