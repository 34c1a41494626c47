package workload

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// LoginStormLength is the time over which the logins of a LoginStorm are spread evenly.
const LoginStormLength = 10 * time.Second

// LoginStorm is PlayerCount logins in addition to those of Spec.LoginRate. It is part of the worker protocol.
type LoginStorm struct {
	Start       loadgen.Time `json:"start"`
	PlayerCount int          `json:"player_count"`
}

// LoginStorms are in order of their start.
type LoginStorms []LoginStorm

// CountLogins returns the number of logins from Unix time zero until now, in s and at loginRate.
func (s LoginStorms) CountLogins(now loadgen.Time, loginRate float64) int {
	count := int(time.Duration(now).Seconds() * loginRate)
	for _, storm := range s {
		elapsed := min(max(now.Sub(storm.Start), 0), LoginStormLength)
		count += int(float64(storm.PlayerCount) * (elapsed.Seconds() / LoginStormLength.Seconds()))
	}
	return count
}

// SetLoginStorms replaces all storms, past ones included.
func (w *Workload) SetLoginStorms(storms LoginStorms) { w.loginStorms.Store(&storms) }

// getLogin returns the number of the login that occupies slot at now.
func (w *Workload) getLogin(now loadgen.Time, slot int) int {
	lastLogin := w.onlineCount - 1 + w.loginStorms.Load().CountLogins(now, w.spec.LoginRate)
	return lastLogin - (lastLogin-slot)%w.onlineCount
}

// isNewPlayer reports whether the player who has rank at now has logged in since the latest storm began.
func (w *Workload) isNewPlayer(now loadgen.Time, rank int) bool {
	for _, storm := range slices.Backward(*w.loginStorms.Load()) {
		if storm.Start <= now {
			slot := w.slots.apply(rank)
			return w.getLogin(now, slot) != w.getLogin(storm.Start, slot)
		}
	}
	return false
}
