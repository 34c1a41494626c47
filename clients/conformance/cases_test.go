//go:build unix

package conformance

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// caseDatabase has the faults that the cases of TestCases rely on:
//   - No watch starts before the first commit.
//   - The first commit that writes "conflict" conflicts.
//   - The first commit that writes "unanswered" takes effect, but gets txn.ErrUnavailable.
//   - The first renewal of a snapshot is refused, and each later one writes "renewed".
type caseDatabase struct {
	*seqkv.DB
	// beforeCommit ends with endBeforeCommit, or with the test.
	beforeCommit                             context.Context
	endBeforeCommit                          context.CancelFunc
	hasConflicted, hasLostAnswer, hasRefused atomic.Bool
}

func (d *caseDatabase) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	<-d.beforeCommit.Done()
	return d.DB.Watch(ctx, request)
}

func (d *caseDatabase) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	defer d.endBeforeCommit()
	key := string(transaction.Mutations[0].Key)
	if key == "conflict" && !d.hasConflicted.Swap(true) {
		conflict := &txn.Conflict{Reason: txn.ConflictKey, Key: []byte(key)}
		return &txn.Outcome{ID: transaction.ID, Status: txn.StatusConflict, Conflict: conflict}, nil
	}
	outcome, err := d.DB.Commit(ctx, transaction)
	if key == "unanswered" && !d.hasLostAnswer.Swap(true) {
		return nil, txn.ErrUnavailable
	}
	return outcome, err
}

func (d *caseDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if request.SnapshotID != "" {
		if !d.hasRefused.Swap(true) {
			return nil, txn.ErrUnauthenticated
		}
		if _, err := d.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			tx.Add([]byte("renewed"), 1)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return d.DB.Read(ctx, request)
}

func (l library) runCase(t *testing.T, name string) {
	database := &caseDatabase{DB: seqkvtest.StartCluster(t).DB}
	database.beforeCommit, database.endBeforeCommit = context.WithCancel(t.Context())
	l.runProgram(t, serve(t, l, security.Policy{}, database), "case", name)
}

// TestCases runs the cases of drivers/cases.cpp and drivers/Cases.cs, which a plan cannot express. Each has its own
// process and node.
func TestCases(t *testing.T) {
	t.Parallel()
	for name, libraryNames := range map[string][]string{
		"commit-after-watch":             {"cpp", "csharp"},
		"other-client-after-watch":       {"cpp", "csharp"},
		"watch-without-node":             {"cpp", "csharp"},
		"watch-in-callback":              {"cpp"},
		"watch-without-free-pool-thread": {"csharp"},
		"callback-exception":             {"cpp"},
		"no-free-descriptor":             {"cpp", "csharp"},
		"unlimited-retries":              {"cpp", "csharp"},
		"silent-first-address":           {"cpp", "csharp"},
		"foreign-exception":              {"cpp"},
		"renewal-after-refusal":          {"cpp"},
	} {
		t.Run(name, func(t *testing.T) {
			forEachLibrary(t, func(t *testing.T, tested library) {
				if !slices.Contains(libraryNames, tested.name) {
					t.Skip("the driver does not have this case")
				}
				tested.runCase(t, name)
			})
		})
	}
}
