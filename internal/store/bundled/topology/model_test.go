package topology_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	modelMinShardBytes = 32 << 20
	// modelCopyRate is the bytes that a process imports per round, which stands for a second.
	modelCopyRate = 23e6
	// modelBucketCount is the number of runs of players whose size the model knows.
	modelBucketCount   = 20_000
	modelPlayersPerRun = 5000
	modelPlayerCount   = modelBucketCount * modelPlayersPerRun
	// modelWindowSamples is the samples per round of a shard that is busy or written sequentially.
	modelWindowSamples  = 40
	modelWindowCount    = 4
	modelOutcomeBytes   = 50
	modelKeysPerOutcome = 18
)

// access is load on the players from first to first+count.
type access struct {
	first, count int
	load         float64
	isWrite      bool
}

// model is a cluster that has sizes and loads but no data. Its measurements are sampled like those of a store.
type model struct {
	t       *testing.T
	random  *rand.Rand
	layout  *clusterpb.Topology
	planner *topology.Planner
	lost    map[string]bool
	// bucketBytes has the bytes of each run of players, and sums those before each run.
	bucketBytes, sums []float64
	outcomeBytes      float64
	windows           [][]access
	// players caches findPlayer.
	players map[string]int
	// copies has the shards of each process, and remainingBytes what it must still import of its next one.
	copies         map[string]topology.ExtentSet
	remainingBytes map[string]float64

	// garbageRounds, if set, is the period in which each process compacts the rows that were overwritten.
	garbageRounds, round int

	// measuredRounds has the round from which the sizes of each process include its rows, as after its first checkpoint.
	measuredRounds map[string]int

	// copyRates has the processes that do not import at modelCopyRate.
	copyRates map[string]float64

	// samplesAllShards gives every shard the samples for a split key, also one with the mean load.
	samplesAllShards bool

	movedBytes  float64
	changeCount int
}

func newZonedProcesses(first, count, zoneCount int) []*clusterpb.Process {
	processes := topologytest.NewProcesses(first, count)
	for index, process := range processes {
		if zoneCount > 0 {
			process.Zone = fmt.Sprint("zone-", index*zoneCount/count)
		}
	}
	return processes
}

func newModel(t *testing.T, processCount, zoneCount int, splitKeys ...[]byte) *model {
	request := &clusterpb.InitRequest{SplitKeys: splitKeys, PartitionCount: uint32(min(processCount, 32))}
	layout, err := topology.PlanCluster("id", newZonedProcesses(0, processCount, zoneCount), request)
	require.NoError(t, err)
	m := &model{
		t: t, random: rand.New(rand.NewPCG(1, uint64(processCount))), layout: layout,
		planner: topology.NewPlanner(modelMinShardBytes), lost: map[string]bool{},
		bucketBytes: make([]float64, modelBucketCount), sums: make([]float64, modelBucketCount+1),
		copies: map[string]topology.ExtentSet{}, remainingBytes: map[string]float64{}, players: map[string]int{},
	}
	m.importShards()
	return m
}

func formatPlayerKey(player, item int) []byte {
	return fmt.Appendf(nil, "player/%08d/item/%d", player, item)
}

var bucketKeys = func() (keys [][]byte) {
	for bucket := range modelBucketCount {
		keys = append(keys, formatPlayerKey(bucket*modelPlayersPerRun, 0))
	}
	return keys
}()

// findBuckets returns the runs that start in extent.
func findBuckets(extent *clusterpb.Extent) (first, end int) {
	first, _ = slices.BinarySearchFunc(bucketKeys, extent.Start, bytes.Compare)
	if end, _ = slices.BinarySearchFunc(bucketKeys, extent.End, bytes.Compare); len(extent.End) == 0 {
		end = modelBucketCount
	}
	return first, end
}

func (m *model) getRowBytes(extent *clusterpb.Extent) float64 {
	first, end := findBuckets(extent)
	return m.sums[end] - m.sums[first]
}

func getSlotShare(extent *clusterpb.Extent) float64 {
	return float64(extent.SlotEnd-extent.SlotStart) / (1 << 32)
}

func (m *model) getBytes(extent *clusterpb.Extent) float64 {
	return m.getRowBytes(extent) + m.outcomeBytes*getSlotShare(extent)
}

// runRound applies one second of accesses, lets the processes import, and plans.
func (m *model) runRound(accesses ...access) {
	m.windows = append(m.windows[max(len(m.windows)+1-modelWindowCount, 0):], accesses)
	for bucket, byteCount := range m.bucketBytes {
		m.sums[bucket+1] = m.sums[bucket] + byteCount
	}
	m.round++
	m.importShards()
	reports, usages := m.measure()
	previous := m.layout.CloneVT()
	topology.AssignReadGroups(m.layout)
	topology.PlanProgress(m.layout, reports, reports, 0)
	isLost := func(name string) bool { return m.lost[name] }
	topology.AssignMembers(m.layout, func(name string) bool { return !isLost(name) }, isLost, m.planner.GetSizes())
	m.planner.PlanRound(m.layout, reports, usages)
	require.NoError(m.t, topology.Validate(m.layout))
	require.Empty(m.t, topology.GetZoneWarnings(m.layout, nil))
	if !m.layout.EqualVT(previous) {
		m.changeCount++
	}
}

// importShards imports one shard at a time per process. Rows that are written meanwhile come from the log.
func (m *model) importShards() {
	for _, process := range m.layout.Processes {
		var kept topology.ExtentSet
		name, budget := process.Name, cmp.Or(m.copyRates[process.Name], modelCopyRate)
		for _, shard := range m.layout.Shards {
			if !topology.IsHolder(shard.Placement, name) {
				continue
			}
			isHeld := topology.FindExtent(m.copies[name], shard.Extent) != nil
			if !isHeld && topology.IsMember(shard.Placement, name) && budget > 0 {
				remaining := cmp.Or(m.remainingBytes[name], m.getBytes(shard.Extent))
				copied := min(remaining, budget)
				m.remainingBytes[name], budget, m.movedBytes = remaining-copied, budget-copied, m.movedBytes+copied
				isHeld = copied == remaining
			}
			if isHeld {
				kept = append(kept, shard.Extent.CloneVT())
			}
		}
		m.copies[name] = kept
	}
}

// findPlayer returns the first player at or above key.
func (m *model) findPlayer(key []byte) int {
	player, isKnown := m.players[string(key)]
	if !isKnown {
		player = sort.Search(modelPlayerCount, func(player int) bool {
			return bytes.Compare(formatPlayerKey(player, 0), key) >= 0
		})
		m.players[string(key)] = player
	}
	return player
}

// measureLoad gives loads an error of up to 10%. For speed, it samples keys only where they can decide something.
func (m *model) measureLoad(extent *clusterpb.Extent) (usage *clusterpb.ShardUsage, appendKey []byte) {
	first, end := m.findPlayer(extent.Start), modelPlayerCount
	if len(extent.End) > 0 {
		end = m.findPlayer(extent.End)
	}
	var samples []topology.KeySample
	for index, window := range m.windows {
		var parts []access
		var load, totalLoad float64
		for _, a := range window {
			part := a
			part.first = max(a.first, first)
			part.count = min(a.first+a.count, end) - part.first
			part.load *= float64(part.count) / float64(a.count) * (0.9 + 0.2*m.random.Float64())
			totalLoad += a.load
			if part.count > 0 {
				parts, load = append(parts, part), load+part.load
			}
		}
		for _, part := range parts {
			sampleCount := 1
			if m.samplesAllShards || load > totalLoad/float64(len(m.layout.Shards))*1.5 || len(m.layout.Shards) < 100 ||
				window[0].isWrite {
				sampleCount += int(modelWindowSamples * part.load / load)
			}
			for range sampleCount {
				samples = append(samples, topology.KeySample{
					Key:  formatPlayerKey(part.first+m.random.IntN(part.count), m.random.IntN(10)),
					Load: part.load / float64(sampleCount), IsWrite: part.isWrite, IsLatest: index == len(m.windows)-1,
				})
			}
		}
	}
	return topology.NewSampleSet(samples).MeasureLoad(topology.GetRange(extent), float64(len(m.windows)), 1)
}

func (m *model) measure() (map[string]*clusterpb.Report, map[string]*clusterpb.Usage) {
	reports, usages := map[string]*clusterpb.Report{}, map[string]*clusterpb.Usage{}
	for _, process := range m.layout.Processes {
		if name := process.Name; !m.lost[name] {
			reports[name] = &clusterpb.Report{TopologyVersion: m.layout.Version, Extents: m.copies[name]}
			usages[name] = &clusterpb.Usage{}
			if m.remainingBytes[name] > 0 {
				reports[name].Import = &clusterpb.ImportReport{}
			}
			for index := range m.layout.Partitions {
				replica := &clusterpb.ReplicaReport{Partition: uint32(index), IsSettled: true}
				reports[name].Replicas = append(reports[name].Replicas, replica)
			}
		}
	}
	for _, shard := range m.layout.Shards {
		usage, appendKey := m.measureLoad(shard.Extent)
		usage.ReadLoad /= uint64(m.layout.ReplicaCount)
		usage.RowBytes, usage.SizeSplitKey = uint64(m.getRowBytes(shard.Extent)), m.findSizeKey(shard.Extent, appendKey)
		for _, name := range topology.GetHolders(shard.Placement) {
			if !m.lost[name] && topology.FindExtent(m.copies[name], shard.Extent) != nil {
				usages[name].Shards = append(usages[name].Shards, m.addGarbage(usage, name))
				usages[name].OutcomeBytes += uint64(m.outcomeBytes * getSlotShare(shard.Extent))
			}
		}
	}
	return reports, usages
}

// addGarbage returns usage with the overwritten rows that the checkpoints of a process have added since its last
// compaction.
func (m *model) addGarbage(usage *clusterpb.ShardUsage, name string) *clusterpb.ShardUsage {
	const storedRowBytes, checkpointRounds = 65, 25
	if m.round < m.measuredRounds[name] {
		usage = usage.CloneVT()
		usage.RowBytes, usage.SizeSplitKey = 0, nil
		return usage
	}
	if m.garbageRounds == 0 {
		return usage
	}
	age := (uint64(m.round) + topology.GetSlot([]byte(name))) % uint64(m.garbageRounds)
	usage = usage.CloneVT()
	usage.RowBytes += usage.WriteLoad * storedRowBytes * (age - age%checkpointRounds)
	return usage
}

func (m *model) findSizeKey(extent *clusterpb.Extent, appendKey []byte) []byte {
	rowBytes := m.getRowBytes(extent)
	if appendKey != nil && m.getRowBytes(&clusterpb.Extent{Start: appendKey, End: extent.End}) < rowBytes/2 {
		return appendKey
	}
	first, _ := findBuckets(extent)
	getKey := func(quantile float64) []byte {
		return bucketKeys[sort.Search(modelBucketCount-1, func(bucket int) bool {
			return m.sums[bucket+1]-m.sums[first] >= rowBytes*quantile
		})]
	}
	return txn.FindSeparator(getKey(0.4), getKey(0.6))
}

// loadSequentially inserts totalBytes from streamCount sequential writers, in the given number of rounds.
func (m *model) loadSequentially(totalBytes float64, streamCount, roundCount int) {
	streamBuckets := modelBucketCount / streamCount
	for round := range roundCount {
		var accesses []access
		for stream := range streamCount {
			first := stream*streamBuckets + round*streamBuckets/roundCount
			end := stream*streamBuckets + (round+1)*streamBuckets/roundCount
			for bucket := first; bucket < end; bucket++ {
				m.bucketBytes[bucket] = totalBytes / modelBucketCount
			}
			playerCount := streamBuckets * modelPlayersPerRun / roundCount
			accesses = append(accesses, access{
				first: stream*streamBuckets*modelPlayersPerRun + round*playerCount, count: playerCount, isWrite: true,
				load: totalBytes / float64(roundCount*streamCount) / 128,
			})
		}
		m.runRound(accesses...)
	}
}

// runTrades runs 60,000 transactions per second, of which hotShare go to the players with one prefix.
func (m *model) runTrades(roundCount int, hotShare float64) {
	const load, playerCount = 60_000 * modelKeysPerOutcome, modelBucketCount * modelPlayersPerRun
	accesses := []access{
		{count: playerCount, load: load * (1 - hotShare) * 2 / 3},
		{count: playerCount, load: load * (1 - hotShare) / 3, isWrite: true},
	}
	if hotShare > 0 {
		accesses = append(accesses, access{first: 12_340_000, count: 10_000, load: load * hotShare, isWrite: true})
	}
	for range roundCount {
		m.outcomeBytes += load / modelKeysPerOutcome * modelOutcomeBytes
		m.runRound(accesses...)
	}
}

// checkBalance requires that no process has more than 1.3 times the mean bytes, load or share of the outcomes.
func (m *model) checkBalance() {
	m.t.Helper()
	_, usages := m.measure()
	var totals [3]float64
	var weights [][3]float64
	for name, usage := range usages {
		weight := [3]float64{float64(usage.OutcomeBytes)}
		for _, shard := range usage.Shards {
			weight[0], weight[1] = weight[0]+float64(shard.RowBytes), weight[1]+float64(shard.ReadLoad+shard.WriteLoad)
		}
		for _, extent := range m.copies[name] {
			weight[2] += getSlotShare(extent)
		}
		weights = append(weights, weight)
		for dimension := range weight {
			totals[dimension] += weight[dimension]
		}
	}
	for dimension, name := range []string{"bytes", "load", "outcomes"} {
		highest := 0.0
		for _, weight := range weights {
			highest = max(highest, weight[dimension]*float64(len(weights))/totals[dimension])
		}
		m.t.Logf("%s: %.2f of the mean", name, highest)
		require.Less(m.t, highest, 1.3, name)
	}
	m.t.Logf("%d shards, %d changes, %.1f GB moved, %.0f%% of the read groups complete",
		len(m.layout.Shards), m.changeCount, m.movedBytes/1e9, 100*m.getCompleteGroupShare())
	for _, shard := range m.layout.Shards {
		require.NotContains(m.t, string(shard.Extent.Start), "/item", "a player is split")
	}
}

// getCompleteGroupShare returns the part of the shards that have a member in every read group.
func (m *model) getCompleteGroupShare() (share float64) {
	for _, shard := range m.layout.Shards {
		groups := map[int]bool{}
		for rank, process := range m.layout.Processes {
			if topology.IsMember(shard.Placement, process.Name) {
				groups[topology.GetReadGroup(m.layout, rank)] = true
			}
		}
		if len(groups) == int(m.layout.ReplicaCount) {
			share += 1 / float64(len(m.layout.Shards))
		}
	}
	return share
}

// checkStable requires that run moves less than 1% of the bytes of all copies.
func (m *model) checkStable(run func()) {
	m.t.Helper()
	movedBytes, changeCount := m.movedBytes, m.changeCount
	run()
	m.t.Logf("then %d changes, %.2f GB moved", m.changeCount-changeCount, (m.movedBytes-movedBytes)/1e9)
	require.Less(m.t, m.movedBytes-movedBytes, 0.03*m.sums[modelBucketCount])
}

func (m *model) isRedundant() bool {
	return !slices.ContainsFunc(m.layout.Shards, func(shard *clusterpb.Shard) bool {
		return len(slices.DeleteFunc(topology.GetHolders(shard.Placement), func(name string) bool {
			return m.lost[name] || topology.FindExtent(m.copies[name], shard.Extent) == nil
		})) < int(m.layout.ReplicaCount)
	})
}

func TestClusterBalancesItself(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		processCount, zoneCount, streamCount int
		totalBytes, minCompleteGroupShare    float64
		// maxMovedShare limits the bytes moved, over those of all copies.
		maxMovedShare float64
	}{
		{32, 0, 25, 300e9, 0.95, 0.75},
		// This writer is too fast to be moved, so 29 of 32 bytes must move after they are written.
		{32, 4, 1, 30e9, 0.9, 1.025},
		{12, 4, 1, 15e9, 0.9, 0.75},
		{6, 3, 1, 30e9, 0.99, 0.75},
		{4, 0, 4, 20e9, 0, 0.75},
		{5, 0, 4, 20e9, 0, 0.75},
	} {
		name := fmt.Sprintf("%d stores, %d zones, %d streams", test.processCount, test.zoneCount, test.streamCount)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, test.processCount, test.zoneCount)
			m.loadSequentially(test.totalBytes, test.streamCount, 800)
			m.t.Logf("%.1f GB moved during the load", m.movedBytes/1e9)
			m.runTrades(200, 0)
			m.checkBalance()
			require.Less(t, m.movedBytes, test.totalBytes*3*test.maxMovedShare)
			require.GreaterOrEqual(t, m.getCompleteGroupShare(), test.minCompleteGroupShare)
			m.checkStable(func() { m.runTrades(100, 0) })
			m.runTrades(200, 0.3)
			m.checkBalance()
			m.checkStable(func() { m.runTrades(100, 0.3) })
		})
	}
}

func TestSplitKeysSaveTheMovesOfBulkLoadUnlessTheyAreWrong(t *testing.T) {
	t.Parallel()
	const processCount, totalBytes = 12, 24e9
	for name, test := range map[string]struct {
		shardPlayerCount int
		maxMovedShare    float64
	}{"right": {modelPlayerCount / processCount, 0.005}, "wrong": {1000, 0.75}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var splitKeys [][]byte
			for index := 1; index < processCount; index++ {
				splitKeys = append(splitKeys, fmt.Appendf(nil, "player/%08d", index*test.shardPlayerCount))
			}
			m := newModel(t, processCount, 0, splitKeys...)
			m.loadSequentially(totalBytes, 18, 250)
			t.Logf("%.1f GB moved during the load", m.movedBytes/1e9)
			m.runTrades(200, 0)
			m.checkBalance()
			require.Less(t, m.movedBytes, totalBytes*3*test.maxMovedShare)
		})
	}
}

func TestOverwrittenRowsCauseNoMoves(t *testing.T) {
	t.Parallel()
	m := newModel(t, 32, 0)
	m.loadSequentially(5e9, 25, 100)
	m.garbageRounds = 200
	m.runTrades(100, 0)
	m.t.Logf("%d changes, %.1f GB moved", m.changeCount, m.movedBytes/1e9)
	m.checkStable(func() { m.runTrades(m.garbageRounds, 0) })
	m.garbageRounds = 0
	m.checkBalance()
}

func TestTwoTerabytesAreSpreadOver200Stores(t *testing.T) {
	t.Parallel()
	const processCount = 198
	var splitKeys [][]byte
	for index := 1; index < processCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "player/%08d", index*modelPlayerCount/processCount))
	}
	m := newModel(t, processCount, 0, splitKeys...)
	for bucket := range m.bucketBytes {
		m.bucketBytes[bucket] = 2e12 / modelBucketCount
	}
	for range 40 {
		m.runRound()
	}
	require.Zero(t, m.movedBytes)
	require.Less(t, m.getLargestShardBytes(), 2e12*3/processCount/9)
	require.Greater(t, len(m.layout.Shards), 1024)
}

func TestStartOfTheLoadOnIdleClusterChangesNothing(t *testing.T) {
	t.Parallel()
	const processCount, shardCount = 12, 72
	var splitKeys [][]byte
	for index := 1; index < shardCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "player/%08d", index*modelPlayerCount/shardCount))
	}
	m := newModel(t, processCount, 0, splitKeys...)
	for bucket := range m.bucketBytes {
		m.bucketBytes[bucket] = 2e9 / modelBucketCount
	}
	for range 60 {
		m.runRound()
	}
	changeCount := m.changeCount
	// The processes notice the load at different times.
	for range 2 {
		m.runRound(access{count: modelPlayerCount / shardCount * 3, load: 4e5})
	}
	m.runTrades(20, 0)
	require.Zero(t, m.movedBytes)
	require.Equal(t, changeCount, m.changeCount)
}

func TestBalancedClusterMovesNothingAfterItsLoad(t *testing.T) {
	t.Parallel()
	const processCount = 12
	var splitKeys [][]byte
	for index := 1; index < processCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "player/%08d", index*modelPlayerCount/processCount))
	}
	m := newModel(t, processCount, 0, splitKeys...)
	m.measuredRounds = map[string]int{}
	for index, process := range m.layout.Processes {
		m.measuredRounds[process.Name] = 12 + index*30/processCount
	}
	m.loadSequentially(2.4e9, 16, 10)
	m.garbageRounds = 200
	// The shards are split as the checkpoints reveal their sizes.
	m.runTrades(70, 0)
	changeCount := m.changeCount
	m.runTrades(160, 0)
	t.Logf("%d changes and then %d, %d shards", changeCount, m.changeCount-changeCount, len(m.layout.Shards))
	require.Zero(t, m.movedBytes)
	require.LessOrEqual(t, m.changeCount-changeCount, 2)
}

func (m *model) getLargestShardBytes() (byteCount float64) {
	for _, shard := range m.layout.Shards {
		byteCount = max(byteCount, m.getBytes(shard.Extent))
	}
	return byteCount
}

func TestAppendedShardIsSplitWhileItsImporterIsStuck(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 0)
	m.copyRates = map[string]float64{"s4": 1}
	m.loadSequentially(9e9, 3, 200)
	require.Less(t, m.getLargestShardBytes(), 9e9/3/6)
	m.copyRates = nil
	m.runTrades(100, 0)
	m.checkBalance()
}

func TestPlacementContinuesDuringRebuild(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 0)
	// This member of the first shard never completes a copy.
	m.copyRates, m.outcomeBytes = map[string]float64{"s0": 1}, 1e6
	delete(m.copies, "s0")
	m.loadSequentially(9e9, 3, 200)
	require.Less(t, m.getLargestShardBytes(), 9e9/3/6)
	require.NotEmpty(t, m.copies["s8"])
}

func TestProcessThatLostItsStorageIsRebuiltByMany(t *testing.T) {
	t.Parallel()
	m := newModel(t, 12, 0)
	m.loadSequentially(24e9, 12, 150)
	m.runTrades(30, 0)
	delete(m.copies, "s7")
	roundCount := 0
	for ; !m.isRedundant(); roundCount++ {
		m.runTrades(1, 0)
	}
	t.Logf("rebuilt in %d rounds", roundCount)
	require.Less(t, float64(roundCount), 24e9*3/12/modelCopyRate/3)
}

func TestFastWriterIsNotMoved(t *testing.T) {
	t.Parallel()
	m := newModel(t, 9, 0)
	m.loadSequentially(6e9, 1, 100)
	index := slices.IndexFunc(m.layout.Shards, func(shard *clusterpb.Shard) bool {
		return topology.GetRange(shard.Extent).Contains(formatPlayerKey(modelPlayerCount-1, 0))
	})
	require.Equal(t, []string{"s0", "s1", "s2"}, topology.GetHolders(m.layout.Shards[index].Placement))
	m.runTrades(150, 0)
	m.checkBalance()
}

func TestLostProcessIsRebuiltByManyAndNewOnesAreFilled(t *testing.T) {
	t.Parallel()
	m := newModel(t, 32, 3)
	m.loadSequentially(320e9, 25, 400)
	m.runTrades(200, 0)
	m.lost["s7"] = true
	request := &clusterpb.ChangeRequest{PartitionCount: 39}
	isLive := func(name string) bool { return !m.lost[name] }
	require.NoError(t, topology.PlanChange(m.layout, newZonedProcesses(32, 8, 3), request, isLive))
	roundCount := 0
	for ; !m.isRedundant(); roundCount++ {
		require.Less(t, roundCount, 240, "five minutes less the rebuild delay have passed")
		m.runTrades(1, 0)
	}
	t.Logf("rebuilt in %d rounds", roundCount)
	m.runTrades(1000, 0)
	m.checkBalance()
	require.Len(t, m.layout.Partitions, 39)
	leaders := map[string]bool{}
	for _, partition := range m.layout.Partitions {
		leaders[partition.Placement.Members[0]] = true
	}
	require.Greater(t, len(leaders), 35)
}

func TestEmptyShardsAreMergedExceptAtManualKeys(t *testing.T) {
	t.Parallel()
	m := newModel(t, 6, 0)
	m.loadSequentially(10e9, 1, 300)
	request := &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte("x"), []byte("y")}}
	require.NoError(t, topology.PlanChange(m.layout, nil, request, topologytest.IsAlwaysLive))
	shardCount := len(m.layout.Shards)
	clear(m.bucketBytes)
	for range 500 {
		m.runRound()
	}
	t.Logf("%d shards became %d", shardCount, len(m.layout.Shards))
	require.Less(t, len(m.layout.Shards), shardCount/3)
	require.True(t, slices.ContainsFunc(m.layout.Shards, func(shard *clusterpb.Shard) bool {
		return string(shard.Extent.Start) == "x" && string(shard.Extent.End) == "y"
	}))
}

func TestManualOrUnshardedClusterIsLeftAlone(t *testing.T) {
	t.Parallel()
	manual := newModel(t, 6, 0)
	manual.layout.IsManual = true
	for _, m := range []*model{manual, newModel(t, 3, 0)} {
		m.loadSequentially(1e9, 1, 20)
		require.Len(t, m.layout.Shards, 1)
		require.Zero(t, m.movedBytes)
	}
}
