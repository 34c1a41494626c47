package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	tableReadsMetric = "seqkv_storage_table_reads_total"
	bundledPackage   = "github.com/seqkv/seqkv/internal/store/bundled/"
)

// missFunctions, in bundledPackage, load rows that are not in memory and give them to the other copies. The first two
// have the same names in the previous release, but without storage/.
var missFunctions = []string{
	"storage/engine.(*reader).loadMisses",
	"storage/engine.(*Engine).mergeWindow",
	"storage/shard.(*Store).runSharing",
	"storage/shard.(*Store).runSharedRangeCaching",
	"storage/shard.(*Manager).ServeSharedRanges",
}

// LoginCost is the work of all stores for cache misses, divided by the number of logins.
type LoginCost struct {
	CPUMicroseconds float64 `json:"cpu_us"`
	// DiskReads counts reads of table files, also from the page cache. It is nil if the stores do not count them.
	DiskReads *float64 `json:"disk_reads,omitempty"`
}

func (c *LoginCost) String() string {
	text := fmt.Sprintf("%.1f µs of CPU", c.CPUMicroseconds)
	if c.DiskReads != nil {
		text += fmt.Sprintf(", %.2f disk reads", *c.DiskReads)
	}
	return text
}

// countLogins returns the number of logins from start to end, or zero if their cost cannot be measured.
func (r *runner) countLogins(start, end loadgen.Time) int {
	if r.cluster == nil || r.options.Cluster.Backend != devcluster.BackendBundled {
		return 0
	}
	rate := r.options.Workload.LoginRate
	return r.loginStorms.CountLogins(end, rate) - r.loginStorms.CountLogins(start, rate)
}

func (r *runner) getLoginCost(
	ctx context.Context, loginCount int, storeProfiles [][]byte, storeCounters map[string]float64,
) (*LoginCost, error) {
	var cpuTime time.Duration
	for _, encoded := range storeProfiles {
		parsed, err := profile.ParseData(encoded)
		if err != nil {
			return nil, fmt.Errorf("parse the CPU profile of a store: %w", err)
		}
		cpuTime += sumMissSamples(parsed)
	}
	cost := &LoginCost{CPUMicroseconds: roundToTenths(float64(cpuTime.Microseconds()) / float64(loginCount))}
	families, err := fetchMetrics(ctx, r.cluster.Stores[0])
	if families[tableReadsMetric] != nil && storeCounters != nil {
		cost.DiskReads = new(math.Round(100*sumCounter(storeCounters, tableReadsMetric)/float64(loginCount)) / 100)
	}
	return cost, err
}

// sumMissSamples returns the time of the samples in a CPU profile that have one of missFunctions on their stack.
func sumMissSamples(cpuProfile *profile.Profile) (sum time.Duration) {
	isMissLine := func(line profile.Line) bool {
		name := strings.TrimPrefix(line.Function.Name, bundledPackage)
		return slices.Contains(missFunctions, name) || slices.Contains(missFunctions, "storage/"+name)
	}
	isMissLocation := func(location *profile.Location) bool { return slices.ContainsFunc(location.Line, isMissLine) }
	for _, sample := range cpuProfile.Sample {
		if slices.ContainsFunc(sample.Location, isMissLocation) {
			// The values are the number of samples and their nanoseconds.
			sum += time.Duration(sample.Value[len(sample.Value)-1])
		}
	}
	return sum
}
