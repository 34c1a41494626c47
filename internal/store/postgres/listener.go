package postgres

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/wakeup"
)

// runListener starts a round when another gateway appends. Heartbeats cover a lost notification.
func (g *Gateway) runListener() {
	s := g.database.newSession()
	defer s.close()
	for g.ctx.Err() == nil {
		if err := g.receiveNotifications(s); err != nil {
			s.close()
			wakeup.Sleep(g.ctx, retryDelay)
			g.rounds.request()
		}
	}
}

// receiveNotifications returns after heartbeatInterval, so that the next call follows a new primary.
func (g *Gateway) receiveNotifications(s *session) error {
	previous := s.connection
	if err := s.followPrimary(g.ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.ctx, heartbeatInterval)
	defer cancel()
	if s.connection != previous {
		if _, err := s.connection.Exec(ctx, "LISTEN "+pgx.Identifier{g.config.Schema}.Sanitize()); err != nil {
			return err
		}
		g.rounds.request()
	}
	for {
		notification, err := s.connection.WaitForNotification(ctx)
		if err != nil {
			if ctx.Err() != nil && !s.connection.IsClosed() {
				return nil
			}
			return err
		}
		position, _ := strconv.ParseInt(notification.Payload, 10, 64)
		g.rounds.announce(position)
	}
}
