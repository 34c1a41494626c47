package devcluster

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// shutdownTimeout is how long Cluster.Stop waits for each role. It is short because a process may
// wait to hand over to a peer that is stopping too, and SIGKILL loses nothing that was acknowledged.
const shutdownTimeout = 3 * time.Second

// Close kills every process, waits for the exits and releases the ports. It keeps the directory.
func (c *Cluster) Close() {
	c.setReady(false)
	for _, process := range c.GetProcesses() {
		_ = process.Signal(os.Kill)
	}
	for _, process := range c.GetProcesses() {
		process.Kill()
	}
	c.releasePorts()
}

// Stop is Close after SIGTERM to the nodes and then the stores. On Linux it also stops a process
// that this user restarted with exactly the command in cluster.json.
func (c *Cluster) Stop() {
	for _, processes := range [][]*Process{c.Nodes, c.Stores} {
		var group sync.WaitGroup
		for _, process := range processes {
			group.Go(func() {
				if child := process.GetChild(); child.IsRunning() {
					_ = child.Stop(syscall.SIGTERM, shutdownTimeout)
				} else if child != nil {
					stopByCommand(child.command.Args)
				}
			})
		}
		group.Wait()
	}
	c.Close()
}

// stopByCommand stops processes that are not children. command has the listen addresses that this
// cluster has reserved, so it cannot match a process of another cluster.
func stopByCommand(command []string) {
	for _, signal := range []os.Signal{syscall.SIGTERM, os.Kill} {
		for _, process := range findByCommand(command) {
			_ = process.Signal(signal)
		}
		deadline := time.Now().Add(shutdownTimeout)
		for len(findByCommand(command)) > 0 && time.Now().Before(deadline) {
			time.Sleep(readyPollInterval)
		}
	}
}
