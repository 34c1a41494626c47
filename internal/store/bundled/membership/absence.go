package membership

import (
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

// absenceMeter measures for how long each process of the topology has not been live.
type absenceMeter struct {
	lastUpdate time.Time
	durations  map[string]time.Duration
}

// listLost records v, and returns the processes that have been absent for lossDelay.
func (m *absenceMeter) listLost(v *View, now time.Time, lossDelay time.Duration) (names []string) {
	// The limit keeps a pause of this process from counting as the absence of its peers.
	elapsed, previous := min(now.Sub(m.lastUpdate), timing.StallTimeout), m.durations
	m.lastUpdate, m.durations = now, map[string]time.Duration{}
	if v.AreAllLive() {
		return nil
	}
	for _, process := range v.Topology.Processes {
		if name := process.Name; !v.IsLive(name) {
			if m.durations[name] = previous[name] + elapsed; m.durations[name] >= lossDelay {
				names = append(names, name)
			}
		}
	}
	return names
}
