package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// DefaultStormPlayerCount is the default of Options.StormPlayerCount.
const DefaultStormPlayerCount = 200_000

func (o *Options) validateLoginStorms() error {
	onlineCount := o.Workload.OnlineCount
	// More logins than offline players would bring back the players who have just left.
	maxCount := min(onlineCount, o.Workload.PlayerCount-onlineCount)
	switch {
	case len(o.LoginStormTimes) == 0 && !slices.Contains(o.Events, eventLoginStorm):
		return nil
	case onlineCount == 0 || o.OldBinary != "":
		return errors.New("a login storm requires --online-players, and excludes --old-binary")
	case o.StormPlayerCount < 1 || o.StormPlayerCount > maxCount:
		return fmt.Errorf("--storm-players is %d, expected 1 to the online or the offline players, whichever are "+
			"fewer (%d)", o.StormPlayerCount, maxCount)
	}
	return o.validateTimes("--login-storm-at", o.LoginStormTimes, workload.LoginStormLength)
}

// addLoginStorms makes the workers begin a storm at each of offsets after start.
func (r *runner) addLoginStorms(ctx context.Context, start loadgen.Time, offsets ...time.Duration) error {
	if len(offsets) == 0 {
		return nil
	}
	for _, offset := range offsets {
		r.loginStorms = append(r.loginStorms,
			workload.LoginStorm{Start: start.Add(offset), PlayerCount: r.options.StormPlayerCount})
	}
	return r.workerPool.SetParameters(ctx, r.loginStorms)
}

// SetParameters receives the storms of addLoginStorms.
func (w *worker) SetParameters(encoded []byte) error {
	var storms workload.LoginStorms
	if err := json.Unmarshal(encoded, &storms); err != nil {
		return err
	}
	w.workload.SetLoginStorms(storms)
	return nil
}

// runLoginStorm also observes the time after the storm, in which many of its players are read for the first time.
func (t *trial) runLoginStorm(ctx context.Context) error {
	start := loadgen.Now().Add(t.workerPool.GetLeadTime())
	if err := t.addLoginStorms(ctx, start, 0); err != nil {
		return err
	}
	if err := loadgen.SleepUntil(ctx, start); err != nil {
		return err
	}
	t.beginPhase("storm")
	if err := loadgen.SleepUntil(ctx, start.Add(workload.LoginStormLength)); err != nil {
		return err
	}
	return t.observeRecovery(ctx, "recovery")
}
