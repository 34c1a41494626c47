package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// admission gives the reads that begin a transaction a window, which the node's refusals narrow. A refusal costs the
// node nearly as much CPU as a read, so the excess of an overload must wait here. See journal/flow-control.md.
type admission struct {
	*flow.Limiter
	// hasRefusal covers the time since the window was last adjusted.
	hasRefusal atomic.Bool
}

func newAdmission() *admission {
	a := &admission{}
	a.Limiter = flow.NewLimiter(txn.RefusalDelay, func(time.Duration) (delays flow.Delays) {
		if a.hasRefusal.Swap(false) {
			delays[flow.NodeAdmission] = frontend.AdmissionTimeout
		}
		return delays
	})
	// The window of the node already responds to late answers, and a second one would refuse more after a stall.
	a.IgnoresLateness = true
	return a
}

// runAdmitted returns the error of send, or a refusal without having called it.
func (a *admission) runAdmitted(ctx context.Context, request convert.Message, send func() error) error {
	if !isFirstRead(request) {
		return send()
	}
	permit, err := a.Admit(ctx, 0, false)
	if err != nil {
		return err
	}
	err = send()
	if errors.Is(err, txn.ErrOverloaded) {
		a.hasRefusal.Store(true)
	} else if err != nil {
		a.Release(permit)
		return err
	}
	a.ReleaseAnswered(permit, flow.StageRead, time.Since(permit.Start))
	return err
}

func isFirstRead(request convert.Message) bool {
	switch read := request.(type) {
	case *seqkvv1.ReadRequest:
		return read.ReadVersion == nil
	case *seqkvv1.ScanRequest:
		return read.ReadVersion == nil
	default:
		return false
	}
}
