package relay

import (
	"context"
	"errors"
	"slices"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// serveSource answers a store process on a verdict link that this host's relay has dialed, until that is silent.
func (s *Server) serveSource(conn *wire.Conn) {
	defer s.verdicts.Remove(conn)
	for {
		frame, err := conn.ReceiveWithin(timing.LinkTimeout)
		if err != nil {
			return
		}
		if err := s.handleSequencerFrame(conn, frame); err != nil {
			conn.Reply(frame, nil, err)
		}
		frame.Release()
	}
}

// handleSequencerFrame serves a frame of a verdict link. It does not block.
func (s *Server) handleSequencerFrame(conn *wire.Conn, frame wire.Frame) error {
	switch frame.Type {
	case store.TypeAnnounce:
		announcement := &pb.Announcement{}
		if err := conn.Parse(frame, announcement); err != nil {
			return err
		}
		conn.Reply(frame, s.hosts.AddReports(&pb.RelayReport{
			RelayId: s.verdicts.HandleAnnouncement(conn, announcement), Versions: s.countNodeVersions(),
			HotKeys: s.activity.GetHotKeys(),
		}), nil)
	case store.TypePublish:
		s.activity.ObserveVerdicts(s.verdicts.HandleVerdicts(conn, frame))
	case store.TypeHold:
		s.activity.ObserveVerdicts(s.verdicts.HandleHold(conn, frame))
	case store.TypeCommitted:
		s.activity.ObserveVerdicts(s.verdicts.HandleCommitted(conn, frame))
	case store.TypeForward:
		s.hosts.ForwardVerdicts(conn, frame)
	case store.TypeTop:
		request := &seqkvv1.GetTopRequest{}
		if err := conn.Parse(frame, request); err != nil {
			return err
		}
		conn.Reply(frame, s.activity.NewReport(request.Prefix), nil)
	default:
		return conn.ReportMalformed(frame, errors.New("unknown frame type"))
	}
	return nil
}

// reportCommit passes a commit of this process's replica to the other relays, and to this one.
func (s *Server) reportCommit(report store.CommitReport) {
	if s.local != nil {
		s.local.GetPublisher().ReportCommit(report)
	}
	s.activity.ObserveVerdicts(s.verdicts.ObserveCommit(report.Position))
}

// fetchTop returns the report of this process, which includes the sequencer's stages and the relays that it counts.
func (s *Server) fetchTop(ctx context.Context, request *seqkvv1.GetTopRequest) *seqkvv1.Top {
	report := s.activity.NewReport(request.Prefix)
	report.Stages = slices.Concat(report.Stages, s.verdicts.GetSequencerStatus().GetStages())
	reports, warnings := s.hosts.FetchTops(ctx, request)
	report.Warnings = warnings
	if len(reports) == 0 {
		return report
	}
	return activity.MergeReports(append(reports, report), activity.MaxLimit)
}
