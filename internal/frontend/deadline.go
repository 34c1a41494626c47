package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Activity is a client's record of when one node last answered a call without an error. The zero value is
// ready, and is safe for concurrent use.
type Activity struct {
	lastAnswerTime, lastPartialInputTime, partialInputBytes atomic.Int64
}

// hedgePollInterval limits how long an attempt outlasts the response to its hedge.
const hedgePollInterval = 20 * time.Millisecond

// Hedger repeats a request at other nodes while only partial input extends its attempt.
type Hedger interface {
	// PollHedge starts the hedges at its first call. The attempt ends once they have a response.
	PollHedge() (hasResponse bool)
}

// processStartTime is the origin of the times of Activity and Deadline.
var processStartTime = time.Now()

// RecordAnswer extends the deadlines of the other calls.
func (a *Activity) RecordAnswer() { a.lastAnswerTime.Store(int64(time.Since(processStartTime))) }

// RecordPartialInput records a part of a response. It extends deadlines like an answer.
func (a *Activity) RecordPartialInput(byteCount int) {
	a.partialInputBytes.Add(int64(byteCount))
	a.lastPartialInputTime.Store(int64(time.Since(processStartTime)))
}

// GetPartialInputBytes returns the sum of all arguments of RecordPartialInput.
func (a *Activity) GetPartialInputBytes() int64 { return a.partialInputBytes.Load() }

// Deadline ends one attempt of a call once its node has been silent for too long. A node that answers other calls
// is only slow, and a resend would add to the load that makes it so. See journal/network-api.md.
type Deadline struct {
	activity                           *Activity
	startTime, endTime, silenceTimeout time.Duration
	// Hedger can be nil.
	Hedger Hedger
}

// NewDeadline returns a deadline that passes after silenceTimeout without an answer, or after maxTimeout.
func (a *Activity) NewDeadline(silenceTimeout, maxTimeout time.Duration) Deadline {
	now := time.Since(processStartTime)
	return Deadline{activity: a, startTime: now, endTime: now + maxTimeout, silenceTimeout: silenceTimeout}
}

// GetActivity returns the Activity that extends d.
func (d Deadline) GetActivity() *Activity { return d.activity }

// GetRemaining returns the time after which to ask again. The deadline has passed if that is not positive.
func (d Deadline) GetRemaining() time.Duration {
	silenceStart := d.startTime
	if answerTime := d.activity.lastAnswerTime.Load(); answerTime != 0 {
		silenceStart = max(silenceStart, time.Duration(answerTime))
	}
	now, expiry := time.Since(processStartTime), silenceStart+d.silenceTimeout
	inputTime := time.Duration(d.activity.lastPartialInputTime.Load())
	inputExpiry := min(inputTime+d.silenceTimeout, d.endTime)
	switch {
	case now < expiry || inputTime == 0 || now >= inputExpiry:
		return min(expiry, d.endTime) - now
	case d.Hedger == nil:
		return inputExpiry - now
	case d.Hedger.PollHedge():
		return 0
	default:
		return min(inputExpiry-now, hedgePollInterval)
	}
}

// NewError returns the error of a call whose deadline has passed.
func (d Deadline) NewError() error {
	elapsed := time.Since(processStartTime) - d.startTime
	return txn.ErrDeadlineExceeded.Withf("no answer within %s", elapsed.Round(time.Millisecond))
}

// Wait returns the next value of results, or the error of d or ctx. It uses timer and leaves it stopped.
func Wait[Result any](ctx context.Context, d Deadline, timer *time.Timer, results <-chan Result) (Result, error) {
	defer timer.Stop()
	var none Result
	for timer.Reset(d.GetRemaining()); ; {
		select {
		case result := <-results:
			return result, nil
		case <-ctx.Done():
			return none, ctx.Err()
		case <-timer.C:
			remaining := d.GetRemaining()
			if remaining <= 0 {
				return none, d.NewError()
			}
			timer.Reset(remaining)
		}
	}
}

// Run calls function with a context that is canceled when d passes, and then replaces its error.
func (d Deadline) Run(parent context.Context, function func(context.Context) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer time.AfterFunc(d.GetRemaining(), func() {
		for d.GetRemaining() > 0 && ctx.Err() == nil {
			wakeup.Sleep(ctx, d.GetRemaining())
		}
		cancel()
	}).Stop()
	err := function(ctx)
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		return d.NewError()
	}
	return err
}
