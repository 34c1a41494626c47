package client

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

// clockEstimate is what the heartbeats have shown of cluster time. It is immutable.
type clockEstimate struct {
	// offset is cluster time minus the time since Client.start, in microseconds.
	offset int64
	// lastStep is the time since Client.start at which offset last grew by more than clustertime.MaxError.
	lastStep time.Duration
	// verifiedSince is the earliest start of a store's steady duration since the client last missed an epoch.
	verifiedSince time.Duration
	position      clustertime.Position
}

// observeTime corrects the estimate by the time of view, which a store read between sent and received.
// Cluster time can step backward when all stores restart, so the offset follows either bound.
// The time of a host's relay can be older than the state of its view, so it confirms no position.
func (c *Client) observeTime(view *pb.View, isHostRelay bool, sent, received time.Duration) {
	for {
		previous := c.clock.Load()
		next := *previous
		next.offset = min(max(next.offset, view.Time-received.Microseconds()), view.Time-sent.Microseconds())
		if !isHostRelay {
			next.position = clustertime.GetPosition(view.State)
		}
		storeStep := received - time.Duration(view.SteadyDuration)*time.Microsecond
		switch {
		case previous.offset == 0:
			// The store has measured the interval before the first estimate.
			next.lastStep = storeStep
		case next.offset-previous.offset > clustertime.MaxError.Microseconds():
			next.lastStep = received
		}
		next.verifiedSince = min(next.verifiedSince, storeStep)
		if previous.position.HasMissedEpoch(next.position) {
			next.verifiedSince = storeStep
		}
		if next == *previous || c.clock.CompareAndSwap(previous, &next) {
			return
		}
	}
}

func (c *Client) readClock() clustertime.Reading {
	estimate, instant := c.clock.Load(), time.Now()
	if state := c.GetView().GetState(); state.GetCommitClock() != nil && state.Epoch > estimate.position.Epoch {
		// A standby can continue the expiry clock only after a heartbeat with the epoch of the last batch.
		c.requestCheck()
	}
	elapsed := instant.Sub(c.start)
	return clustertime.Reading{
		Instant: instant, Time: estimate.offset + elapsed.Microseconds(),
		Steady: elapsed - max(estimate.lastStep, estimate.verifiedSince), Position: estimate.position,
	}
}

// Now returns cluster time in Unix microseconds.
func (c *Client) Now() int64 { return c.clock.Load().offset + time.Since(c.start).Microseconds() }

// GetExpiryClockLag returns by how many microseconds the expiry clock trails cluster time.
func (c *Client) GetExpiryClockLag() int64 { return c.GetView().GetState().GetCommitClock().GetLag() }

// GetExpiryClock returns the time with which deadlines are compared.
func (c *Client) GetExpiryClock() int64 { return c.Now() - c.GetExpiryClockLag() }
