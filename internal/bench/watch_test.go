package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

func TestWatchCheckFindsSkipsAndRepeats(t *testing.T) {
	const millisecond = loadgen.Time(time.Millisecond)
	for expectedError, damage := range map[string]func(*watchRun){
		"":                       func(*watchRun) {},
		"version 11":             func(w *watchRun) { w.arrivals[0] = versionSighting{} },
		"version 12":             func(w *watchRun) { w.arrivals = w.arrivals[:1] },
		"received {EventCount:0": func(w *watchRun) { w.tallies[0] = watchTally{} },
		"received {EventCount:2": func(w *watchRun) { w.tallies[0].addEvent(12, 5, 3) },
	} {
		w := &watchRun{
			startVersion: 10, verdicts: sightings{{millisecond, 1}, {2 * millisecond, 2}},
			arrivals: sightings{{millisecond, 1}, {5 * millisecond, 2}},
			tallies:  []watchTally{{Samples: []watchSample{{12, 9 * millisecond}}}},
		}
		w.expected.addEvent(12, 5, 3)
		w.tallies[0].addEvent(12, 5, 3)
		damage(w)
		result, err := w.summarize(0)
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []float64{7, 3}, []float64{result.Players.Max, result.Keyspace.Max})
	}
}
