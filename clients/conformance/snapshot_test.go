//go:build unix

package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

func runGoSnapshot(ctx context.Context, db *seqkv.DB, get, scan step) result {
	snapshot, err := db.OpenSnapshot(ctx)
	if err != nil {
		return newGoResult(nil, err)
	}
	defer snapshot.Close()
	response, err := snapshot.Read(ctx, seqkv.ReadRequest{Keys: get.encodeKeys()})
	if err != nil {
		return newGoResult(nil, err)
	}
	var items []seqkv.Item
	request := seqkv.ScanRequest{Start: []byte(scan.Key), End: []byte(scan.End), Limit: scan.Limit, Reverse: scan.Reverse}
	for hasMore := true; hasMore; {
		page, err := snapshot.Scan(ctx, request)
		if err != nil {
			return newGoResult(nil, err)
		}
		items, hasMore = append(items, page.Entries...), page.More
		if request.Reverse {
			request.End = page.ContinueKey
		} else {
			request.Start = page.ContinueKey
		}
	}
	version := snapshot.GetID().Version
	return result{Attempts: []attempt{{Reads: []*history.Snapshot{
		workload.DecodeSnapshot(version, response.Entries), workload.DecodeSnapshot(version, items),
	}}}}
}

// snapshotNode is a node whose ordinary snapshots have all expired. It deletes the keys "p/..." before each read of
// a long snapshot, and fails with scanErr after it has served pageCount pages.
type snapshotNode struct {
	*seqkv.DB
	t         *testing.T
	pageCount atomic.Int64
	scanErr   error
	lastID    atomic.Pointer[string]
}

func newSnapshotNode(t *testing.T, db *seqkv.DB, pageCount int64, scanErr error) *snapshotNode {
	node := &snapshotNode{DB: db, t: t, scanErr: scanErr}
	node.pageCount.Store(pageCount)
	return node
}

func (n *snapshotNode) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if request.SnapshotID != "" {
		n.lastID.Store(&request.SnapshotID)
		_, err := n.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			tx.DeleteRange([]byte("p/"), []byte("p0"))
			return nil
		})
		if err != nil {
			return nil, err
		}
	} else if request.HasReadVersion {
		return nil, txn.ErrSnapshotExpired
	}
	return n.DB.Read(ctx, request)
}

func (n *snapshotNode) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	switch {
	case request.SnapshotID == "":
		return nil, txn.ErrSnapshotExpired
	case n.pageCount.Add(-1) < 0:
		return nil, n.scanErr
	}
	return n.DB.Scan(ctx, request)
}

func (n *snapshotNode) waitForRelease() {
	request := txn.ReadRequest{Keys: [][]byte{[]byte("a")}, SnapshotID: *n.lastID.Load()}
	require.NoError(n.t, harness.WaitUntil(n.t.Context(), func(ctx context.Context) error {
		if _, err := n.DB.Read(ctx, request); !txn.ErrSnapshotExpired.Is(err) {
			return fmt.Errorf("read of the snapshot returned %w, expected SNAPSHOT_EXPIRED", err)
		}
		return nil
	}))
}

func newSnapshotPlan(reverse bool) plan {
	scan := step{Kind: stepScan, Key: "p/", End: "p0", Limit: 3, Reverse: reverse}
	return plan{ReadsSnapshot: true, Steps: []step{newGet("p/00", "p/absent"), scan}}
}

// putRows writes 20 keys in the range of newSnapshotPlan, which it returns, and one on each side of it.
func putRows(t *testing.T, run planRunner) (items []history.Item) {
	puts := []step{{Kind: string(history.Put), Key: "p"}, {Kind: string(history.Put), Key: "p0"}}
	for index := range 20 {
		puts = append(puts, step{Kind: string(history.Put), Key: fmt.Sprintf("p/%02d", index), Value: fmt.Sprint(index)})
	}
	version := requireStatus(t, history.Committed, run(newPlan(puts...))).Version
	for _, put := range puts[2:] {
		items = append(items, history.Item{Key: put.Key, Value: put.Value, Version: version, Exists: true})
	}
	return items
}

func TestLongSnapshotOutlivesItsVersionAndItsNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		for _, reverse := range []bool{false, true} {
			first, second := newSnapshotNode(t, db, 2, txn.ErrUnavailable), newSnapshotNode(t, db, 1000, nil)
			run := tested.start(t, clientConfig{endpoints: []string{
				serve(t, tested, security.Policy{}, first), serve(t, tested, security.Policy{}, second),
			}})
			expected := putRows(t, run)
			finished := run(newSnapshotPlan(reverse))
			require.Empty(t, finished.Reason, finished.Message)
			get, scan := finished.Attempts[0].Reads[0], finished.Attempts[0].Reads[1]
			require.Equal(t, expected[0].Version, get.Version)
			require.Equal(t, []history.Item{expected[0], {Key: "p/absent"}}, get.Items)
			if reverse {
				slices.Reverse(expected)
			}
			require.Equal(t, expected, scan.Items)
			// On a loaded machine the client can leave the first node before it reads the snapshot.
			for _, node := range []*snapshotNode{second, first} {
				if node.lastID.Load() != nil {
					node.waitForRelease()
					break
				}
			}
		}
	})
}

func TestLongSnapshotReportsErrorsAndIsReleased(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		node := newSnapshotNode(t, seqkvtest.StartCluster(t).DB, 2, txn.ErrSnapshotExpired)
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, node)}})
		putRows(t, run)
		require.Equal(t, "SNAPSHOT_EXPIRED", run(newSnapshotPlan(false)).Reason, "an incomplete scan is an error")
		node.waitForRelease()

		endpoints := []string{serve(t, tested, security.Policy{}, &frontendtest.Database{})}
		require.Equal(t, "INCOMPATIBLE", tested.start(t, clientConfig{endpoints: endpoints})(newSnapshotPlan(false)).Reason)
	})
}

// snapshotCounter is a node that records whether each snapshot was released.
type snapshotCounter struct {
	*seqkv.DB
	isReleased sync.Map
}

func (c *snapshotCounter) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	id, err := c.DB.CreateSnapshot(ctx)
	if err == nil {
		c.isReleased.Store(id, false)
	}
	return id, err
}

func (c *snapshotCounter) ReleaseSnapshot(ctx context.Context, id txn.SnapshotID) error {
	c.isReleased.Store(id, true)
	return c.DB.ReleaseSnapshot(ctx, id)
}

func (c *snapshotCounter) requireAllReleased(t *testing.T) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		err := errors.New("no snapshot was created")
		for id, isReleased := range c.isReleased.Range {
			if err = nil; !isReleased.(bool) {
				return fmt.Errorf("snapshot %s was not released", id)
			}
		}
		return err
	}))
}
