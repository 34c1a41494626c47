// Package security provides TLS identities, bearer tokens and the protections of HTTP listeners.
package security

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"weak"
)

const (
	// reloadInterval is the longest time for which a change of the files can go unnoticed. They are read twice as often,
	// so that a caller does not wait for a read unless that is slow.
	reloadInterval = time.Second
	// unreadableTimeout lets an editor or a deployment replace a file by deleting it first.
	unreadableTimeout = 10 * time.Second
	// reloadTimeout limits the wait for a read of the files, which a file system can block.
	reloadTimeout = 2 * time.Second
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
	lastAttempt      atomic.Pointer[reloadAttempt]

	// Only the attempt in progress uses the remaining fields.
	// readableTime is the start of the last successful attempt.
	readableTime time.Time
	// lastValid was parsed from contents.
	lastValid *T
	contents  [][]byte
}

// reloadAttempt is one read of the files. done is closed once it has set the value.
type reloadAttempt struct {
	startTime time.Time
	// valueTime is startTime once the attempt has succeeded, and previousValueTime is that of the attempt before.
	valueTime, previousValueTime time.Time
	done                         chan struct{}
}

func newReloadAttempt(previousValueTime time.Time) *reloadAttempt {
	return &reloadAttempt{startTime: time.Now(), previousValueTime: previousValueTime, done: make(chan struct{})}
}

func (a *reloadAttempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

func newReloader[T any](parse func([][]byte) (*T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, parse: parse}
	first := newReloadAttempt(time.Time{})
	first.valueTime = first.startTime
	close(first.done)
	r.lastAttempt.Store(first)
	return r, r.readFiles()
}

func (r *reloader[T]) readFiles() error {
	startTime := time.Now()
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
// Callers wait for a reload only if the previous value is older than reloadInterval.
func (r *reloader[T]) getValue() *T {
	if attempt := r.reloadIfDue(); !attempt.isDone() && time.Since(attempt.previousValueTime) >= reloadInterval {
		select {
		case <-attempt.done:
		case <-time.After(reloadTimeout - time.Since(attempt.startTime)):
			if r.restrict != nil && time.Since(attempt.startTime) >= unreadableTimeout {
				return r.restrict(r.value.Load(), nil)
			}
		}
	}
	return r.value.Load()
}

// reloadIfDue returns the latest attempt, which it may have started.
func (r *reloader[T]) reloadIfDue() *reloadAttempt {
	if last := r.lastAttempt.Load(); time.Since(last.startTime) >= reloadInterval/2 && last.isDone() {
		if next := newReloadAttempt(last.valueTime); r.lastAttempt.CompareAndSwap(last, next) {
			go r.runAttempt(next)
		}
	}
	return r.lastAttempt.Load()
}

func (r *reloader[T]) runAttempt(attempt *reloadAttempt) {
	defer close(attempt.done)
	if err := r.readFiles(); err != nil && r.restrict != nil {
		slog.Error("cannot reload credentials; only the unchanged ones stay valid", "paths", r.paths, "error", err)
	} else if err != nil {
		slog.Error("cannot reload credentials; keeping the previous ones", "paths", r.paths, "error", err)
	} else {
		attempt.valueTime = attempt.startTime
	}
}

// pollFiles keeps readableTime current while the reloader is unused, until it is garbage.
func pollFiles[T any](pointer weak.Pointer[reloader[T]]) {
	if r := pointer.Value(); r != nil {
		attempt := r.reloadIfDue()
		<-attempt.done
		time.AfterFunc(reloadInterval/2-time.Since(attempt.startTime), func() { pollFiles(pointer) })
	}
}
