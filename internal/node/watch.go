package node

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

// Watch starts a watch. ctx limits only the start. A watch takes no part in admission.
func (n *Node) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if err := n.CheckOpen(); err != nil {
		return nil, err
	}
	return n.store.Watch(ctx, request)
}
