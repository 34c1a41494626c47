// Package security provides TLS identities, bearer tokens and the protections of HTTP listeners.
package security

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

const (
	// reloadInterval is the minimum time between two reads of the same files.
	reloadInterval = time.Second
	// unreadableTimeout lets an editor or a deployment replace a file by deleting it first.
	unreadableTimeout = 10 * time.Second
)

// reloader is a value parsed from files. It rereads them on use.
type reloader[T any] struct {
	paths []string
	parse func(contents [][]byte) (*T, error)
	// restrict, if set, returns the value to use while the files are invalid. lastValid is that of their last valid
	// state. contents is nil if they have been unreadable for unreadableTimeout.
	restrict func(lastValid *T, contents [][]byte) *T
	// checkReplacement, if set, returns an error if parsed must not replace lastValid.
	checkReplacement func(lastValid, parsed *T) error
	value            atomic.Pointer[T]
	// readTime is the start of the last attempt to read the files. It is set after value.
	readTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// readableTime is the start of the last successful attempt.
	readableTime time.Time
	// lastValid was parsed from contents.
	lastValid *T
	contents  [][]byte
}

func newReloader[T any](parse func([][]byte) (*T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, parse: parse}
	return r, r.readFiles()
}

func (r *reloader[T]) readFiles() error {
	startTime := time.Now()
	defer r.readTime.Store(&startTime)
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		var err error
		if contents[index], err = os.ReadFile(path); err != nil {
			if r.restrict != nil && time.Since(r.readableTime) >= unreadableTimeout {
				r.value.Store(r.restrict(r.lastValid, nil))
			}
			return err
		}
		contents[index] = bytes.TrimPrefix(contents[index], []byte("\ufeff"))
	}
	r.readableTime = startTime
	if !slices.EqualFunc(contents, r.contents, bytes.Equal) {
		value, err := r.parse(contents)
		if err == nil && r.checkReplacement != nil {
			err = r.checkReplacement(r.lastValid, value)
		}
		if err != nil {
			if r.restrict != nil {
				r.value.Store(r.restrict(r.lastValid, contents))
			}
			return err
		}
		r.lastValid, r.contents = value, contents
	}
	if previous := r.value.Swap(r.lastValid); previous != nil && previous != r.lastValid {
		slog.Info("reloaded credentials", "paths", r.paths)
	}
	return nil
}

// getValue returns the current value. Files that cannot be parsed, such as a certificate whose key
// has not been replaced yet, leave the previous value in effect unless r.restrict is set.
// Concurrent callers wait for a reload, because the previous value may be of any age.
func (r *reloader[T]) getValue() *T {
	if r.getTimeUntilReload() <= 0 {
		r.reloadIfDue()
	}
	return r.value.Load()
}

func (r *reloader[T]) getTimeUntilReload() time.Duration {
	return reloadInterval - time.Since(*r.readTime.Load())
}

func (r *reloader[T]) reloadIfDue() {
	callTime := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if callTime.Sub(*r.readTime.Load()) < reloadInterval {
		return
	}
	if err := r.readFiles(); err != nil && r.restrict != nil {
		slog.Error("cannot reload credentials; only the unchanged ones stay valid", "paths", r.paths, "error", err)
	} else if err != nil {
		slog.Error("cannot reload credentials; keeping the previous ones", "paths", r.paths, "error", err)
	}
}

// pollFiles keeps readableTime current while the reloader is unused, until it is garbage.
func pollFiles[T any](pointer weak.Pointer[reloader[T]]) {
	if r := pointer.Value(); r != nil {
		r.getValue()
		time.AfterFunc(r.getTimeUntilReload(), func() { pollFiles(pointer) })
	}
}
