package node

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// errRoleLost ends the wait for a verdict that this cluster will not send, so that the caller can ask the new primary.
var errRoleLost = errors.New("the cluster stopped being the primary before the verdict arrived")

// checkPrimary returns txn.ErrStandby if the last view, which may be stale, is not that of a primary.
func (n *Node) checkPrimary() error {
	if state := n.getState(); !store.IsPrimary(state) {
		return store.NewStandbyError(state)
	}
	return nil
}

// openPrimaryWatch starts a watch that ends once the cluster is not the primary, unless the node accepts that. The feed of a
// deposed or stopped cluster is silent for ever, which a consumer could not tell from an idle primary.
func (n *Node) openPrimaryWatch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if n.acceptsLag || n.isPaired {
		return n.watchChanges(ctx, request)
	} else if err := n.checkPrimary(); err != nil {
		return nil, err
	}
	watcher, err := n.watchChanges(ctx, request)
	if err != nil {
		return nil, err
	}
	return &primaryWatcher{Watcher: watcher, node: n}, nil
}

// primaryWatcher checks the role at each progress mark, of which there is one at least every 3 s without a transaction.
type primaryWatcher struct {
	txn.Watcher
	node *Node
	err  error
}

// Next implements txn.Watcher.
func (w *primaryWatcher) Next(ctx context.Context) (*txn.Event, error) {
	if w.err != nil {
		return nil, w.err
	}
	event, err := w.Watcher.Next(ctx)
	if err == nil && len(event.Changes) == 0 {
		if w.err = w.node.checkPrimary(); w.err != nil {
			w.Close()
			return nil, w.err
		}
	}
	return event, err
}
