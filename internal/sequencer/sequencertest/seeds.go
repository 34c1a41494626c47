package sequencertest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the seeded sequencer tests")
	seedCount = flag.Uint64("seed-count", 0,
		"number of seeds of the seeded sequencer tests; 0 selects each test's default")
)

// NewRandom returns the generator of seed.
func NewRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// RunSeeds calls run for each seed and stops at the first error or panic. run returns counts of the
// cases that it reached. With the default seeds, each of expectedCases must be among them.
func RunSeeds(
	t *testing.T,
	defaultCount uint64,
	expectedCases []string,
	run func(seed uint64) (map[string]int, error),
) {
	t.Helper()
	count, totals := *seedCount, map[string]int{}
	if count == 0 {
		count = defaultCount
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		replay := fmt.Sprintf("replay with -run '^%s$' -first-seed %d -seed-count 1", t.Name(), seed)
		func() {
			defer func() {
				if cause := recover(); cause != nil {
					t.Log(replay)
					panic(cause)
				}
			}()
			coverage, err := run(seed)
			if err != nil {
				t.Fatalf("%v\n%s", err, replay)
			}
			for name, caseCount := range coverage {
				totals[name] += caseCount
			}
		}()
	}
	t.Logf("cases reached by %d seeds: %v", count, totals)
	for _, name := range expectedCases {
		if *seedCount == 0 && totals[name] == 0 {
			t.Errorf("no seed reached the case %q", name)
		}
	}
}
