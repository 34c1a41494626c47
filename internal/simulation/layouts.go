package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/workload"
)

// layout is the shape of a cluster.
type layout struct {
	name                                     string
	storeCount, replicaCount, partitionCount int
	// zoneCount divides the stores into runs that share a zone. The default is no zones.
	zoneCount int
	// clusterVersion is the first cluster version. The default is the highest.
	clusterVersion int
	// initFlags and storeFlags are added to 'seqkv init' and 'seqkv store'.
	initFlags, storeFlags []string
	// extraFaults apply in addition to commonFaults.
	extraFaults []Fault
	// mayPreferNode gives the first node a higher priority than all others, in half of the runs.
	mayPreferNode bool
	// hasRelays gives most nodes the relay of a host, and adds relayFaults.
	hasRelays bool
	// hasDeadlines gives TTLs to the workload. The log must then retain the change feed.
	hasDeadlines bool
	// hasArchive adds archivers and long snapshots, and ends the run with a restore.
	hasArchive bool
	// hasArchiveFeed gives the nodes that archive.
	hasArchiveFeed bool
	// hasBulkLoads runs a bulk load during each round.
	hasBulkLoads bool
	// hasStandby makes the second half of the stores a standby cluster, and gives the nodes both.
	hasStandby bool
	// hasPromotion ends a run with a standby by the loss of the primary, in half of the runs during a new copy.
	hasPromotion bool
	// promotesDuringCopy makes that every run, when the copy has all rows but is not yet promotable.
	promotesDuringCopy bool
	// hasOnlyPuts does in every run what putsOnlyInterval does in some.
	hasOnlyPuts bool
	// hasScripts commits scripts beside the workload.
	hasScripts bool
	// hasConsumer runs a consumer with previous values beside the workload.
	hasConsumer bool
	// importsTables makes each import slow, and write tables as a large one does. It then takes over 10 s.
	importsTables bool
	// tenantCount, if not zero, adds tenants to the workload, and makes the row caches smaller than their rows.
	tenantCount int
}

// shortLogFlags make a store that falls behind copy its shards, slowly enough for faults to hit the copy.
var shortLogFlags = []string{"--log-retention", "64KiB", "--copy-rate", "256KiB"}

// longFeedFlags let an archiver resume after any fault. Without them its log can have gaps.
var longFeedFlags = []string{"--feed-retention", maxRunDuration.String()}

// forwardingFlags make the copies of a shard forward its changes during most of the workload.
var forwardingFlags = []string{"--forward-rate", "1KiB"}

// nodeSequencerFlags leave the lease to the nodes. In any layout, a node with priority 2 also takes it.
var nodeSequencerFlags = []string{"--sequencer-priority", "0"}

var splitKeys = strings.Join([]string{
	"b", workload.GetPlayerPrefix(6) + "item/3", workload.GetPlayerPrefix(12), workload.GetPlayerPrefix(18),
}, ",")

var layouts = map[string]layout{
	"three": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: fastDemotionFlags,
		extraFaults: []Fault{restartWhileCutOff, stallLeaderLonger},
	},
	"node-sequencer": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: nodeSequencerFlags, mayPreferNode: true,
		extraFaults: []Fault{deposeWithLateSuccessor, deposeWithLateSuccessor, stallBusyNetwork},
	},
	"relays": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, hasRelays: true, mayPreferNode: true, hasDeadlines: true,
		extraFaults: []Fault{deposeBusyStoreLeader},
	},
	"relays-sharded": {
		storeCount: 7, replicaCount: 3, partitionCount: 1, hasRelays: true, hasArchive: true,
		storeFlags:  slices.Concat(forwardingFlags, []string{"--relay-stores", "3"}),
		initFlags:   []string{"--dedicated-log", "--split-keys", splitKeys},
		extraFaults: []Fault{splitAndMove, splitAndMove, addPartition},
	},
	"relays-upgraded": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, hasRelays: true, clusterVersion: wire.MinVersion,
		extraFaults: slices.Repeat([]Fault{finalizeUpgrade}, 8),
	},
	"short-log": {storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: shortLogFlags},
	"five":      {storeCount: 5, replicaCount: 5, partitionCount: 1, storeFlags: fastDemotionFlags},
	"table-import": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: shortLogFlags, importsTables: true,
		extraFaults: []Fault{loseStorage, loseStorage, loseStorage, loseStorage},
	},
	"ttl": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, hasDeadlines: true,
		extraFaults: []Fault{restartUnderFastClocks, restartUnderFastClocks},
	},
	"ttl-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, hasDeadlines: true,
		initFlags:   []string{"--split-keys", splitKeys},
		extraFaults: []Fault{splitAndMove, splitAndMove, addPartition, setReplicas, restartUnderFastClocks},
	},
	"bulk": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: shortLogFlags, hasBulkLoads: true,
		extraFaults: []Fault{crashLoader, crashLoader, crashLoader, loseStorage},
	},
	"bulk-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 1, storeFlags: forwardingFlags, hasBulkLoads: true,
		extraFaults: []Fault{crashLoader, crashLoader, loseStorage, splitLoadedRange, splitLoadedRange, setReplicas},
	},
	"archive": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, hasArchive: true, storeFlags: longFeedFlags,
		extraFaults: []Fault{crashArchiver, crashArchiver, failObjectStore},
	},
	"archive-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, hasArchive: true,
		initFlags:   []string{"--split-keys", splitKeys},
		extraFaults: []Fault{splitAndMove, splitAndMove, addPartition, setReplicas, crashArchiver, failObjectStore},
	},
	"large": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, tenantCount: largeTenantCount, storeFlags: largeDataFlags,
		extraFaults: slices.Repeat(cacheFaults, 4),
	},
	"large-ttl": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, tenantCount: largeTenantCount, hasDeadlines: true,
		extraFaults: slices.Repeat(cacheFaults, 4),
	},
	"large-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, tenantCount: largeTenantCount, storeFlags: largeDataFlags,
		initFlags:   []string{"--split-keys", strings.Join(workload.GetTenantSplitKeys(largeTenantCount), ",")},
		extraFaults: slices.Repeat(append([]Fault{splitAndMove, setReplicas}, cacheFaults...), 4),
	},
	"upgraded": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, clusterVersion: wire.MinVersion,
		extraFaults: []Fault{finalizeUpgrade, finalizeUpgrade},
	},
	"dedicated-log": {
		storeCount: 7, replicaCount: 3, partitionCount: 2, storeFlags: shortLogFlags,
		initFlags: []string{"--dedicated-log", "--split-keys", splitKeys},

		extraFaults: []Fault{splitAndMove, addPartition, losePowerAndQueueStore},
	},
	"elastic": {
		storeCount: 6, replicaCount: 3, partitionCount: 4, initFlags: []string{"--split-keys", splitKeys},
		storeFlags:  slices.Concat(shortLogFlags, []string{"--partition-rate", "16KiB", "--balance-interval", "100ms"}),
		extraFaults: append(slices.Repeat([]Fault{setPartitions, setPartitions, removePartitions}, 3), splitAndMove),
	},
	"automatic": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, zoneCount: 3, storeFlags: automaticFlags,
		extraFaults: []Fault{
			loseZone, loseZone, mergeShards, mergeShards, mergeSeparatedShards, splitAfterMerge, splitTwiceAfterMerge, addPartition,
		},
	},
	"sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, storeFlags: shortLogFlags,
		initFlags: []string{"--split-keys", splitKeys},
		extraFaults: []Fault{
			splitAndMove, splitAndMove, addPartition, setReplicas, losePowerAndQueueStore, slowAllStorage, delayCopyReads,
		},
	},
}

// digestLayouts run only if they are named.
var digestLayouts = map[string]layout{
	"digests": {
		storeCount: 7, replicaCount: 3, partitionCount: 1, initFlags: []string{"--split-keys", splitKeys},
		storeFlags:  slices.Concat(shortLogFlags, []string{"--relay-stores", "4"}),
		extraFaults: []Fault{splitAndMove, splitAndMove, addPartition, setReplicas},
	},
	"forwarding": {
		storeCount: 8, replicaCount: 3, partitionCount: 1, hasRelays: true, hasDeadlines: true,
		storeFlags:  forwardingFlags,
		initFlags:   []string{"--dedicated-log", "--split-keys", splitKeys},
		extraFaults: []Fault{splitAndMove, splitAndMove, setReplicas, loseStorage},
	},
	"digests-dedicated-log": {
		storeCount: 8, replicaCount: 3, partitionCount: 1, initFlags: []string{"--dedicated-log", "--split-keys", splitKeys},
		storeFlags:  slices.Concat(shortLogFlags, []string{"--relay-stores", "3"}),
		extraFaults: []Fault{splitAndMove, splitAndMove},
	},
}

// scriptLayouts run only if they are named.
var scriptLayouts = map[string]layout{
	"scripts": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: nodeSequencerFlags, mayPreferNode: true,
		hasScripts: true, extraFaults: []Fault{deposeWithLateSuccessor, deposeWithLateSuccessor},
	},
	"scripts-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, storeFlags: shortLogFlags, hasScripts: true,
		initFlags:   []string{"--split-keys", splitKeys + "," + ledgerKey},
		extraFaults: []Fault{splitAndMove, splitAndMove, addPartition},
	},
}

// directedLayouts run only if they are named. Each always has a case that another layout has in a few runs.
var directedLayouts = map[string]layout{
	"node-sequencer-puts": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, storeFlags: nodeSequencerFlags, mayPreferNode: true, hasOnlyPuts: true,
	},
	"sharded-upgraded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, hasRelays: true, clusterVersion: wire.ClusterVersion6,
		initFlags: []string{"--split-keys", splitKeys}, extraFaults: slices.Repeat([]Fault{finalizeUpgrade}, 8),
	},
	"standby-promotion-during-copy": func() layout {
		shape := standbyLayouts["standby-promotion"]
		shape.promotesDuringCopy = true
		return shape
	}(),
}

// knownIssueLayouts run only if they are named, because they are expected to fail.
var knownIssueLayouts = map[string]layout{
	"default-rebuild-delay": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, extraFaults: []Fault{crashWhileStoreIsGone},
	},
	"table-import-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 2, storeFlags: shortLogFlags, importsTables: true,
		initFlags:   []string{"--split-keys", splitKeys},
		extraFaults: []Fault{loseStorage, loseStorage, loseStorage, loseStorage, splitAndMove},
	},
}

// selectLayout returns the layout of the run and the faults from which it draws.
func (c *Config) selectLayout() (layout, []Fault, error) {
	names := slices.Sorted(maps.Keys(layouts))
	name := cmp.Or(c.Layout, names[c.Seed%uint64(len(names))])
	shape, ok := layouts[name]
	for _, named := range []map[string]layout{
		digestLayouts, scriptLayouts, consumerLayouts, archiveFeedLayouts, standbyLayouts, directedLayouts, knownIssueLayouts,
	} {
		if !ok {
			shape, ok = named[name]
		}
	}
	shape.name = name
	if !ok {
		return shape, nil, fmt.Errorf("layout is %q, expected one of %q", name, names)
	}
	catalog := slices.Concat(commonFaults, shape.extraFaults)
	if shape.hasStandby {
		catalog = listPairFaults(shape)
	} else if shape.hasRelays {
		catalog = slices.Concat(catalog, relayFaults, relayFaults)
	}
	if len(c.Faults) == 0 {
		return shape, catalog, nil
	}
	var faults []Fault
	for _, faultName := range c.Faults {
		index := slices.IndexFunc(catalog, func(fault Fault) bool { return fault.Name == faultName })
		if index < 0 {
			return shape, nil, fmt.Errorf("layout %q has no fault %q", name, faultName)
		}
		faults = append(faults, catalog[index])
	}
	return shape, faults, nil
}
