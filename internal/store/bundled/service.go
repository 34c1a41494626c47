package bundled

import (
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// serveConnection handles the requests of one peer, relay or operator. A handler that returns nil replies
// by itself, and one that blocks has the connection to itself.
func (b *Backend) serveConnection(conn *wire.Conn) {
	defer b.cluster.Unsubscribe(conn)
	conn.SetGate(b.gate)
	for followsProbe := false; ; {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		if err := checkRelayRequest(conn, frame); err != nil {
			frame.Release()
			conn.Reply(frame, nil, err)
			continue
		}
		switch frame.Type {
		case transport.TypeSubscribe:
			b.cluster.Subscribe(conn)
		case transport.TypePropose:
			err = b.replicas.ServePropose(conn, frame, followsProbe)
		case transport.TypeBlock:
			b.replicas.ServeBlock(conn, frame)
		case transport.TypeBarrier:
			err = b.barrier.ServeBarrier(conn, frame)
		case transport.TypeProbeTerm:
			err = b.barrier.ServeProbe(conn, frame)
		case transport.TypeRead:
			err = b.shards.ServeReads(conn, frame)
		case transport.TypeShareRanges:
			b.shards.ServeSharedRanges(conn, frame)
		case transport.TypeCachePage:
			err = b.shards.ServeCachePage(conn, frame)
		case transport.TypeStream:
			err = b.feed.ServeStream(conn, frame)
		case transport.TypeExport:
			err = b.shards.ServeExport(conn, frame)
		case transport.TypeUsage:
			err = b.shards.ServeUsage(conn, frame)
		case transport.TypeSnapshot:
			err = b.shards.ServeSnapshot(conn, frame)
		case transport.TypePin:
			err = b.shards.ServePin(conn, frame)
		case transport.TypePinnedPage:
			err = b.shards.ServePinnedPage(conn, frame)
		case transport.TypeRun:
			err = b.shards.ServeRun(conn, frame)
		case transport.TypeStaging:
			err = b.shards.ServeStaging(conn, frame)
		case transport.TypeSpread:
			err = b.controller.ServeSpread(b.ctx, conn, frame)
		case transport.TypeInit:
			err = b.controller.ServeInit(b.ctx, conn, frame)
		case transport.TypeChange:
			err = b.controller.ServeChange(b.ctx, conn, frame)
		case transport.TypeDescribe:
			// A store sends this to an empty store only if it is adding that. A command advertises no address.
			if conn.Peer.Address != "" {
				b.cluster.AcceptInvitation(conn.Peer)
			}
			conn.Reply(frame, b.cluster.FetchExactView(b.ctx).Describe(), nil)
		case transport.TypeRecover:
			err = b.serveRecover(conn, frame)
		default:
			err = conn.ReportMalformed(frame, txn.ErrMalformed.Withf("unknown frame type"))
		}
		if err != nil {
			frame.Release()
			conn.Reply(frame, nil, err)
		}
		followsProbe = frame.Type == transport.TypeProbeTerm && conn.HasBufferedInput()
	}
}

func (b *Backend) serveRecover(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.RecoverRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if err := conn.AuthorizeAction("cluster recover"); err != nil {
		return err
	}
	if err := b.replicas.CheckSurvivingLog(b.ctx); err != nil {
		return err
	}
	conn.Reply(frame, nil, b.replicas.ForceRecovery(b.ctx, &request))
	return nil
}
