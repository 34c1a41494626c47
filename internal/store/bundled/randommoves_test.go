package bundled

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

var (
	moveSeed     = flag.Uint64("move-seed", 1, "seed of TestRandomMovesKeepContent")
	moveDuration = flag.Duration("move-duration", 20*time.Second, "duration of TestRandomMovesKeepContent")
)

// changeTopologyRandomly returns the kind of change that it has committed, or "".
func (c *testCluster) changeTopologyRandomly(random *rand.Rand) string {
	view := c.processes[0].cluster.GetView()
	next := view.Topology.CloneVT()
	index := random.IntN(len(next.Shards))
	shard, description := next.Shards[index], ""
	placement := shard.Placement
	isComplete := func(shard *clusterpb.Shard) bool {
		return len(shard.Placement.Leaving) == 0 && len(view.FindCopies(shard.Placement.Members, shard.Extent)) == 3
	}
	replaceMember := func(memberIndex int, name string) {
		placement.Leaving = append(placement.Leaving, placement.Members[memberIndex])
		placement.Leaving = slices.DeleteFunc(placement.Leaving, func(other string) bool { return other == name })
		placement.Members[memberIndex] = name
	}
	switch choice := random.IntN(10); {
	case choice < 4 && len(placement.Leaving) == 0:
		name := c.processes[random.IntN(len(c.processes))].name
		if topology.IsMember(placement, name) {
			return ""
		}
		replaceMember(random.IntN(3), name)
		description = "move"
	case choice < 5 && len(placement.Leaving) > 0:
		importer := slices.IndexFunc(placement.Members, func(name string) bool {
			return topology.FindExtent(view.Reports[name].GetExtents(), shard.Extent) == nil
		})
		if importer < 0 {
			return ""
		}
		placement.Members[importer], placement.Leaving = placement.Leaving[0], placement.Leaving[1:]
		description = "cancel"
	case choice < 7 && len(next.Shards) < 5:
		key := fmt.Sprintf("%c%02d", 'a'+random.IntN(26), random.IntN(100))
		err := topology.PlanChange(next, nil, &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte(key)}},
			func(string) bool { return true })
		require.NoError(c.t, err)
		description = "split"
	case index+1 < len(next.Shards) && isComplete(shard) && isComplete(next.Shards[index+1]):
		other := next.Shards[index+1].Placement
		description = "merge"
		for memberIndex, name := range placement.Members {
			if !topology.IsMember(other, name) {
				target := slices.IndexFunc(other.Members, func(name string) bool {
					return !topology.IsMember(placement, name)
				})
				replaceMember(memberIndex, other.Members[target])
				description = "colocate"
			}
		}
		if description == "merge" {
			mergeShards(next, index)
		}
	default:
		return ""
	}
	next.Version++
	require.NoError(c.t, topology.Validate(next))
	if c.processes[0].commitLog.CommitTopology(c.newContext(), next) != nil {
		return ""
	}
	return description
}

// TestRandomMovesKeepContent compares reads with a model during moves, splits, merges, checkpoints and power losses.
func TestRandomMovesKeepContent(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*moveSeed, 0))
	c := startCluster(t, withConfig(clusterShape{processCount: 5, partitionCount: 2, splitKeys: []string{"k", "r"}},
		func(config *Config) {
			useCrashableDisk(config)
			config.CopyRate = 200 << 10
			config.minLogAge, config.truncationPointBytes = 2*time.Second, 64<<10
		}))
	w := c.startWorkload()
	w.random = rand.New(rand.NewPCG(*moveSeed, 1))
	const rowCount = 6000
	getKey := func(index int) string { return fmt.Sprintf("%c~~%04d", 'a'+index*26/rowCount, index) }
	getValue := func(index int) string { return strings.Repeat(string(getMarkedValue(index)), 4) }
	for first := 0; first < rowCount; first += 1000 {
		var decisions []*storetest.Decision
		for index := first; index < first+1000; index++ {
			decisions = append(decisions, w.NewWinner(storetest.Put(getKey(index), getValue(index))))
		}
		w.Apply(decisions...)
	}
	counts := map[string]int{}
	applyWrites := func() {
		w.Backends = c.getBackends()
		var decisions []*storetest.Decision
		for range 3 {
			index := random.IntN(rowCount)
			mutation := storetest.Put(getKey(index), getValue(random.IntN(60000)))
			if choice := random.IntN(60); choice < 6 {
				mutation = storetest.Delete(getKey(index))
			} else if choice == 6 {
				mutation = storetest.DeleteRange(getKey(index), getKey(index)[:6]+"~")
			}
			decisions = append(decisions, w.NewWinner(mutation))
		}
		w.Apply(decisions...)
		for version := range w.Snapshots {
			if version+200 < w.State.Version {
				delete(w.Snapshots, version)
			}
		}
	}
	nextChange := time.Now()
	for deadline := time.Now().Add(*moveDuration); time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		applyWrites()
		request := storetest.NewKeyRequest(getKey(random.IntN(rowCount)), getKey(random.IntN(rowCount)))
		result := w.Read(w.GetBackend(random.IntN(5)), request)
		expected := w.GetModel().Get(string(request.Keys[0]), string(request.Keys[1]))
		require.Equal(t, expected, w.DecodeValues(request, result))
		if time.Now().Before(nextChange) {
			continue
		}
		nextChange = time.Now().Add(time.Duration(random.IntN(1200)) * time.Millisecond)
		process := c.processes[random.IntN(len(c.processes))]
		switch choice := random.IntN(20); {
		case choice < 7:
			counts[c.changeTopologyRandomly(random)]++
		case choice < 19:
			for _, process := range c.processes {
				if process.cluster.GetView().Local.GetImport() != nil || random.IntN(5) == 0 {
					applyWrites()
					_ = process.Checkpoint(c.newContext())
				}
			}
		default:
			for _, other := range c.processes {
				if other.cluster.GetView().Local.GetImport() != nil {
					process = other
					counts["power loss during import"]++
					break
				}
			}
			counts["power loss"]++
			c.cutPower(process)
			applyWrites()
			c.start(process)
			c.waitUntil(func() error {
				if process.shards.GetStore() == nil || process.Now() == 0 {
					return fmt.Errorf("%s has not opened its storage", process.name)
				}
				return nil
			})
		}
	}
	for _, process := range c.processes {
		c.cutPower(process)
		process.config.CopyRate = DefaultCopyRate
	}
	for _, process := range c.processes {
		c.start(process)
	}
	c.waitUntilSettled(c.getTopology().Version)
	t.Logf("changes %v, %d batches", counts, w.State.Sequence)
	w.checkAll()
}
