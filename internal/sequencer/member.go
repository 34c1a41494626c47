// Package sequencer runs the standby and the holder of the lease.
package sequencer

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// Log is a store.Log on dedicated connections.
type Log interface {
	store.Log
	Close()
}

// Config configures a Member.
type Config struct {
	Candidate *pb.Candidate
	// OpenLog is called once for each attempt to take a lease slot.
	OpenLog func() Log
	// Publish pushes durable verdicts. It must not block or retain its argument.
	Publish func([]store.Verdict)
	// OnSequencing, if not nil, is called when the node takes and when it loses a lease slot.
	OnSequencing func(active bool)
}

// Member is the sequencer role of one node. Its implementation follows in the next commit.
type Member struct{ config Config }

// New returns a Member without a lease slot.
func New(config Config) *Member { return &Member{config: config} }

// ObserveView reports a view. It does not block.
func (m *Member) ObserveView(*pb.View) {}

// AcceptOffer tries to claim the standby slot. It does not block.
func (m *Member) AcceptOffer() {}

// Shutdown hands over the lease and refuses later offers.
func (m *Member) Shutdown(context.Context) {}

// GetHotKeys returns the keys that conflicted most in the recent past.
func (m *Member) GetHotKeys() []*pb.SequencerStatus_HotKey { return nil }
