package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// runInterruptibleSession is runSession for a command that must release a snapshot however it ends. A closed
// standard output fails a write instead of killing the process, SIGHUP ends the context like SIGINT, and a write
// that is blocked on a full pipe ends with the context.
func (f *clientFlags) runInterruptibleSession(command *cobra.Command, run func(context.Context, *session) error) error {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)
	err := f.runSession(command, func(ctx context.Context, s *session) error {
		// Under nohup, SIGHUP stays ignored.
		if !signal.Ignored(syscall.SIGHUP) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		s.stdout = &interruptibleWriter{ctx: ctx, output: s.stdout}
		return run(ctx, s)
	})
	if errors.Is(err, syscall.EPIPE) {
		return &exitError{code: exitBrokenPipe}
	}
	return err
}

// interruptibleWriter abandons a write in progress when ctx ends, and starts none afterwards.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	var count int
	done, ownData := make(chan error, 1), bytes.Clone(data)
	go func() {
		var err error
		count, err = w.output.Write(ownData)
		done <- err
	}()
	select {
	case err := <-done:
		return count, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}
