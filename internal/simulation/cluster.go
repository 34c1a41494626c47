package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/simulation/trace"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const nodeCount = 4

// Cluster is the state of one run. Its methods end the run on a failure, so they return no errors.
type Cluster struct {
	layout      layout
	trace       *trace.Trace
	network     *network.Network
	syncLatency time.Duration

	stores, nodes     []*Machine
	createdStoreCount int
	// clients[i] calls nodes[i].
	clients  []*workload.Client
	recorder *workload.Recorder

	// afterRecovery has the steps that end the current round on the recovered cluster.
	afterRecovery []func()
	hasClockJump  bool
	clockSteps    []history.Interval
	pauses        map[string][]history.Interval

	failures chan string
	result   Result
}

func newCluster(shape layout, events *trace.Trace, links *network.Network) *Cluster {
	c := &Cluster{
		layout: shape, trace: events, network: links, recorder: workload.NewRecorder(),
		pauses: make(map[string][]history.Interval), failures: make(chan string),
		result: Result{Layout: shape.name, FaultCounts: make(map[string]int)},
	}
	links.Latency = pickOne[time.Duration](30, 250, 1500) * time.Microsecond
	c.syncLatency = pickOne[time.Duration](100, 1000, 4000) * time.Microsecond
	events.Logf("layout %s, link latency %s, sync latency %s", shape.name, links.Latency, c.syncLatency)
	for range shape.storeCount {
		c.stores = append(c.stores, c.newStore())
	}
	maxPriority := pickOne[uint32](1, 1, 2)
	for index := range nodeCount {
		node := c.newNode(index+1, 1+rand.N(maxPriority))
		c.nodes = append(c.nodes, node)
		c.clients = append(c.clients, workload.NewExecutorClient(node.name, node.execute, c.recorder))
	}
	return c
}

// failf ends the run and does not return. The message begins with the kind of failure.
func (c *Cluster) failf(format string, arguments ...any) {
	c.failures <- fmt.Sprintf(format, arguments...)
	select {}
}

func (c *Cluster) listMachines() []*Machine { return slices.Concat(c.stores, c.nodes) }

func (c *Cluster) listStoreAddresses() (addresses []string) {
	for _, store := range c.stores {
		addresses = append(addresses, store.getAddress())
	}
	return addresses
}

func (c *Cluster) startCluster() {
	for _, m := range c.listMachines() {
		c.start(m)
	}
	c.runOperatorCommand(append([]string{
		"init", "--replicas", strconv.Itoa(c.layout.replicaCount),
		"--queue-partitions", strconv.Itoa(c.layout.partitionCount),
	}, c.layout.initFlags...)...)
	c.waitForRecovery()
}

// runOperatorCommand runs the seqkv command against the current stores, and requires it to succeed.
func (c *Cluster) runOperatorCommand(arguments ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	c.trace.Logf("seqkv %q", arguments)
	storesFlag := "--stores=" + strings.Join(c.listStoreAddresses(), ",")
	if err := c.runCommand(ctx, cli.Environment{}, append(slices.Clip(arguments), storesFlag)...); err != nil {
		c.failf("progress: seqkv %q: %v", arguments, err)
	}
}
