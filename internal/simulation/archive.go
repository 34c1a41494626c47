package simulation

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// maxRestorePointDraws limits the search for a version that is not in a gap or before the first base.
const maxRestorePointDraws = 8

var crashArchiver = Fault{Name: "crash-archiver", Target: faultplan.WholeCluster,
	Inject: func(c *Cluster, _ *Machine) func() {
		archiver := pickOne(c.archivers...)
		archiver.process.Kill()
		return func() { c.start(archiver) }
	}}

var failObjectStore = Fault{Name: "fail-object-store", Target: faultplan.WholeCluster,
	Inject: func(c *Cluster, _ *Machine) func() {
		c.objects.isFailing = true
		return func() { c.objects.isFailing = false }
	}}

// runWithClient calls task with a client of the current stores.
func (c *Cluster) runWithClient(ctx context.Context, name string, task func(*client.Client) error) error {
	source, err := client.Open(ctx,
		client.Config{Endpoint: &wire.Endpoint{Name: name}, Addresses: c.listStoreAddresses()})
	if err != nil {
		return err
	}
	defer source.Close()
	return task(source)
}

// startArchivers starts one or two archivers on one object store.
func (c *Cluster) startArchivers() {
	// With one base the log spans all faults, and with a short interval the faults hit the bases.
	config := archive.Config{
		Retention: pickOne(5*time.Second, time.Hour), BaseInterval: pickOne(2*time.Second, time.Hour), Parallelism: 2,
	}
	for index := range 1 + rand.N(2) {
		m := &Machine{name: fmt.Sprint("archiver-", index+1)}
		// An archiver exits if its first calls fail, and a supervisor then restarts it.
		m.main = func(ctx context.Context) error {
			for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, openRetryDelay) {
				err := c.runWithClient(ctx, m.name, func(source *client.Client) error {
					return archive.NewArchiver(source, c.objects, config).Run(ctx)
				})
				c.trace.Logf("%s has stopped: %v", m.name, err)
			}
			return nil
		}
		c.archivers = append(c.archivers, m)
		c.start(m)
	}
}

// planRestore requires the archive to reach the last version, stops the archivers and selects any version.
func (c *Cluster) planRestore() (plan *archive.Plan) {
	planVersion := func(version uint64) (*archive.Plan, error) {
		return archive.PlanRestore(context.Background(), c.objects, archive.RestorePoint{Version: &version}, io.Discard)
	}
	lastVersion := history.GetHighestVersion(c.recorder.GetOperations())
	c.waitUntil("the archive has the last version", func(context.Context) (err error) {
		_, err = planVersion(lastVersion)
		return err
	})
	for _, archiver := range c.archivers {
		archiver.process.Kill()
	}
	for range maxRestorePointDraws {
		if plan, err := planVersion(1 + rand.N(lastVersion)); err == nil {
			return plan
		}
	}
	plan, err := planVersion(lastVersion)
	if err != nil {
		c.failf("archive: it no longer has version %d: %v", lastVersion, err)
	}
	return plan
}

// checkRestoredState replaces the cluster with one that is restored from the archive, and checks its
// content as a scan of the old cluster, and then against the archive's own scan.
func (c *Cluster) checkRestoredState() {
	plan := c.planRestore()
	c.trace.Logf("restore %s", plan.Target)
	for _, m := range c.listMachines() {
		m.process.Kill()
		if m.disk != nil {
			m.disk.Erase()
		}
	}
	c.initializeCluster()
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	var parts errgroup.Group
	// Without parts, the rows go through the log.
	partCount := pickOne(0, 0, 1, 3)
	for index := range max(partCount, 1) {
		parts.Go(func() error {
			return c.restorePart(ctx, plan.Target.Version, bulkload.Part{Index: index, Count: partCount})
		})
	}
	if err := parts.Wait(); err != nil {
		c.failf("archive: restore of %s failed: %v", plan.Target, err)
	}
	reader := workload.NewExecutorClient("restore", c.nodes[0].execute, workload.NewRecorder())
	var scan history.Operation
	c.waitUntil("the restored cluster answers", func(ctx context.Context) error {
		scan = reader.Scan(ctx, history.Scan{Limit: seqkv.MaxScanRows}, nil)
		if scan.Snapshot == nil {
			return fmt.Errorf("scan failed: %s", scan.ErrorText)
		}
		return nil
	})
	scan.Start, scan.End = c.recorder.Now(), c.recorder.Now()
	scan.Snapshot.Version, scan.AtVersion = plan.Target.Version, &plan.Target.Version
	c.recorder.Add(scan)
	c.checkHistory()
	c.checkPastChanges(ctx, plan.Target.Version, scan.Snapshot.Items)
}

func (c *Cluster) restorePart(ctx context.Context, version uint64, part bulkload.Part) error {
	plan, err := archive.PlanRestoreOfPart(ctx, c.objects, archive.RestorePoint{Version: &version}, part, io.Discard)
	if err != nil {
		return err
	}
	return c.runWithClient(ctx, fmt.Sprint("restore-", part.Index+1), func(target *client.Client) error {
		log := target.OpenLog()
		defer log.Close()
		if part.Count > 0 {
			plan.Bulk = &archive.BulkTarget{
				Cluster: target, StoreAddresses: c.listStoreAddresses(), Part: part, TemporaryFiles: vfs.NewMem(),
			}
		}
		// A small fold is flushed after each segment.
		_, err := plan.Restore(ctx, log, pickOne(1, 1<<30), io.Discard)
		return err
	})
}
