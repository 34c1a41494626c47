package node

import (
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wire"
)

// embeddedMemoryDivisor gives the share of a store process's memory that its sequencer may take.
const embeddedMemoryDivisor = 8

// EmbeddedBudget is the part of a store process's memory that an Embedded takes.
type EmbeddedBudget struct {
	// MemoryBytes is that of EmbeddedConfig, which the conflict window follows.
	MemoryBytes int64
	// HeapBytes and OffHeapBytes add up to more than a small MemoryBytes, because the buffers of entries do not shrink
	// with it: a standby must fit the batches of any holder. See journal/backlog-memory.md.
	HeapBytes, OffHeapBytes int64
}

// GetEmbeddedBudget returns the budget of an Embedded in a process with processBytes.
func GetEmbeddedBudget(processBytes int64) EmbeddedBudget {
	memoryBytes := min(processBytes/embeddedMemoryDivisor, resolver.FullMemoryBytes)
	return EmbeddedBudget{
		MemoryBytes:  memoryBytes,
		HeapBytes:    max(memoryBytes/4, machine.GetBufferBytes(resolver.GetLimits(memoryBytes))),
		OffHeapBytes: memoryBytes * 3 / 4,
	}
}

// EmbeddedConfig configures an Embedded.
type EmbeddedConfig struct {
	// Endpoint and Address are those of the store process, and Log is its backend.
	Endpoint *wire.Endpoint
	Address  string
	Log      store.Log
	// Priority orders the candidates for the lease. Zero excludes this process.
	Priority    uint32
	MemoryBytes int64
}

// Embedded is a node inside a store process that takes no transactions and only stands for the
// lease. Among candidates of equal priority the one nearest to the commit
// log is preferred, where a batch needs no hop to reach it. It implements relay.LocalNode.
type Embedded struct {
	*candidacy
	config EmbeddedConfig

	mutex     sync.Mutex
	view      *pb.View
	candidate *pb.Candidate
	// hasBeenReady stays set, so that an overloaded store process does not pass the lease around.
	hasBeenReady bool
	isShutDown   bool
}

// NewEmbedded returns an Embedded without a lease slot. The caller must call Close.
func NewEmbedded(config EmbeddedConfig) *Embedded {
	e := &Embedded{config: config, candidate: &pb.Candidate{Origin: newOrigin(), Name: config.Endpoint.Name}}
	e.candidacy = newCandidacy(config.Endpoint, e.candidate.Origin, sequencer.Config{
		Candidate: e.candidate, Limits: resolver.GetLimits(config.MemoryBytes),
		OpenLog: func() sequencer.Log { return localLog{config.Log} },
	})
	return e
}

// ObserveView implements relay.LocalNode.
func (e *Embedded) ObserveView(view *pb.View) {
	e.candidacy.ObserveView(view)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.view = view
}

// GetCandidate implements relay.LocalNode.
func (e *Embedded) GetCandidate(isAvoided bool) *pb.Candidate {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasBeenReady = e.hasBeenReady || !isAvoided
	priority, placement := e.config.Priority, e.getPlacement()
	if backend, ok := e.config.Log.(interface{ IsLeaseAvoided() bool }); ok && backend.IsLeaseAvoided() {
		// The lowest rank makes a holder hand over, but leaves a sequencer if there is no other candidate.
		priority, placement = min(priority, 1), pb.Candidate_PLACEMENT_UNSPECIFIED
	}
	if e.isShutDown || e.view == nil || e.view.IsStorageOnly || e.config.Log.Now() == 0 {
		priority = 0
	}
	if previous := e.candidate; priority != previous.Priority || placement != previous.Placement {
		e.candidate = &pb.Candidate{
			Origin: previous.Origin, Name: previous.Name, Address: e.config.Address, Priority: priority,
			Placement: placement,
		}
		e.SetCandidate(e.candidate)
	}
	return e.candidate
}

// GetPublisher implements relay.LocalNode.
func (e *Embedded) GetPublisher() *verdict.Publisher { return e.publisher }

func (e *Embedded) getPlacement() pb.Candidate_Placement {
	switch address := e.config.Address; {
	case !e.hasBeenReady:
		return pb.Candidate_PLACEMENT_UNSPECIFIED
	case slices.Index(e.view.GetLeaderAddresses(), address) == 0:
		return pb.Candidate_PLACEMENT_LOG_LEADER
	case slices.Contains(e.view.GetLogAddresses(), address):
		return pb.Candidate_PLACEMENT_LOG_REPLICA
	default:
		return pb.Candidate_PLACEMENT_STORE
	}
}

// Close hands over the lease. If ctx ends first, it abandons the batches in flight.
func (e *Embedded) Close(ctx context.Context) {
	e.mutex.Lock()
	e.isShutDown = true
	e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timing.RequestTimeout)
	defer cancel()
	e.Shutdown(ctx)
}

// localLog is the sequencer.Log of an Embedded.
type localLog struct{ store.Log }

func (localLog) Close() {}

func (l localLog) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	return store.ReadEachInParts(ctx, func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResult, error) {
		result := l.Log.Read(ctx, []*pb.ReadRequest{request})[0]
		return result, wire.DecodeError(result.Error)
	}, requests)
}
