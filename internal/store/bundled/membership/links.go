package membership

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// ConnectPeers keeps links to the processes of topology. The seeds are used only while
// no other is reachable, because they may be other addresses of the same processes. The links
// close when ctx ends.
func (t *Tracker) ConnectPeers(ctx context.Context, layout *clusterpb.Topology) {
	var addresses []string
	hasLivePeer := false
	storeNames := make(map[string]string, len(layout.GetProcesses()))
	for _, process := range layout.GetProcesses() {
		storeNames[process.Address] = process.Name
		if process.Name != t.name {
			addresses = append(addresses, process.Address)
			hasLivePeer = hasLivePeer || (t.peers[process.Address] != nil && t.peers[process.Address].isLive())
		}
	}
	t.config.Endpoint.SetStoreNames(storeNames)
	t.selectSeedCluster()
	if !hasLivePeer {
		addresses = append(addresses, t.config.Seeds...)
	}
	for _, address := range addresses {
		if t.peers[address] == nil && address != t.config.Address {
			t.peers[address] = t.startPeer(ctx, address)
		}
	}
	for address, p := range t.peers {
		if !slices.Contains(addresses, address) {
			p.stop()
			delete(t.peers, address)
		}
	}
}

func (t *Tracker) startPeer(ctx context.Context, address string) *Peer {
	ctx, stop := context.WithCancel(ctx)
	p := &Peer{Address: address, stop: stop}
	t.tasks.Go(func() {
		for delay := time.Duration(0); wakeup.Sleep(ctx, delay); {
			delay = timing.SlowPollInterval
			if err := t.connectPeer(ctx, p); errors.Is(err, txn.ErrIncompatible) {
				slog.Warn("store peer is incompatible", "address", address, "error", err)
				delay = timing.PersistentRetryDelay
			}
		}
	})
	return p
}

// connectPeer returns when a link fails or the peer is silent.
func (t *Tracker) connectPeer(ctx context.Context, p *Peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var links [linkCount]*wire.Caller
	dialDuration, meter := timing.AttemptTimeout, &roundTripMeter{peer: p}
	for kind := range links {
		start := time.Now()
		dialContext, cancelDial := context.WithTimeout(ctx, timing.AttemptTimeout)
		conn, err := t.config.Endpoint.Dial(dialContext, p.Address, t.service)
		cancelDial()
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
	defer p.links.Store(nil)
	links[LinkControl].Send(wire.Frame{Type: transport.TypeSubscribe}, nil)
	linkMeter := t.config.Endpoint.NewLinkMeter(links[LinkControl].Peer.Name)
	// Several checks in a row, because after a pause of this process the reports are still unread.
	var silentTime time.Duration
	for silentTime <= timing.LinkTimeout/4 && wakeup.SleepUntilTick(ctx, timing.HeartbeatInterval) {
		meter.tick(links[LinkControl], linkMeter.MeasureStats(time.Now()))
		silentTime += timing.HeartbeatInterval
		if links[LinkControl].GetIdleTime() < timing.LinkTimeout*3/4 {
			silentTime = 0
		}
	}
	return nil
}

func (t *Tracker) receiveReport(p *Peer, meter *roundTripMeter, conn *wire.Conn, frame wire.Frame) {
	report := &clusterpb.Report{}
	if frame.Type != transport.TypeReport || conn.Parse(frame, report) != nil {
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
	p.SetReport(report)
	if !wasLive || affectsRouting(previous.Report, report) {
		t.config.OnChange()
	}
}
