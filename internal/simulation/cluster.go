package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/simulation/trace"
	"github.com/seqkv/seqkv/internal/wire"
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
	// relays is nil unless the layout has them.
	relays []*Machine
	// clients[i] calls nodes[i].
	clients  []*workload.Client
	recorder *workload.Recorder
	// archivers write to objects. There are none unless the layout has an archive.
	archivers []*Machine
	objects   *objectStore

	// bulkLoads has those that are active, and last the one of the current round.
	bulkLoads []*bulkLoad

	// standbyRegion is the cluster of a pair that is not the primary, once the switches so far are complete.
	standbyRegion int
	// operatorRegion is the cluster of a pair whose topology the current round changes.
	operatorRegion int
	versionJump    history.VersionJump

	// afterRecovery has the steps that end the current round on the recovered cluster.
	afterRecovery []func()
	// damagedStore is the only store whose files are damaged, or nil. It may notice that at any time.
	damagedStore *Machine
	// cacheLists are those that any store has had at any fault of cacheFaults.
	cacheLists   [][]byte
	hasClockJump bool
	clockSteps   []history.Interval
	pauses       map[string][]history.Interval

	failures chan string
	result   Result
}

func newCluster(shape layout, events *trace.Trace, links *network.Network) *Cluster {
	c := &Cluster{
		layout: shape, trace: events, network: links, recorder: workload.NewRecorder(),
		pauses: make(map[string][]history.Interval), failures: make(chan string),
		objects: &objectStore{objects: map[string][]byte{}},
		result:  Result{Layout: shape.name, FaultCounts: make(map[string]int)},
	}
	links.Latency = pickOne[time.Duration](30, 250, 1500) * time.Microsecond
	c.syncLatency = pickOne[time.Duration](100, 1000, 4000) * time.Microsecond
	events.Logf("layout %s, link latency %s, sync latency %s", shape.name, links.Latency, c.syncLatency)
	for range shape.storeCount {
		c.stores = append(c.stores, c.newStore())
	}
	if shape.hasRelays {
		c.relays = []*Machine{c.newRelay(1), c.newRelay(2)}
	}
	if shape.hasRelays && shape.hasStandby {
		c.relays = append(c.relays, c.newRelay(3), c.newRelay(4))
	}
	maxPriority := pickOne[uint32](1, 1, 2)
	hasPreferredNode := shape.mayPreferNode && rand.N(2) == 0
	for index := range nodeCount {
		priority := 1 + rand.N(maxPriority)
		if hasPreferredNode && index == 0 {
			priority = maxPriority + 1
		}
		node := c.newNode(index+1, priority)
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

func (c *Cluster) listMachines() []*Machine { return slices.Concat(c.stores, c.nodes, c.relays) }

// listStoreAddresses returns those of the first cluster, if the layout has two.
func (c *Cluster) listStoreAddresses() []string { return c.listRegionAddresses(0) }

func (c *Cluster) startCluster() {
	// The overlay reads these variables.
	_ = os.Setenv("SIMULATED_CLUSTER_VERSION", strconv.Itoa(cmp.Or(c.layout.clusterVersion, wire.MaxVersion)))
	_ = os.Setenv("SIMULATED_TABLE_IMPORTS", strconv.FormatBool(c.layout.importsTables))
	if c.layout.tenantCount > 0 {
		_ = os.Setenv("SIMULATED_STORAGE_BYTES", strconv.Itoa(pickOne(storageBudgets...)))
	}
	c.initializeCluster()
	if c.layout.hasStandby {
		c.startStandby()
	}
	c.waitForRecovery()
}

// initializeCluster starts all machines, whose disks must be empty, and runs 'seqkv init'.
func (c *Cluster) initializeCluster() {
	for _, m := range c.listMachines() {
		c.start(m)
	}
	c.runOperatorCommand(append([]string{
		"init", "--replicas", strconv.Itoa(c.layout.replicaCount),
		"--queue-partitions", strconv.Itoa(c.layout.partitionCount),
	}, c.layout.initFlags...)...)
}

// transientRefusal is what a store answers to a change until it has the reports of the stores that have just become ready.
const transientRefusal = "too few reachable store processes"

// runOperatorCommand runs the seqkv command against the current stores. Any failure but transientRefusal ends the run.
func (c *Cluster) runOperatorCommand(arguments ...string) {
	arguments = append(slices.Clip(arguments), "--stores="+strings.Join(c.listRegionAddresses(c.operatorRegion), ","))
	c.trace.Logf("seqkv %q", arguments)
	c.waitUntil(fmt.Sprintf("seqkv %q succeeds", arguments), func(ctx context.Context) error {
		err := c.runCommand(ctx, cli.Environment{}, arguments...)
		if err != nil && !strings.Contains(err.Error(), transientRefusal) {
			c.failf("progress: seqkv %q: %v", arguments, err)
		}
		return err
	})
}
