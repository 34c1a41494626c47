package objectstore

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"time"
)

// A system call on a hung mount cannot be canceled, so it is abandoned, and may still take effect. A call has no fixed
// timeout, because a large listing on a slow file system would never succeed.
const (
	// fileProbeInterval is the time between two probes of the file system during a call, and the timeout of each.
	fileProbeInterval = 30 * time.Second
	// fileCancelDelay is how long a call may outlast its context.
	fileCancelDelay = 10 * time.Second
	// maxFileCalls limits the threads that abandoned calls can block.
	maxFileCalls = 512
)

// probeFileSystem looks up a name that no cache has.
func (d *directory) probeFileSystem() { _, _ = os.Stat(d.getPath(temporaryPrefix + rand.Text())) }

// runFileCall returns the result of call, unless ctx has ended or the file system has stopped answering.
func runFileCall[T any](ctx context.Context, d *directory, call func() (T, error)) (zero T, _ error) {
	if d.callCount.Add(1) > maxFileCalls {
		d.callCount.Add(-1)
		return zero, fmt.Errorf("the file system of %q has not answered %d calls", d.root, maxFileCalls)
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer d.callCount.Add(-1)
		result, err = call()
	}()
	if err := waitForFileCall(ctx, done, d.probeFileSystem); err != nil {
		return zero, fmt.Errorf("%q: %w", d.root, err)
	}
	return result, err
}

// runCall is runFileCall without a result.
func (d *directory) runCall(ctx context.Context, call func() error) error {
	_, err := runFileCall(ctx, d, func() (any, error) { return nil, call() })
	return err
}

func waitForFileCall(ctx context.Context, done <-chan struct{}, probe func()) error {
	ticker := time.NewTicker(fileProbeInterval)
	defer ticker.Stop()
	// probing has an element while probe runs.
	probing, canceled := make(chan struct{}, 1), ctx.Done()
	var abandoned <-chan time.Time
	for {
		select {
		case <-done:
			return nil
		case <-canceled:
			canceled, abandoned = nil, time.After(fileCancelDelay)
		case <-abandoned:
			return ctx.Err()
		case <-ticker.C:
			if len(probing) > 0 {
				return fmt.Errorf("the file system has not answered for %s", fileProbeInterval)
			}
			probing <- struct{}{}
			go func() { probe(); <-probing }()
		}
	}
}
