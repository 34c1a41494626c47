package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	// bulkPrefix is above the keys of the workload.
	bulkPrefix                 = "~bulk/"
	bulkCellCount, rowsPerCell = 12, 4
	// bulkCellBytes is what a cell claims to have, so that the stores spread the range.
	bulkCellBytes = 16 << 20
	// bulkLoadTimeout covers the moves before a load and the wait for its last copies.
	bulkLoadTimeout = 3 * recoveryTimeout
	bulkCheckPause  = 200 * time.Millisecond
)

var crashLoader = Fault{Name: "crash-loader", Target: faultplan.WholeCluster,
	Inject: func(c *Cluster, _ *Machine) func() {
		loader := pickOne(c.bulkLoads[len(c.bulkLoads)-1].loaders...)
		loader.process.Kill()
		return func() { c.start(loader) }
	}}

// splitLoadedRange moves a part of the range of the current load.
var splitLoadedRange = newTopologyChange("split-loaded-range", func(c *Cluster) {
	c.runOperatorCommand("cluster", "split", "--no-wait", string(pickOne(c.bulkLoads[len(c.bulkLoads)-1].rows...).Key))
	c.runOperatorCommand("cluster", "rebalance", "--no-wait")
})

// bulkLoad is one load, and what its clients have observed.
type bulkLoad struct {
	prefix  string
	rows    []*pb.Row
	loaders []*Machine
	// readCellCount is the number of cells that the loaders have read.
	readCellCount int
	// result is that of a loader that has seen the activation.
	result bulkload.Result
	// lastEmptyVersion and firstFullVersion are of snapshots without and with the rows, or zero.
	lastEmptyVersion, firstFullVersion uint64
	// The last row is deleted once the rows are visible. deleteVersion is set when that is certain.
	mayBeDeleted  bool
	deleteVersion uint64
}

// runRoundWithLoad is runRound during a bulk load, which it then completes or abandons.
func (c *Cluster) runRoundWithLoad(faults []Fault) {
	load := c.startLoad()
	ctx, stopChecks := context.WithCancel(context.Background())
	var checks sync.WaitGroup
	checks.Go(func() {
		for wakeup.Sleep(ctx, rand.N(bulkCheckPause)) {
			// Any call may fail during a fault.
			_ = c.checkLoad(pickOne(c.nodes...), pickOne(load, load, pickOne(c.bulkLoads...)))
		}
	})
	// The faults begin during the reservation, the runs, or the wait for the activation.
	minCellCount := pickOne(0, 1, bulkCellCount)
	c.waitWithin(bulkLoadTimeout, "the loaders read their cells", func(context.Context) error {
		return expectCondition(load.readCellCount >= minCellCount, "they have read %d", load.readCellCount)
	})
	sleepUpTo(pickOne(shortGap, mediumGap, txn.SnapshotAge+mediumGap))
	c.runRound(faults)
	isAbandoned := rand.N(3) == 0 && c.abandonLoad(load)
	c.waitWithin(bulkLoadTimeout, "the load ends", func(context.Context) error {
		return expectCondition(isAbandoned || load.result.Version != 0, "no loader has seen the activation")
	})
	stopChecks()
	checks.Wait()
	for _, loader := range load.loaders {
		loader.process.Kill()
	}
	c.checkLoads()
	if isAbandoned {
		// The next load gets the same range.
		c.bulkLoads = c.bulkLoads[:len(c.bulkLoads)-1]
	}
	c.waitForRecovery()
}

func expectCondition(isMet bool, format string, arguments ...any) error {
	if isMet {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// startLoad starts one to three loaders, each of which repeats its part until the load is active.
func (c *Cluster) startLoad() *bulkLoad {
	load := &bulkLoad{prefix: fmt.Sprint(bulkPrefix, len(c.bulkLoads), "/")}
	c.bulkLoads = append(c.bulkLoads, load)
	fingerprint := fmt.Appendf(nil, "%x", rand.Uint64())
	source := &bulkload.Source{Fingerprint: fingerprint, End: txn.PrefixRange([]byte(load.prefix)).End}
	for cell := range bulkCellCount {
		start := fmt.Sprintf("%s%02d/", load.prefix, cell)
		source.Cells = append(source.Cells, bulkload.Cell{Start: []byte(start), ByteCount: bulkCellBytes})
		for index := range rowsPerCell {
			// A row of an abandoned load would show among those of the next one.
			load.rows = append(load.rows, &pb.Row{Key: fmt.Appendf(nil, "%s%d/%.2s", start, index, fingerprint), Value: fingerprint})
		}
	}
	cellDelay := pickOne(shortGap, mediumGap)
	source.ReadCells = func(_ context.Context, first, end int, emit func(*pb.Row) error) (err error) {
		for _, row := range load.rows[first*rowsPerCell : end*rowsPerCell] {
			err = errors.Join(err, emit(row.CloneVT()))
		}
		sleepUpTo(cellDelay * time.Duration(end-first))
		load.readCellCount += end - first
		return err
	}
	partCount := 1 + rand.N(3)
	for index := range partCount {
		m := &Machine{name: fmt.Sprint("loader-", index+1)}
		options := bulkload.Options{
			Concurrency: pickOne(1, 4), Part: bulkload.Part{Index: index, Count: partCount}, AllowsFeeds: true, Progress: io.Discard,
		}
		m.main = func(ctx context.Context) error {
			for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, longGap) {
				if load.result.Version != 0 {
					continue
				}
				err := c.runWithClient(ctx, m.name, func(cluster *client.Client) error {
					result, err := bulkload.Run(ctx, cluster, source, options)
					// A loader that restarts after the activation finds the last row deleted.
					if (err == nil || (load.mayBeDeleted && errors.Is(err, bulkload.ErrRangeNotEmpty))) && result.Version != 0 {
						load.result = result
					}
					return err
				})
				c.trace.Logf("%s has ended at version %d: %v", m.name, load.result.Version, err)
			}
			return nil
		}
		load.loaders = append(load.loaders, m)
		c.start(m)
	}
	return load
}

// abandonLoad reports whether load has ended without its activation. Otherwise its loaders continue.
func (c *Cluster) abandonLoad(load *bulkLoad) (isAbandoned bool) {
	for _, loader := range load.loaders {
		loader.process.Kill()
	}
	// A request of a killed loader may be in flight.
	time.Sleep(longGap)
	c.waitUntil("the load is abandoned or active", func(ctx context.Context) error {
		return c.runWithClient(ctx, "abandon", func(cluster *client.Client) error {
			ended, err := bulkload.Abandon(ctx, cluster, nil)
			isAbandoned = ended.GetPhase() == pb.BulkLoad_PHASE_ABANDONED
			return err
		})
	})
	if isAbandoned {
		c.trace.Logf("abandoned the load")
		return true
	}
	for _, loader := range load.loaders {
		c.start(loader)
	}
	return false
}

// checkLoads requires that every node reads each load as it is.
func (c *Cluster) checkLoads() {
	for _, load := range c.bulkLoads {
		for _, node := range c.nodes {
			c.waitUntil(node.name+" reads a load", func(context.Context) error { return c.checkLoad(node, load) })
		}
	}
}

// checkLoad reads load through node, and commits what depends on that. It returns the errors of those calls.
func (c *Cluster) checkLoad(node *Machine, load *bulkLoad) error {
	ctx, wasVisible := context.Background(), load.firstFullVersion != 0 || load.result.Version != 0
	first, last := load.rows[0].Key, load.rows[len(load.rows)-1].Key
	return node.execute(func(db *seqkv.DB) error {
		isReverse := rand.N(2) == 0
		page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(load.prefix), Limit: seqkv.MaxScanRows, Reverse: isReverse})
		if err != nil {
			return err
		} else if isReverse {
			slices.Reverse(page.Entries)
		}
		isVisible := c.checkLoadedRows(load, page.Entries, page.ReadVersion)
		if wasVisible && !isVisible {
			c.failf("bulk: a fresh read of %s at version %d lacks the rows", load.prefix, page.ReadVersion)
		}
		// An earlier snapshot must keep its content.
		if version := load.lastEmptyVersion; version != 0 {
			response, err := db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{first}, ReadVersion: version, HasReadVersion: true})
			if err == nil && response.Entries[0].Exists {
				c.failf("bulk: %q exists at version %d, where its range was empty", first, version)
			}
		}
		if isVisible && load.deleteVersion == 0 {
			load.mayBeDeleted = true
			outcome, err := commitMutation(ctx, db, &seqkv.Transaction{}, seqkv.Mutation{Kind: seqkv.MutationDelete, Key: last})
			if err == nil && outcome.Status == seqkv.StatusCommitted {
				load.deleteVersion = outcome.Version
			} else if errors.Is(err, seqkv.ErrInvalidArgument) {
				c.failf("bulk: a write after the activation failed: %v", err)
			}
			return err
		}
		// The sequencer must agree with the read: through a conflict, or through the value of a condition.
		transaction := &seqkv.Transaction{Conditions: []seqkv.Condition{{Kind: seqkv.ConditionAbsent, Key: first}}}
		if !isVisible && rand.N(2) == 0 {
			transaction = &seqkv.Transaction{ReadVersion: page.ReadVersion, HasReadVersion: true, ReadKeys: [][]byte{first}}
			sleepUpTo(mediumGap)
		}
		outcome, err := commitMutation(ctx, db, transaction, seqkv.Mutation{Kind: seqkv.MutationDelete, Key: []byte(bulkPrefix)})
		if err == nil && outcome.Status == seqkv.StatusCommitted {
			c.checkLoadedRows(load, nil, outcome.Version)
		}
		return err
	})
}

func commitMutation(
	ctx context.Context, db *seqkv.DB, transaction *seqkv.Transaction, mutation seqkv.Mutation,
) (*seqkv.Outcome, error) {
	transaction.ID, transaction.Mutations = db.NewID(), []seqkv.Mutation{mutation}
	return db.Commit(ctx, transaction)
}

// checkLoadedRows requires that actual, the content of the range of load at version, is all of its rows or none, and
// that they have appeared at one version. It reports whether it is all.
func (c *Cluster) checkLoadedRows(load *bulkLoad, actual []seqkv.Item, version uint64) bool {
	if len(actual) == 0 {
		load.lastEmptyVersion = max(load.lastEmptyVersion, version)
	} else if load.firstFullVersion == 0 || version < load.firstFullVersion {
		load.firstFullVersion = version
	}
	expected, activation := load.rows, load.result.Version
	if (load.deleteVersion != 0 && version >= load.deleteVersion) || (load.mayBeDeleted && len(actual) < len(expected)) {
		expected = expected[:len(expected)-1]
	}
	isEqual := func(item seqkv.Item, row *pb.Row) bool {
		return bytes.Equal(item.Key, row.Key) && bytes.Equal(item.Value, row.Value) && item.Version == actual[0].Version
	}
	switch {
	case len(actual) > 0 && !slices.EqualFunc(actual, expected, isEqual):
		c.failf("bulk: %s has %d rows at version %d, which differ from the expected %d", load.prefix, len(actual), version,
			len(expected))
	case load.firstFullVersion != 0 && (load.lastEmptyVersion >= load.firstFullVersion || load.firstFullVersion < activation),
		activation != 0 && load.lastEmptyVersion >= activation:
		c.failf("bulk: %s is empty at version %d and full at version %d; its activation has version %d", load.prefix,
			load.lastEmptyVersion, load.firstFullVersion, activation)
	}
	return len(actual) > 0
}

// deleteLoads leaves only the keys that the history explains.
func (c *Cluster) deleteLoads() {
	if len(c.bulkLoads) > 0 {
		c.deletePrefix(bulkPrefix)
	}
}

func (c *Cluster) deletePrefix(prefix string) {
	keyRange := txn.PrefixRange([]byte(prefix))
	c.waitUntil("the rows of "+prefix+" are deleted", func(ctx context.Context) error {
		return pickOne(c.nodes...).execute(func(db *seqkv.DB) error {
			deletion := seqkv.Mutation{Kind: seqkv.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}
			outcome, err := commitMutation(ctx, db, &seqkv.Transaction{}, deletion)
			if err != nil {
				return err
			}
			return expectCondition(outcome.Status == seqkv.StatusCommitted, "status is %s", outcome.Status)
		})
	})
}
