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
)

// reloadInterval is the minimum time between two reads of the same files.
const reloadInterval = time.Second

// reloader is a value parsed from files. It rereads them on use, so an idle process never polls.
type reloader[T any] struct {
	paths []string
	parse func(contents [][]byte) (*T, error)
	value atomic.Pointer[T]

	mutex    sync.Mutex
	readTime time.Time
	contents [][]byte
}

func newReloader[T any](parse func([][]byte) (*T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, parse: parse}
	return r, r.readFiles()
}

func (r *reloader[T]) readFiles() error {
	r.readTime = time.Now()
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		var err error
		if contents[index], err = os.ReadFile(path); err != nil {
			return err
		}
		contents[index] = bytes.TrimPrefix(contents[index], []byte("\ufeff"))
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return nil
	}
	value, err := r.parse(contents)
	if err != nil {
		return err
	}
	if r.value.Swap(value) != nil {
		slog.Info("reloaded credentials", "paths", r.paths)
	}
	r.contents = contents
	return nil
}

// getValue returns the current value. Files that cannot be parsed, such as a certificate whose key
// has not been replaced yet, leave the previous value in effect.
func (r *reloader[T]) getValue() *T {
	if r.mutex.TryLock() {
		if time.Since(r.readTime) >= reloadInterval {
			if err := r.readFiles(); err != nil {
				slog.Error("cannot reload credentials; keeping the previous ones", "paths", r.paths, "error", err)
			}
		}
		r.mutex.Unlock()
	}
	return r.value.Load()
}
