package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/test/history"
)

const (
	resolveConcurrency = 64
	finalScanPageRows  = 1000
	minInternedBytes   = 512
)

// Recorder collects the calls of all clients of one cluster. It is safe for concurrent use.
type Recorder struct {
	start    time.Time
	lastTime atomic.Int64
	// clusterTime is the timestamp, in Unix milliseconds, of the last ID that a read returned.
	clusterTime atomic.Int64

	mutex      sync.Mutex
	operations []history.Operation
	// values has one copy of each value of at least minInternedBytes that a read returned.
	values map[string]string
	// feedVersion is the version up to which operations has every expiry.
	feedVersion uint64
	// clockLag is that of the last event up to feedVersion.
	clockLag history.ClockLag
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder { return &Recorder{start: time.Now(), values: make(map[string]string)} }

// Now returns the time on the clock of the recorded operations. It never returns a value twice, so
// that calls are ordered even while simulated time stands still.
func (r *Recorder) Now() time.Duration {
	for {
		last := r.lastTime.Load()
		if now := max(int64(time.Since(r.start)), last+1); r.lastTime.CompareAndSwap(last, now) {
			return time.Duration(now)
		}
	}
}

// Add records operation.
func (r *Recorder) Add(operation history.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	if operation.Snapshot != nil {
		r.internValues(operation.Snapshot.Items)
	}
}

func (r *Recorder) internValues(items []history.Item) {
	for index, item := range items {
		if len(item.Value) < minInternedBytes {
			continue
		}
		if value, ok := r.values[item.Value]; ok {
			items[index].Value = value
		} else {
			r.values[item.Value] = item.Value
		}
	}
}

// GetOperations returns the operations recorded so far. The caller must not modify them.
func (r *Recorder) GetOperations() []history.Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.operations)
}

func (r *Recorder) hasClusterTime() bool { return r.clusterTime.Load() != 0 }

func (r *Recorder) observeID(id uuid.UUID) {
	r.clusterTime.Store(int64(binary.BigEndian.Uint64(id[:]) >> 16))
}

// NewID returns a UUIDv7 dated lead after the ID that the last read returned. Before the first
// read it uses the wall clock.
func (r *Recorder) NewID(lead time.Duration) string {
	milliseconds := time.Now().UnixMilli()
	if r.hasClusterTime() {
		milliseconds = r.clusterTime.Load()
	}
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(milliseconds+lead.Milliseconds())<<16|0x7000|uint64(id[7]))
	return id.String()
}

// Complete prepares the history for history.Check. It gets a final outcome for every ID that was
// sent, looks up again each one that had an outcome, and scans keyRanges through each client.
func Complete(ctx context.Context, clients []*Client, keyRanges ...history.Range) error {
	contents := make(map[string][]*history.Transaction)
	isDecided := make(map[string]bool)
	for _, operation := range clients[0].recorder.GetOperations() {
		isDecided[operation.ID] = isDecided[operation.ID] || operation.Outcome != nil
		isKnown := func(other *history.Transaction) bool { return reflect.DeepEqual(other, operation.Transaction) }
		if operation.Method == history.MethodCommit && !slices.ContainsFunc(contents[operation.ID], isKnown) {
			contents[operation.ID] = append(contents[operation.ID], operation.Transaction)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(resolveConcurrency)
	index := 0
	for id, transactions := range contents {
		client := clients[index%len(clients)]
		index++
		group.Go(func() error { return resolveID(groupContext, client, id, isDecided[id], transactions) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, client := range clients {
		for _, keyRange := range keyRanges {
			scan := history.Scan{Range: keyRange, Limit: finalScanPageRows}
			if _, err := RetryCall(ctx, func() history.Operation { return client.ScanPages(ctx, scan) }); err != nil {
				return err
			}
		}
	}
	return completeExpiries(ctx, clients)
}

func resolveID(
	ctx context.Context,
	client *Client,
	id string,
	isDecided bool,
	transactions []*history.Transaction,
) error {
	getOutcome := client.GetOutcome
	if isDecided {
		getOutcome = client.LookupOutcome
	}
	_, err := RetryCall(ctx, func() history.Operation { return getOutcome(ctx, id) })
	// Only a resend tells which of several contents was decided.
	for index := 0; err == nil && len(transactions) > 1 && index < len(transactions); index++ {
		_, err = RetryCall(ctx, func() history.Operation { return client.Commit(ctx, id, transactions[index]) })
	}
	return err
}

// RetryCall repeats call while its error is transient, until ctx ends.
func RetryCall(ctx context.Context, call func() history.Operation) (history.Operation, error) {
	for {
		operation := call()
		if !slices.Contains([]history.ErrorKind{
			history.ErrorUnknown, history.ErrorRefused, history.ErrorSnapshotExpired,
		}, operation.Error) {
			return operation, nil
		}
		select {
		case <-ctx.Done():
			return operation, fmt.Errorf("%s through %s: %w; last error: %s", operation.Method, operation.Node,
				ctx.Err(), operation.ErrorText)
		case <-time.After(errorDelay):
		}
	}
}
