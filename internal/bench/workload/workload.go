// Package workload defines the benchmark's data set and transactions. docs/internals/benchmarking.md
// describes each workload.
package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// Workload names.
const (
	Trade     = "trade"
	TradeAll  = "trade-all"
	HotKey    = "hotkey"
	Inventory = "inventory"
	Mixed     = "mixed"
	Market    = "market"
	Documents = "documents"
	Blobs     = "blobs"
	Ranking   = "ranking"
	Guild     = "guild"
	Bursts    = "bursts"
	// Soak is Trade. The benchmark adds the client and the report of its --soak flag.
	Soak = "soak"
)

// Names lists the workloads apart from StressNames.
var Names = []string{
	Trade, TradeAll, HotKey, Inventory, Mixed, Market, Documents, Blobs, Ranking, Guild, Bursts, Soak,
}

const (
	// RetryTimeout is how long conflicts are retried.
	RetryTimeout = 2 * time.Second
	// MinPlayerCount lets a match draw its distinct players quickly.
	MinPlayerCount = 2 * matchPlayerCount

	playerExponent  = 0.5
	counterExponent = 1.2
	// maxExponent lets a match draw its distinct players quickly.
	maxExponent = 1.5
	// The unrelated players are the last fifth, up to maxUnrelatedPlayers.
	maxUnrelatedPlayers = 50_000

	// The data set is four times larger above largeDatasetRate.
	defaultPlayerCount = 1_000_000
	largeDatasetRate   = 100_000
)

// GetDefaultPlayerCount returns the player count that the benchmark defines for an offered rate.
func GetDefaultPlayerCount(rate float64) int {
	if rate > largeDatasetRate {
		return 4 * defaultPlayerCount
	}
	return defaultPlayerCount
}

// Spec selects a workload. It is part of the worker protocol.
type Spec struct {
	Name        string `json:"name"`
	PlayerCount int    `json:"player_count"`
	// OnlineCount, if not zero, limits transactions to a set of that many players, of whom
	// LoginRate are replaced per second.
	OnlineCount int     `json:"online_count"`
	LoginRate   float64 `json:"login_rate"`
	// Exponent is that of the Zipf distribution of the players. Nil selects the default of the workload.
	Exponent *float64 `json:"exponent,omitempty"`
	// UnrelatedPercent is the share of the arrivals that are trades among players whom the others do not use. Nil selects
	// the default of the workload.
	UnrelatedPercent *float64 `json:"unrelated_percent,omitempty"`
	// HasIdempotencyKeys gives each transaction a random idempotency key.
	HasIdempotencyKeys bool `json:"idempotency_keys,omitempty"`
	// Seed permutes the ranks of the players.
	Seed uint64 `json:"seed"`
	// NodeIndex is that of this node among NodeCount, which take turns with the transaction of each second.
	NodeIndex int `json:"node_index"`
	NodeCount int `json:"node_count"`
}

// GetExponent returns Exponent or its default.
func (s *Spec) GetExponent() float64 {
	return *cmp.Or(s.Exponent, new(getStressDefinition(s.Name).exponent))
}

// GetUnrelatedPercent returns UnrelatedPercent or its default.
func (s *Spec) GetUnrelatedPercent() float64 {
	return *cmp.Or(s.UnrelatedPercent, new(getStressDefinition(s.Name).unrelatedPercent))
}

// GetRetryTimeout returns how long the conflicts of the workload are retried.
func (s *Spec) GetRetryTimeout() time.Duration {
	return cmp.Or(getStressDefinition(s.Name).retryTimeout, RetryTimeout)
}

// countRelatedPlayers returns the number of players that precede the unrelated ones.
func (s *Spec) countRelatedPlayers() int {
	if s.GetUnrelatedPercent() == 0 {
		return s.PlayerCount
	}
	return s.PlayerCount - min(s.PlayerCount/5, maxUnrelatedPlayers)
}

// Validate checks s. Errors name the flags that set its fields.
func (s *Spec) Validate() error {
	switch {
	case !slices.Contains(ListNames(), s.Name):
		return fmt.Errorf("--workload is %q, expected one of %s", s.Name, strings.Join(ListNames(), ", "))
	case s.PlayerCount < MinPlayerCount || s.PlayerCount > MaxPlayerCount:
		return fmt.Errorf("--players is %d, expected %d to %d", s.PlayerCount, MinPlayerCount, MaxPlayerCount)
	case !(s.GetExponent() >= 0 && s.GetExponent() <= maxExponent):
		return fmt.Errorf("--zipf is %g, expected 0 to %g", s.GetExponent(), maxExponent)
	case !(s.GetUnrelatedPercent() >= 0 && s.GetUnrelatedPercent() <= 100):
		return fmt.Errorf("--unrelated-percent is %g, expected 0 to 100", s.GetUnrelatedPercent())
	case s.GetUnrelatedPercent() > 0 && GetDataset(s.Name) != GetDataset(Trade):
		return fmt.Errorf("--unrelated-percent needs the data set of %s, which --workload %s does not use", Trade, s.Name)
	case s.HasIdempotencyKeys && s.Name == Market:
		return fmt.Errorf("--idempotency-keys excludes --workload %s", Market)
	case s.OnlineCount != 0 && (s.OnlineCount < MinPlayerCount || s.OnlineCount > s.countRelatedPlayers()):
		return fmt.Errorf("--online-players is %d, expected %d to %d", s.OnlineCount, MinPlayerCount,
			s.countRelatedPlayers())
	case !(s.LoginRate >= 0 && s.LoginRate <= float64(s.OnlineCount)):
		return fmt.Errorf("--login-rate is %g, expected 0 to --online-players (%d)", s.LoginRate, s.OnlineCount)
	}
	return nil
}

// GetBurst returns the bursts of the workload in a measurement that begins at start.
func (s *Spec) GetBurst(start loadgen.Time) loadgen.Burst {
	switch s.Name {
	case Mixed:
		return loadgen.Burst{
			Start: start.Add(4 * time.Second), Length: time.Second, Period: 10 * time.Second, Factor: 3,
		}
	case Documents:
		return loadgen.Burst{
			Start: start.Add(2 * time.Second), Length: time.Second / 2, Period: 5 * time.Second, Factor: 1.5,
		}
	case Bursts:
		return loadgen.Burst{Start: start, Length: time.Second / 2, Period: 5 * time.Second, Factor: 4}
	default:
		return loadgen.Burst{}
	}
}

// Workload is a validated Spec with its distributions. It is safe for concurrent use.
type Workload struct {
	spec   Spec
	stress stressDefinition
	// unrelatedShare is from 0 to 1. The unrelated players begin at relatedCount.
	unrelatedShare float64
	relatedCount   int
	onlineCount    int
	playerRanks    zipf
	counters       zipf
	// slots maps a rank to a slot of the online set, and players a login number to a player.
	slots, players permutation
	// lastPeriodicSecond is the Unix second of this node's last periodic transaction.
	lastPeriodicSecond atomic.Int64
	loginStorms        atomic.Pointer[LoginStorms]
}

// New returns the workload that spec selects.
func New(spec Spec) (*Workload, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	relatedCount := spec.countRelatedPlayers()
	onlineCount := cmp.Or(spec.OnlineCount, relatedCount)
	workload := &Workload{
		spec:           spec,
		stress:         getStressDefinition(spec.Name),
		unrelatedShare: spec.GetUnrelatedPercent() / 100,
		relatedCount:   relatedCount,
		onlineCount:    onlineCount,
		playerRanks:    newZipf(onlineCount, spec.GetExponent()),
		counters:       newZipf(CounterCount, counterExponent),
		slots:          newPermutation(onlineCount, spec.Seed),
		players:        newPermutation(relatedCount, spec.Seed+1),
	}
	workload.SetLoginStorms(nil)
	return workload, nil
}

// claimPeriodic reports whether the arrival at now is the one periodic transaction of its second.
func (w *Workload) claimPeriodic(now loadgen.Time) bool {
	second := int64(time.Duration(now) / time.Second)
	last := w.lastPeriodicSecond.Load()
	return second%int64(max(w.spec.NodeCount, 1)) == int64(w.spec.NodeIndex) && second > last &&
		w.lastPeriodicSecond.CompareAndSwap(last, second)
}

// getPlayer returns the player who has rank at now. Login number n occupies slot n mod onlineCount,
// so each login replaces the player who has been online longest, and the others keep their ranks.
func (w *Workload) getPlayer(now loadgen.Time, rank int) int {
	slot := w.slots.apply(rank)
	if w.spec.OnlineCount == 0 {
		return slot
	}
	return w.players.apply(w.getLogin(now, slot))
}
