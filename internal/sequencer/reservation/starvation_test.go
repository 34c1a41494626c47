package reservation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestUnevenAttemptsDoNotStarve runs one blind write per millisecond for 60 s of virtual time, and checks the last
// scanner. Each duration is from the release of a verdict to the next decision, in milliseconds.
func TestUnevenAttemptsDoNotStarve(t *testing.T) {
	newCycle := func(d ...int) func(int) int { return func(attempt int) int { return d[attempt%len(d)] } }
	random := rand.New(rand.NewPCG(94001, 0))
	for _, test := range []struct {
		name           string
		hasFastRetries bool
		durations      []func(int) int
	}{
		{"constant 150 with fast retries", true, []func(int) int{newCycle(150)}},
		{"150,30 alone", false, []func(int) int{newCycle(150, 30)}},
		{"150,30 with fast retries", true, []func(int) int{newCycle(150, 30)}},
		{"150,50 with fast retries", true, []func(int) int{newCycle(150, 50)}},
		{"120 beside constant 400", false, []func(int) int{newCycle(400), newCycle(120)}},
		{"120 beside 280,60", false, []func(int) int{newCycle(280, 60), newCycle(120)}},
		{"120 beside random 200..350", false, []func(int) int{
			func(int) int { return 200 + random.IntN(150) }, newCycle(120),
		}},
	} {
		type scanner struct {
			readTime, decisionTime, lossCount, maxLossCount, commitCount int
		}
		var table Table
		scanners, lastWrite := make([]scanner, len(test.durations)), 0
		for index := range scanners {
			scanners[index].decisionTime = test.durations[index](0)
		}
		var writer *Attempt
		isWriterDeferred := false
		for tick := 1; tick <= 60000; tick++ {
			now := time.Duration(tick) * time.Millisecond
			if test.hasFastRetries {
				if attempt := newAttempt(200, "unrelated"); tick%4 == 0 {
					addLoss(&table, attempt, now)
				} else if tick%4 == 2 {
					table.End(table.Find(attempt, now))
				}
			}
			for index := range scanners {
				if s := &scanners[index]; s.decisionTime == tick {
					if attempt := newAttempt(uint64(index), "a"); lastWrite > s.readTime {
						addLoss(&table, attempt, now)
						s.lossCount++
						s.maxLossCount = max(s.maxLossCount, s.lossCount)
					} else {
						table.End(table.Find(attempt, now))
						s.commitCount, s.lossCount, s.readTime, s.decisionTime = s.commitCount+1, 0, tick, tick+test.durations[index](0)
					}
				}
			}
			if !isWriterDeferred {
				if writer == nil {
					writer = newAttempt(100, "a")
				}
				r := table.Find(writer, now)
				if isWriterDeferred = table.Defer(r, writer, now); !isWriterDeferred {
					table.End(r)
					lastWrite, writer = tick, nil
				}
			}
			for _, origin := range finishBatch(&table, now) {
				if origin == 100 {
					isWriterDeferred = false
				} else if origin < 100 {
					s := &scanners[origin]
					s.readTime, s.decisionTime = tick, tick+test.durations[origin](s.lossCount)
				}
			}
		}
		s := scanners[len(scanners)-1]
		assert.Positive(t, s.commitCount, test.name)
		assert.LessOrEqual(t, s.maxLossCount, 10, test.name)
	}
}
