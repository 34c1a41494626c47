package activity

import (
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxPendingCommits limits pendingCommits, in which an entry whose verdict is lost would stay.
const maxPendingCommits = 2 * maxAccessSamples

// pendingCommits has the sampled entries without a verdict, each with the flag that its samples share.
type pendingCommits struct {
	mutex sync.Mutex
	byID  map[txn.ID]*atomic.Bool
}

// add returns the flag for a new entry with id. The samples of an earlier copy never count.
func (p *pendingCommits) add(id txn.ID) (isCommitted *atomic.Bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byID == nil || len(p.byID) == maxPendingCommits {
		p.byID = map[txn.ID]*atomic.Bool{}
	}
	isCommitted = new(atomic.Bool)
	p.byID[id] = isCommitted
	return isCommitted
}

func (p *pendingCommits) observeVerdicts(verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, verdict := range verdicts {
		if isCommitted := p.byID[verdict.Record.ID()]; isCommitted != nil {
			isCommitted.Store(verdict.Record.Status() == txn.StatusCommitted)
			delete(p.byID, verdict.Record.ID())
		}
	}
}
