package bulkload

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// diskCheckBytes of batches separate two checks of the stores' disks.
const diskCheckBytes = 4 << 20

// restoreLog makes the batches of a restore respect the reserve of the disks, because no admission applies to them.
type restoreLog struct {
	store.Log
	ctx            context.Context
	operator       *admin.Operator
	progressOutput io.Writer
	uncheckedBytes int
	warnings       rate.Sometimes
	// refusal is the result of the last check.
	refusal    atomic.Pointer[txn.Error]
	isChecking atomic.Bool
	// err is set once a batch has been omitted.
	err error
}

// NewRestoreLog returns log, the commit log of the cluster with status, with a Commit that waits while that cluster
// would refuse transactions for lack of disk space. Commit is not safe for concurrent use.
func NewRestoreLog(ctx context.Context, log store.Log, endpoint *wire.Endpoint, status *pb.StoreStatus, progressOutput io.Writer) store.Log {
	if status.Backend == postgresBackend {
		return log
	}
	return &restoreLog{
		Log: log, ctx: ctx, operator: admin.NewOperator(endpoint, GetStoreAddresses(status)), progressOutput: progressOutput,
		warnings: rate.Sometimes{Interval: reminderInterval},
	}
}

// Commit implements store.Log.
func (l *restoreLog) Commit(batch *pb.Batch, done func(error)) {
	if l.uncheckedBytes += batch.SizeVT(); l.uncheckedBytes >= diskCheckBytes && l.err == nil {
		l.uncheckedBytes, l.err = 0, l.waitForDiskSpace()
	}
	if l.err != nil {
		done(l.err)
	} else {
		l.Log.Commit(batch, done)
	}
}

// waitForDiskSpace starts a check, but acts on the result of the previous one, so that a slow store delays no batch.
func (l *restoreLog) waitForDiskSpace() error {
	for start := time.Now(); ; {
		if l.isChecking.CompareAndSwap(false, true) {
			go l.runCheck()
		}
		refusal := l.refusal.Load()
		if refusal == nil {
			return nil
		} else if time.Since(start) > stallTimeout {
			return refusal
		}
		l.warnings.Do(func() { fmt.Fprintf(l.progressOutput, "restore: waiting, because %v\n", refusal) })
		if !wakeup.Sleep(l.ctx, timing.MaintenanceInterval) {
			return context.Cause(l.ctx)
		}
	}
}

// runCheck leaves all other faults to the batches.
func (l *restoreLog) runCheck() {
	defer l.isChecking.Store(false)
	ctx, cancel := context.WithTimeout(l.ctx, timing.TransferTimeout)
	defer cancel()
	if description, err := l.operator.Describe(ctx); err == nil {
		l.refusal.Store(findFullDisks(description))
	}
}

// findFullDisks returns txn.ErrDiskFull if most members of a shard or a log have a full disk, and otherwise nil.
func findFullDisks(description *clusterpb.Description) *txn.Error {
	if description.GetTopology() == nil {
		return nil
	}
	isFull := map[string]bool{}
	for _, report := range description.Reports {
		isFull[report.Name] = report.IsDiskFull
	}
	for _, placement := range topology.GetPlacements(description.Topology) {
		full := slices.DeleteFunc(slices.Clone(placement.Members), func(name string) bool { return !isFull[name] })
		if 2*len(full) > len(placement.Members) {
			return txn.ErrDiskFull.Withf("the disks of stores %q are full", full)
		}
	}
	return nil
}
