package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// peerWaitTimeout is how long a new gateway waits for a heartbeat before it concludes that the
	// other members are not running.
	peerWaitTimeout  = 4 * heartbeatInterval
	peerPollInterval = 20 * time.Millisecond

	peerTimeQuery = `SELECT coalesce(max(cluster_time), 0) FROM members WHERE name <> $1`
)

// startClock takes the time from a running gateway. Only if there is none does it read the wall
// clock, and even then cluster time does not fall behind a stored time.
func (g *Gateway) startClock(ctx context.Context, s *session) error {
	var first, latest int64
	for deadline := time.Now().Add(peerWaitTimeout); time.Now().Before(deadline); wakeup.Sleep(ctx, peerPollInterval) {
		var encoded []byte
		if err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
			batch.Queue(`SELECT (`+peerTimeQuery+`),
				(SELECT member FROM members WHERE name <> $1 ORDER BY cluster_time DESC LIMIT 1)`,
				g.config.Name).QueryRow(scanInto(&latest, &encoded))
		}); err != nil {
			return err
		}
		if latest == 0 {
			break
		}
		g.clock.Observe(latest)
		if first != 0 && latest != first {
			peer := &pb.Member{}
			err := peer.UnmarshalVT(encoded)
			g.observePeerClock(latest, peer)
			return err
		}
		first = latest
	}
	return g.seedClock(ctx, s, latest)
}

func (g *Gateway) observePeerClock(heartbeatTime int64, peer *pb.Member) {
	g.clock.ObservePeer(heartbeatTime, peer.SteadyDuration, clustertime.Position{Epoch: peer.SteadyEpoch})
}

// getHeartbeatInterval is shorter just after a missed epoch, so that the gateway reads a peer's heartbeat whose age
// is below clustertime.MaxError.
func (g *Gateway) getHeartbeatInterval() time.Duration {
	if g.clock.Read().Steady < peerWaitTimeout {
		return clustertime.MaxError / 2
	}
	return heartbeatInterval
}

// seedClock stores the wall clock as this gateway's first heartbeat, unless the time of the others
// is no longer peerTime, and takes the stored time. Of the gateways that start together only one
// succeeds, so cluster time does not jump after any of them has begun to serve.
func (g *Gateway) seedClock(ctx context.Context, s *session, peerTime int64) error {
	proposed := max(g.Now(), g.config.WallClock().UnixMicro())
	var stored int64
	if err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
		batch.Queue(`SELECT pg_advisory_xact_lock('members'::regclass::oid::integer, 0)`)
		batch.Queue(
			`INSERT INTO members SELECT $1, greatest($2, (SELECT max(cluster_time) + 1 FROM members)), $3 WHERE (`+
				peerTimeQuery+`) = $4
			ON CONFLICT (name) DO UPDATE SET cluster_time = excluded.cluster_time, member = excluded.member`,
			g.config.Name, proposed, marshal(g.newMember(healthStarting)), peerTime)
		batch.Queue(`SELECT coalesce(max(cluster_time), 0) FROM members`).QueryRow(scanInto(&stored))
	}); err != nil {
		return err
	}
	if stored == 0 {
		// The only other gateway has left meanwhile.
		return g.seedClock(ctx, s, 0)
	}
	g.clock.Observe(stored)
	return nil
}
