package relay

import (
	"bytes"
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// queueReport is immutable. body is the encoding of delays.
type queueReport struct {
	delays flow.Delays
	body   []byte
	// idleTime is when no queue last had a delay.
	idleTime time.Time
}

// getWarnings accepts a nil r.
func (r *queueReport) getWarnings() []string {
	if r == nil || time.Since(r.idleTime) < timing.WarningDelay {
		return nil
	}
	return r.delays.GetWarnings()
}

// measureQueues maintains s.queueReport until ctx ends. It is nil until a queue has had a delay.
func (s *Server) measureQueues(ctx context.Context) {
	idleBody := new(flow.Delays).EncodeReport()
	lastBody, idleTime := idleBody, time.Now()
	for delays := (flow.Delays{}); s.awaitMeasurement(ctx, delays[flow.StoreCPU]); {
		delays = s.backend.MeasureQueues()
		delays[flow.Sequencer] = s.verdicts.GetSequencerDelay()
		if bytes.Equal(delays.EncodeReport(), idleBody) {
			idleTime = time.Now()
		}
		delays[flow.JobPause] = time.Duration(s.verdicts.GetSequencerStatus().GetJobPause()) * time.Microsecond
		delays.SetMetrics()
		if body := delays.EncodeReport(); !bytes.Equal(body, lastBody) {
			s.queueReport.Store(&queueReport{delays: delays, body: body, idleTime: idleTime})
			lastBody = body
		}
	}
}

// awaitMeasurement returns false once ctx has ended. A store without nodes measures rarely while it has spare CPU.
func (s *Server) awaitMeasurement(ctx context.Context, cpuDelay time.Duration) bool {
	if s.view.Load().GetIsStorageOnly() && cpuDelay < time.Millisecond {
		return s.awaitTick(ctx, flow.Interval)
	}
	return wakeup.Sleep(ctx, flow.Interval)
}

// writeQueueReport buffers the report if the node does not have it. It then shares the packet of the next answer.
func (s *session) writeQueueReport() {
	report := s.server.queueReport.Load()
	if report != s.queueReport && s.origin != 0 {
		s.queueReport = report
		s.conn.Write(wire.Frame{Type: store.TypeQueueDelays, Body: report.body}, nil)
	}
}
