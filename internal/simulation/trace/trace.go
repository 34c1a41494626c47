// Package trace records the events of a simulation, so that two runs can be compared.
package trace

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/simulation/process"
)

// Trace hashes every event with its time, its process and the number of goroutine switches so far.
type Trace struct {
	// Log receives the log lines of all processes. Events, if set, also receives a line per event.
	Log, Events io.Writer

	start    time.Time
	hasher   xxh3.Hasher
	buffer   []byte
	lastLine string
}

// Start sets the origin of the time stamps.
func (t *Trace) Start() { t.start = time.Now() }

// Record adds an event of the current process.
func (t *Trace) Record(kind, subject string, data []byte) {
	t.buffer = binary.LittleEndian.AppendUint64(t.buffer[:0], uint64(time.Since(t.start)))
	t.buffer = binary.LittleEndian.AppendUint64(t.buffer, process.GetStepCount())
	t.buffer = append(append(append(t.buffer, process.GetCurrent().Name...), kind...), subject...)
	_, _ = t.hasher.Write(t.buffer)
	_, _ = t.hasher.Write(data)
	if t.Events != nil {
		t.printLine(t.Events, fmt.Appendf(nil, "step %d %s %s %d bytes %.64x hash %s\n",
			process.GetStepCount(), kind, subject, len(data), data, t.GetHash()))
	}
}

func (t *Trace) printLine(output io.Writer, line []byte) {
	fmt.Fprintf(output, "%10.6f %-8s %s", time.Since(t.start).Seconds(), process.GetCurrent().Name, line)
}

// Write adds one line to the log. It is the standard output and error of every process.
func (t *Trace) Write(line []byte) (int, error) {
	t.lastLine = string(line)
	t.printLine(t.Log, line)
	t.Record("log", "", line)
	return len(line), nil
}

// Logf adds a formatted line to the log.
func (t *Trace) Logf(format string, arguments ...any) { fmt.Fprintf(t, format+"\n", arguments...) }

// GetLastLine returns the last line of the log.
func (t *Trace) GetLastLine() string { return t.lastLine }

// GetHash returns the hash of all events so far.
func (t *Trace) GetHash() string { return fmt.Sprintf("%016x", t.hasher.Sum64()) }
