package client

import (
	"context"
	"sync/atomic"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// A history that replaces another starts far above its versions; see store.ChooseBaseVersion. A client that has seen such a
// version sends requests only on connections that have shown one too, so a former primary that is not fenced yet gets none.
// The libraries do the same. See journal/standby-clients.md.
const (
	// minReplacingVersion is below the versions of every history but the first, and above those of the first.
	minReplacingVersion = 1 << 52
	// floorStep is below the distance of two histories that start a second apart.
	floorStep = 1 << 20
)

// versionFloor is the highest version in some responses, rounded down to floorStep, or zero in a first history.
type versionFloor struct{ atomic.Uint64 }

func (f *versionFloor) recordResponse(response convert.Message) {
	var version uint64
	switch message := response.(type) {
	case interface{ GetReadVersion() uint64 }:
		version = message.GetReadVersion()
	case interface{ GetOutcome() *seqkvv1.Outcome }:
		version = message.GetOutcome().GetVersion()
	}
	version -= version % floorStep
	for previous := f.Load(); version >= minReplacingVersion && version > previous && !f.CompareAndSwap(previous, version); {
		previous = f.Load()
	}
}

type caller interface {
	Call(ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message) error
}

// callAboveFloor is Link.Call on connection, whose responses have given shown. If that is below the floor of the client, it
// first reads the version there.
func (l *upgradingLink) callAboveFloor(
	ctx context.Context, connection caller, shown *versionFloor, deadline frontend.Deadline, method frontend.Method,
	request, response convert.Message,
) error {
	if floor := l.config.floor.Load(); shown.Load() < floor {
		probe := &seqkvv1.ReadResponse{}
		if err := connection.Call(ctx, deadline, frontend.MethodRead, &seqkvv1.ReadRequest{}, probe); err != nil {
			return &ConnectError{err}
		} else if probe.ReadVersion < floor {
			return &ConnectError{txn.ErrStandby.Withf("the cluster is at version %d, but this client has seen version %d of a "+
				"history that has replaced it", probe.ReadVersion, floor)}
		}
		shown.recordResponse(probe)
	}
	err := connection.Call(ctx, deadline, method, request, response)
	if err == nil {
		shown.recordResponse(response)
		l.config.floor.recordResponse(response)
	}
	return err
}
