package postgres

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// memberTimeout is the age of a heartbeat after which its gateway counts as down.
	memberTimeout = 2 * time.Second
	// memberRetention is how long status keeps reporting a gateway that is down.
	memberRetention = 10 * time.Minute
	healthReady     = "ready"
	healthStarting  = "starting"
	// latencySampleCount is the number of heartbeats whose median is pb.Member.HeartbeatLatency.
	latencySampleCount = 5
	// A gateway is slower than another if its latency exceeds the other's by this factor and margin.
	slowLatencyFactor = 3
	slowLatencyMargin = 20 * time.Millisecond
)

// membership is what the last confirmed heartbeat read. It is immutable.
type membership struct {
	// startTime is when the heartbeat began.
	startTime time.Time
	// members are sorted by name.
	members []*pb.Member
	// recordedAddresses are the result of selectAddressesQuery.
	recordedAddresses []string
	// addresses are those of the members that are ready.
	addresses  []string
	checkpoint checkpoint
	// checkpointTime is when a heartbeat last saw progress of the flush.
	checkpointTime           time.Time
	standbyNames, autovacuum string
}

// needsOwner reports whether the gateway called name, which does not own the checkpoint, should claim it.
func (m *membership) needsOwner(name string) bool {
	return m.checkpoint.state != nil && (m.checkpoint.owner == name ||
		!slices.ContainsFunc(m.members, func(member *pb.Member) bool {
			return member.Name == m.checkpoint.owner && member.Health == healthReady
		}))
}

// getMember returns the gateway called name, or nil.
func (m *membership) getMember(name string) *pb.Member {
	for _, member := range m.members {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// getLatency returns the heartbeat latency of the gateway called name, or 0 if it is unknown.
func (m *membership) getLatency(name string) time.Duration {
	return time.Duration(m.getMember(name).GetHeartbeatLatency()) * time.Microsecond
}

// isOwnerSlowerThan compares the owner of the checkpoint with the gateway called name. A slow server affects both.
func (m *membership) isOwnerSlowerThan(name string) bool {
	latency := m.getLatency(name)
	return latency > 0 && m.getLatency(m.checkpoint.owner) > slowLatencyFactor*latency+slowLatencyMargin
}

func (g *Gateway) newMember(health string) *pb.Member {
	reading := g.clock.Read()
	return &pb.Member{
		Name: g.config.Name, Address: g.config.Address, Role: "gateway", Health: health,
		HasFeed:  g.feedCount.Load() > 0,
		Sequence: g.replica.Load().overlay.getApplied().Sequence, Build: buildinfo.GetVersion(),
		MaxVersion: wire.MaxVersion, SteadyDuration: reading.Steady.Microseconds(), SteadyEpoch: reading.Position.Epoch,
		HeartbeatLatency: g.heartbeatLatency.Load(), DeletedRowCount: g.deletedRowCount.Load(),
	}
}

func (g *Gateway) describeSelf() *pb.Member {
	member := g.newMember(healthReady)
	if err := g.checkWriting(); err != nil {
		member.Health = err.Error()
	}
	return member
}

func (g *Gateway) runHeartbeats() {
	s := g.database.newSession()
	defer s.close()
	var latencies [latencySampleCount]int64
	for index := 0; g.ctx.Err() == nil; index++ {
		// The round detects a failed server in an idle cluster, and covers a lost notification.
		g.rounds.request()
		startTime := time.Now()
		err := g.sendHeartbeat(s)
		latencies[index%latencySampleCount] = time.Since(startTime).Microseconds()
		g.heartbeatLatency.Store(slices.Sorted(slices.Values(latencies[:]))[latencySampleCount/2])
		if err != nil {
			g.logFailure("heartbeat failed", err)
		}
		g.heartbeatError.set(err)
		select {
		case <-g.ctx.Done():
		case <-g.heartbeatRequested:
		case <-time.After(g.getHeartbeatInterval()):
		}
	}
	queuePositionUpdate := g.preparePositionUpdate()
	// If this fails, the row expires.
	_ = s.runConfirmed(context.Background(), heartbeatInterval, func(batch *pgx.Batch) {
		batch.Queue(`DELETE FROM members WHERE name = $1`, g.config.Name)
		queuePositionUpdate(batch)
	})
}

func (g *Gateway) sendHeartbeat(s *session) error {
	next := &membership{startTime: time.Now()}
	var times []int64
	queuePositionUpdate := g.preparePositionUpdate()
	err := s.runConfirmed(g.ctx, roundTimeout, func(batch *pgx.Batch) {
		batch.Queue(
			`INSERT INTO members VALUES ($1, $2, $3) ON CONFLICT (name) DO UPDATE SET cluster_time = $2, member = $3`,
			g.config.Name, g.Now(), marshal(g.describeSelf()))
		batch.Queue(
			`DELETE FROM members WHERE name IN (SELECT name FROM members WHERE cluster_time < $1 FOR UPDATE SKIP LOCKED)`,
			g.Now()-memberRetention.Microseconds())
		batch.Queue(`UPDATE control SET requires_standby = true WHERE NOT requires_standby AND $1`,
			g.database.requiresStandby.Load())
		batch.Queue(`SELECT current_setting('synchronous_standby_names'), current_setting('autovacuum')`).
			QueryRow(scanInto(&next.standbyNames, &next.autovacuum))
		queueCheckpointQuery(batch, &next.checkpoint)
		if g.membership.Load().startTime.IsZero() {
			queueAddressRecord(batch, g.config.Address, true)
		}
		queuePositionUpdate(batch)
		batch.Queue(selectAddressesQuery).QueryRow(scanInto(&next.recordedAddresses))
		batch.Queue(`SELECT cluster_time, member FROM members ORDER BY name`).Query(func(rows pgx.Rows) error {
			var heartbeatTime int64
			var encoded []byte
			_, err := pgx.ForEachRow(rows, []any{&heartbeatTime, &encoded}, func() error {
				member := &pb.Member{}
				next.members, times = append(next.members, member), append(times, heartbeatTime)
				return member.UnmarshalVT(encoded)
			})
			return err
		})
	})
	if err != nil {
		return err
	}
	g.clock.Observe(slices.Max(times))
	g.clock.Adjust(g.config.WallClock(), slices.Max(times)-slices.Min(times) <= memberTimeout.Microseconds())
	for index, member := range next.members {
		if member.Name != g.config.Name {
			g.observePeerClock(times[index], member)
		}
		// Ages are relative to the newest heartbeat, so that a slow commit does not age all of them.
		if age := time.Duration(slices.Max(times)-times[index]) * time.Microsecond; age > memberTimeout {
			member.Health, member.MaxVersion = fmt.Sprintf("no heartbeat for %s", age.Round(time.Second)), 0
		}
		if member.Health == healthReady {
			next.addresses = append(next.addresses, member.Address)
		}
	}
	previous := g.membership.Load()
	next.checkpointTime = next.startTime
	owner := next.checkpoint.owner
	if previous.checkpoint.state != nil && previous.checkpoint.state.Sequence == next.checkpoint.state.Sequence &&
		previous.getMember(owner).GetDeletedRowCount() >= next.getMember(owner).GetDeletedRowCount() {
		next.checkpointTime = previous.checkpointTime
	}
	g.membership.Store(next)
	if !slices.Equal(previous.addresses, next.addresses) {
		g.viewChanged.broadcast()
	}
	g.heartbeatSent.broadcast()
	current := g.replica.Load()
	current.trim(next.checkpoint.state.Sequence)
	retainedBytes.Set(float64(current.getRetainedBytes()))
	queueDepth.Set(float64(g.getQueueDepth()))
	return nil
}

// Watch implements store.Backend.
func (g *Gateway) Watch(ctx context.Context, emit func(*pb.View)) {
	for ctx.Err() == nil {
		changed := g.viewChanged.getChannel()
		emit(&pb.View{
			State: g.head.Load().state, StoreAddresses: g.membership.Load().addresses, LeaderAddresses: []string{""},
			LeaseDuration:    g.config.LeaseDuration.Microseconds(),
			OutcomeRetention: g.config.OutcomeRetention.Microseconds(),
			ConfirmedRecord:  g.lastDecision.Load(),
		})
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// refreshMembership waits for a heartbeat that begins after the call.
func (g *Gateway) refreshMembership(ctx context.Context) error {
	startTime := time.Now()
	wakeup.Notify(g.heartbeatRequested)
	for {
		sent := g.heartbeatSent.getChannel()
		if !g.membership.Load().startTime.Before(startTime) {
			return nil
		}
		if err := g.waitFor(ctx, sent); err != nil {
			return err
		}
	}
}

// GetStatus implements store.Backend. The leader is the gateway that owns the checkpoint.
func (g *Gateway) GetStatus(ctx context.Context) *pb.StoreStatus {
	ctx, cancel := context.WithTimeoutCause(ctx, heartbeatInterval,
		txn.ErrUnavailable.Withf("PostgreSQL confirmed no commit within %s", heartbeatInterval))
	defer cancel()
	err := g.refreshMembership(ctx)
	isStale := err != nil
	if err == nil {
		_, err = g.waitForBarrier(ctx)
	}
	known := g.membership.Load()
	status := &pb.StoreStatus{
		Backend: "postgres", ClusterId: g.clusterID, Leader: known.checkpoint.owner, State: g.head.Load().state,
		QueueDepth: g.getQueueDepth(), Members: slices.Clone(known.members), GatewayAddresses: known.recordedAddresses,
	}
	if isStale {
		// A gateway may have been rolled back since, so a finalization must not rely on these versions.
		for index, member := range status.Members {
			status.Members[index] = member.CloneVT()
			status.Members[index].MaxVersion = 0
		}
	}
	if index := slices.IndexFunc(status.Members, func(member *pb.Member) bool {
		return member.Name == g.config.Name
	}); index >= 0 {
		status.Members[index] = g.describeSelf()
	} else {
		status.Members = append(status.Members, g.describeSelf())
	}
	for _, warning := range []error{err, g.checkFlushProgress()} {
		if warning != nil {
			status.Warnings = append(status.Warnings, warning.Error())
		}
	}
	if known.autovacuum == "off" {
		status.Warnings = append(status.Warnings, "autovacuum is off: the rows and outcomes tables grow without limit")
	}
	if known.checkpoint.state != nil && known.standbyNames == "" {
		status.Warnings = append(status.Warnings,
			standbySetting+" is empty: commits are durable on one PostgreSQL server only")
	}
	status.Warnings = append(status.Warnings, g.clock.GetWarnings(g.config.Name)...)
	return status
}
