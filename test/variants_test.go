//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// faultRun is a cluster with its faults and its load.
type faultRun struct {
	*harness.Cluster
	catalog []harness.Fault
	// clients run the load. They are Cluster.Clients unless a variant replaces them.
	clients []*workload.Client
	options workload.Options
	// extraLoads run beside the random workload.
	extraLoads []func(clients []*workload.Client, seed uint64) (stop func())
}

// variants change a layout whose name is followed by theirs, as in "sharded+blobs+demotion".
var variants = map[string]func(*testing.T, *faultRun){
	"blobs": func(_ *testing.T, run *faultRun) {
		run.extraLoads = append(run.extraLoads, workload.StartLargeValues)
	},
	"contention": func(_ *testing.T, run *faultRun) {
		run.extraLoads = append(run.extraLoads, workload.StartContention)
	},
	"demotion": func(_ *testing.T, run *faultRun) {
		run.catalog = slices.Concat(run.catalog, slices.Repeat([]harness.Fault{harness.Demotion}, len(run.catalog)/4))
	},
	"transports": dialEveryTransport,
	// The checker needs the whole change feed, so "ttl" does not combine with a short log.
	"ttl": func(_ *testing.T, run *faultRun) { run.options.HasDeadlines = true },
}

func startFaultRun(t *testing.T, name string) *faultRun {
	names := strings.Split(name, "+")
	require.Contains(t, slices.Collect(maps.Keys(layouts)), names[0], "layout of %q", name)
	var variantFlags []string
	if slices.Contains(names, "demotion") {
		variantFlags = harness.DemotionFlags
	}
	cluster, catalog := layouts[names[0]](t, variantFlags...)
	run := newFaultRun(cluster, catalog)
	for _, variant := range names[1:] {
		require.Contains(t, slices.Collect(maps.Keys(variants)), variant, "variant of %q", name)
		variants[variant](t, run)
	}
	return run
}

func newFaultRun(cluster *harness.Cluster, catalog []harness.Fault) *faultRun {
	options := workload.Options{TenantCount: cluster.TenantCount}
	run := &faultRun{Cluster: cluster, catalog: catalog, clients: cluster.Clients, options: options}
	if cluster.TenantCount > 0 {
		run.extraLoads = append(run.extraLoads, func(clients []*workload.Client, seed uint64) func() {
			return workload.StartLogins(clients, seed, cluster.TenantCount)
		})
	}
	return run
}

func (r *faultRun) startLoad(t *testing.T, seed uint64) (stop func()) {
	r.options.Seed = seed
	stops := []func(){startCustomWorkload(t, r.clients, r.options)}
	for _, startLoad := range r.extraLoads {
		stops = append(stops, startLoad(r.clients, seed))
		t.Cleanup(stops[len(stops)-1])
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// dialEveryTransport gives the load one client per network transport. Each prefers another node, and fails over
// to the others.
func dialEveryTransport(t *testing.T, run *faultRun) {
	run.clients = slices.Clone(run.Clients[len(run.Nodes):])
	for index, transport := range bench.Transports[1:] {
		index %= len(run.Nodes)
		db, err := bench.DialNodes(t.Context(), transport, slices.Concat(run.Nodes[index:], run.Nodes[:index]))
		require.NoError(t, err)
		t.Cleanup(func() { _ = db.Close() })
		run.clients = append(run.clients, workload.NewClient(transport, db, run.Recorder))
	}
}

// newMixedLayout starts the previous release. Its faults upgrade and roll back single processes, and at some
// point upgrade all of them and finalize.
func newMixedLayout(options devcluster.Options, usesPostgres bool) layout {
	return func(t *testing.T, variantFlags ...string) (*harness.Cluster, []harness.Fault) {
		options := withVariantFlags(options, variantFlags)
		catalog := slices.Concat(harness.CommonFaults, harness.DiskFaults, harness.LogFaults)
		if usesPostgres {
			database := pgtest.StartCluster(t)
			options.PostgresURL = database.GetURL()
			catalog = slices.Concat(harness.CommonFaults, harness.NewPostgresFaults(database))
		}
		c := startMixedLayout(t, options)
		c.swapBinary(c.newBinary, c.Stores[0], c.Nodes[0])
		isFinalized := false
		changeRelease := harness.Fault{Name: "change-release",
			Inject: func(_ context.Context, i *harness.Injector, target *devcluster.Process) (func() error, error) {
				i.KillProcess(target)
				if target.Command[0] == c.oldBinary || isFinalized {
					target.Command[0] = c.newBinary
				} else {
					target.Command[0] = c.oldBinary
				}
				return nil, nil
			}}
		finalize := harness.Fault{Name: "finalize-upgrade", Target: faultplan.WholeCluster, IsExclusive: true,
			Inject: func(ctx context.Context, _ *harness.Injector, _ *devcluster.Process) (func() error, error) {
				for _, process := range c.GetProcesses() {
					if process.Command[0] == c.oldBinary {
						c.swapBinary(c.newBinary, process)
					}
				}
				isFinalized = true
				// A killed process of the previous release stays registered until its connection times out.
				return nil, harness.WaitUntil(ctx, func(context.Context) error {
					if output, err := c.finalize(); err != nil {
						return fmt.Errorf("%w: %s", err, output)
					}
					return nil
				})
			}}
		return c.Cluster, append(slices.Concat(catalog, slices.Repeat([]harness.Fault{changeRelease}, 8)), finalize)
	}
}

// waitForCounters waits until each pattern matches a positive sample of one of the processes.
func waitForCounters(t *testing.T, cluster *harness.Cluster, patterns ...string) {
	for _, pattern := range patterns {
		expression := regexp.MustCompile(`(?m)^` + pattern + ` [1-9]`)
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			for _, process := range cluster.GetProcesses() {
				if metrics, err := process.Fetch(ctx, "/metrics"); err == nil && expression.Match(metrics) {
					return nil
				}
			}
			return errors.New("no process has counted " + pattern)
		}))
	}
}

// TestFaultsWithVariants is TestFaults for the paths that the random workload and its faults rarely reach.
func TestFaultsWithVariants(t *testing.T) {
	t.Parallel()
	for index, name := range []string{
		"three+contention+transports", "sharded-node+contention", "sharded+blobs", "three+demotion", "mixed+blobs",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := startFaultRun(t, name)
			run.runFaults(t, uint64(index+1), func(injector *harness.Injector) (err error) {
				if strings.Contains(name, "contention") {
					const events = `seqkv_sequencer_reservation_events_total`
					waitForCounters(t, run.Cluster, events+`\{event="deferred"\}`, events+`\{event="withheld"\}`)
				}
				for round := 0; round < shortRoundCount && err == nil; round++ {
					err = injector.RunRound(t.Context(), injector.PickFaults(run.catalog)...)
				}
				return err
			})
		})
	}
}
