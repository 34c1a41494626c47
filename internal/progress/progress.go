// Package progress reports the progress of a long operation.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
	"golang.org/x/time/rate"
)

// lineInterval is the time between lines when the output is not a terminal.
const lineInterval = 5 * time.Second

// Bytes is the unit that a bar scales to kB, MB and GB.
const Bytes = "bytes"

// lineMutex lets concurrent operations share an output.
var lineMutex sync.Mutex

func printLine(output io.Writer, format string, arguments ...any) {
	lineMutex.Lock()
	defer lineMutex.Unlock()
	fmt.Fprintf(output, format, arguments...)
}

// Start shows a bar on a terminal, and otherwise writes a line now and then. total may be an
// estimate. advance is safe for concurrent use, and finish writes the final line.
func Start(output io.Writer, description string, total int64, unit string) (advance func(count int), finish func()) {
	start := time.Now()
	var done atomic.Int64
	finish = func() {
		printLine(output, "%s: %d %s in %.1f s\n", description, done.Load(), unit, time.Since(start).Seconds())
	}
	if file, ok := output.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		lines := rate.NewLimiter(rate.Every(lineInterval), 1)
		lines.Allow()
		return func(count int) {
			if current := done.Add(int64(count)); lines.Allow() {
				seconds, timeLeft := time.Since(start).Seconds(), ""
				if 0 < current && current < total {
					timeLeft = fmt.Sprintf(", about %.0f s left", seconds*float64(total-current)/float64(current))
				}
				printLine(output, "%s: %d of %d %s in %.1f s%s\n", description, current, max(total, current), unit, seconds,
					timeLeft)
			}
		}, finish
	}
	options := []progressbar.Option{
		progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100 * time.Millisecond), progressbar.OptionClearOnFinish(),
		progressbar.OptionShowBytes(unit == Bytes),
	}
	if unit != Bytes {
		options = append(options, progressbar.OptionShowIts(), progressbar.OptionSetItsString(unit))
	}
	bar, writeLine := progressbar.NewOptions64(max(total, 1), options...), finish
	advance = func(count int) {
		if current := done.Add(int64(count)); current >= bar.GetMax64() {
			// A full bar stops updating, so an estimate that was too low is raised.
			bar.ChangeMax64(current + current/10 + 1)
		}
		_ = bar.Add(count)
	}
	return advance, func() {
		_ = bar.Clear()
		writeLine()
	}
}
