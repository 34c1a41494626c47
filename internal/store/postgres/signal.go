package postgres

import (
	"context"
	"sync"
)

// signal wakes any number of goroutines. The zero value is ready to use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next broadcast closes. Call it before reading the state.
func (s *signal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitFor waits for channel, and returns an error if ctx ends or the gateway stops first.
func (g *Gateway) waitFor(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-g.ctx.Done():
		return g.getStopError()
	}
}
