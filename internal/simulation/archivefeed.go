package simulation

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// archiveFeedLayouts run only when they are named. Their logs drop changes after 5 s, and watches then read the archive.
var archiveFeedLayouts = map[string]layout{
	"archive-feed": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, hasArchive: true, hasArchiveFeed: true,
		extraFaults: append(slices.Repeat([]Fault{watchOldVersions}, 16), crashArchiver, crashArchiver, failObjectStore),
	},
	"archive-feed-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, hasArchive: true, hasArchiveFeed: true,
		initFlags:   []string{"--split-keys", splitKeys},
		extraFaults: append(slices.Repeat([]Fault{watchOldVersions}, 16), crashArchiver, failObjectStore, splitAndMove),
	},
}

// watchOldVersions starts a watch after a random earlier version on each node. They last during the next faults.
var watchOldVersions = Fault{Name: "watch-old-versions", Target: faultplan.WholeCluster,
	Inject: func(c *Cluster, _ *Machine) func() {
		lastVersion := history.GetHighestVersion(c.recorder.GetOperations())
		for _, client := range c.clients {
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				ctx, cancel := context.WithTimeout(context.Background(), longGap)
				defer cancel()
				keyRange := pickOne(history.Range{}, history.Range{Start: workload.GetPlayerPrefix(6)})
				client.Watch(ctx, keyRange, new(rand.N(lastVersion+1)))
			}()
			c.afterRecovery = append(c.afterRecovery, func() { <-ended })
		}
		return nil
	}}

// openNodeArchive returns nil unless the nodes of the layout have the archive.
func (c *Cluster) openNodeArchive() seqkv.Archive {
	if !c.layout.hasArchiveFeed {
		return nil
	}
	return archive.NewReader(c.objects)
}
