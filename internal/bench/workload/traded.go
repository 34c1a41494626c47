package workload

import (
	"math/big"
	"slices"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// Players log in in one cyclic order, which depends only on their number. The seed and the time select a stretch of it. So
// the players that a run can change are one interval of positions in that order.

// LoginInterval is Count positions of the order of logins from First on. It continues at zero after the last one.
type LoginInterval struct{ First, Count int }

// GetLoginInterval returns the players that transactions from start to end can change, with stormPlayerCount further
// logins.
func (s *Spec) GetLoginInterval(start, end loadgen.Time, stormPlayerCount int) LoginInterval {
	firstLogin, lastLogin := LoginStorms{}.CountLogins(start, s.LoginRate), LoginStorms{}.CountLogins(end, s.LoginRate)
	count := s.OnlineCount + lastLogin - firstLogin + stormPlayerCount
	if s.Name != Trade || s.OnlineCount == 0 || s.GetUnrelatedPercent() > 0 || count >= s.PlayerCount {
		return LoginInterval{Count: s.PlayerCount}
	}
	players := newPermutation(s.PlayerCount, s.Seed+1)
	toPosition := permutation{count: players.count}
	toPosition.multiplier = new(big.Int).ModInverse(new(big.Int).SetUint64(players.multiplier), big.NewInt(int64(s.PlayerCount))).Uint64()
	return LoginInterval{First: toPosition.apply(players.apply(firstLogin)), Count: count}
}

// ListTradedPlayers returns the players of intervals from first up to end in ascending order, and the number of all
// players of intervals.
func ListTradedPlayers(intervals []LoginInterval, playerCount, first, end int) (players []int, totalCount int) {
	order := newPermutation(playerCount, 0)
	order.offset = 0
	var unwrapped []LoginInterval
	for _, interval := range intervals {
		count := min(interval.Count, playerCount-interval.First)
		unwrapped = append(unwrapped, LoginInterval{interval.First, count}, LoginInterval{0, interval.Count - count})
	}
	slices.SortFunc(unwrapped, func(a, b LoginInterval) int { return a.First - b.First })
	position := 0
	for _, interval := range unwrapped {
		for position = max(position, interval.First); position < interval.First+interval.Count; position++ {
			if player := order.apply(position); first <= player && player < end {
				players = append(players, player)
			}
			totalCount++
		}
	}
	slices.Sort(players)
	return players, totalCount
}

// AppendPlayerKeys appends the initial keys of player.
func AppendPlayerKeys(keys [][]byte, player int) [][]byte {
	for item := range uint64(ItemsPerPlayer) {
		keys = append(keys, appendItemKey(nil, player, item))
	}
	return keys
}
