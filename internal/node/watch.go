package node

import (
	"context"

	"github.com/seqkv/seqkv/internal/archivefeed"
	"github.com/seqkv/seqkv/internal/txn"
)

// Watch starts a watch. ctx limits only the start. A watch takes no part in admission.
func (n *Node) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if err := n.CheckOpen(); err != nil {
		return nil, err
	}
	keyRange, err := request.GetRange()
	if err != nil || !request.PreviousValues {
		return n.openPrimaryWatch(ctx, request)
	}
	if err := n.RecordPreviousValues(ctx, "", keyRange, watchRecordingDuration); err != nil {
		return nil, err
	}
	watcher, err := n.openPrimaryWatch(ctx, request)
	if err != nil {
		return nil, err
	}
	return n.newRecordingWatcher(watcher, keyRange), nil
}

// newFeed returns Node.watchChanges.
func (n *Node) newFeed() func(context.Context, txn.WatchRequest) (txn.Watcher, error) {
	if n.archive == nil {
		return n.store.Watch
	}
	return archivefeed.New(n.ctx, archivefeed.Config{
		Archive: n.archive, WatchLog: n.store.Watch, GetClusterID: n.store.GetEndpoint().GetClusterID,
		GetState: n.getState,
	}).Watch
}
