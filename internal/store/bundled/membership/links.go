package membership

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// pacedTicksPerMeasurement spaces the measurements of the sockets to a peer with paced reports. Each takes a system call
// per socket, and a log replica has thousands.
const pacedTicksPerMeasurement = 4

// runSubscription keeps the links to p open until ctx ends.
func (t *Tracker) runSubscription(ctx context.Context, p *Peer) {
	var redialer wire.Redialer
	redialer.Run(ctx, func() bool {
		err, delay := t.connectPeer(ctx, p), timing.SlowPollInterval
		if errors.Is(err, txn.ErrIncompatible) {
			slog.Warn("store peer is incompatible", "address", p.Address, "error", err)
			delay = timing.PersistentRetryDelay
		} else if t.GetView().IsStorageOnly() {
			delay = PacedReportInterval
		}
		redialer.MinDelay, redialer.MaxDelay = delay, delay
		return err == nil
	})
}

func (t *Tracker) dialPeer(ctx context.Context, p *Peer) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel()
	return t.config.Endpoint.Dial(ctx, p.Address, t.service)
}

// connectPeer returns when a link fails or the peer is silent.
func (t *Tracker) connectPeer(ctx context.Context, p *Peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var links [linkCount]*wire.Caller
	dialDuration, meter := timing.AttemptTimeout, &roundTripMeter{peer: p}
	for kind := range links {
		start := time.Now()
		conn, err := t.dialPeer(ctx, p)
		if err != nil {
			return err
		}
		dialDuration = min(dialDuration, time.Since(start))
		defer conn.Close()
		context.AfterFunc(conn.Context(), cancel)
		links[kind] = wire.NewCaller(conn, func(frame wire.Frame) { t.receiveReport(p, meter, conn, frame) })
	}
	p.SetRoundTrip(dialDuration / 2)
	p.links.Store(&links)
	defer t.config.OnChange()
	// A later subscription may have its links already.
	defer p.links.CompareAndSwap(&links, nil)
	links[LinkControl].Send(wire.Frame{Type: transport.TypeSubscribe}, nil)
	linkMeter := t.config.Endpoint.NewLinkMeter(links[LinkControl].Peer.Name)
	// Several checks in a row, because after a pause of this process the reports are still unread.
	silentTime, interval := time.Duration(0), timing.HeartbeatInterval
	var stats wire.LinkStats
	for tick := 0; silentTime <= timing.LinkTimeout/4 && wakeup.SleepUntilTick(ctx, interval); tick++ {
		// An observer reports no delay.
		if t.observer == nil {
			if interval == timing.HeartbeatInterval || tick%pacedTicksPerMeasurement == 0 {
				stats = linkMeter.MeasureStats(time.Now())
			}
			meter.tick(links[LinkControl], stats, interval)
		}
		silentTime += interval
		if last := p.report.Load(); last != nil {
			interval = getReportInterval(last.IsPaced)
		}
		if links[LinkControl].GetIdleTime() < timing.LinkTimeout*3/4 {
			silentTime = 0
		}
	}
	return nil
}

func (t *Tracker) receiveReport(p *Peer, meter *roundTripMeter, conn *wire.Conn, frame wire.Frame) {
	report := &clusterpb.Report{}
	// A frame of a closed connection must not follow those of the next, whose digests it would undo.
	if conn.Context().Err() != nil || frame.Type != transport.TypeReport || conn.Parse(frame, report) != nil {
		conn.Close()
		return
	}
	// The handshake cannot compare cluster IDs that were not known at the time.
	if report.Topology != nil && (!t.mayJoin(p, report.Topology) || !t.OfferTopology(report.Topology)) {
		conn.Close()
		return
	}
	if roundTrip := time.Duration(t.readSendTime() - report.EchoTime); report.EchoTime != 0 && roundTrip >= 0 {
		meter.addEcho(roundTrip)
	}
	t.OfferState(report.State)
	t.config.Clock.ObservePeer(report.Time, report.SteadyDuration, clustertime.GetPosition(report.State))
	wasLive, previous := p.isLive(), p.report.Load()
	var table digestTable
	if previous != nil {
		table = previous.digest
	}
	table, hasUrgentChange := table.applyDigest(report.Digest)
	hasChange := report.Digest.GetIsComplete() || len(report.Digest.GetReports()) > 0
	report.Topology, report.Digest = nil, nil
	if p.setReport(report, table); hasChange {
		t.forwardedChangeCount.Add(1)
	}
	if !wasLive || (hasUrgentChange && !report.IsPaced) || affectsRouting(previous.Report, report) {
		t.config.OnChange()
	}
}
