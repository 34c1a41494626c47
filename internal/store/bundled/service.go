package bundled

import (
	"sync"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// serviceName is the service that store processes offer each other and the operator's commands.
const serviceName = "cluster"

// Frame types, with the messages of the request and of the reply.
const (
	// typeSubscribe has no body and is followed by typeReport frames (Report).
	typeSubscribe wire.Type = wire.FirstServiceType + iota
	typeReport
	typePropose  // ProposeRequest, ProposeResult.
	typeBarrier  // None, Head.
	typeRead     // ShardReads, ShardResults.
	typeStream   // StreamRequest, many pb.Chunk.
	typeExport   // ExportRequest, many pb.Dump.
	typeInit     // InitRequest, InitResult.
	typeChange   // ChangeRequest, Topology.
	typeDescribe // None, Description.
	typeRecover  // None, none.
	typeVote     // None, Vote.
)

// maxReportBacklogBytes is the unsent data at which reports to a subscriber are skipped.
const maxReportBacklogBytes = 64 << 10

// serveConnection handles the requests of one peer or operator. A handler that returns nil replies
// by itself, and one that blocks has the connection to itself.
func (b *Backend) serveConnection(conn *wire.Conn) {
	defer b.subscribers.remove(conn)
	for {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		switch frame.Type {
		case typeSubscribe:
			b.subscribers.add(conn)
			wakeup.Notify(b.monitorSignal)
		case typePropose:
			err = b.servePropose(conn, frame)
		case typeBarrier:
			err = b.serveBarrier(conn, frame)
		case typeVote:
			err = b.serveVote(conn, frame)
		case typeRead:
			err = b.serveReads(conn, frame)
		case typeStream:
			err = b.serveStream(conn, frame)
		case typeExport:
			err = b.serveExport(conn, frame)
		case typeInit:
			err = b.serveInit(conn, frame)
		case typeChange:
			err = b.serveChange(conn, frame)
		case typeDescribe:
			conn.Reply(frame, b.routing.Load().describe(), nil)
		case typeRecover:
			conn.Reply(frame, nil, b.forceRecovery())
		default:
			err = conn.ReportMalformed(frame, txn.ErrMalformed.Withf("unknown frame type"))
		}
		if err != nil {
			conn.Reply(frame, nil, err)
		}
	}
}

// subscriberSet is the connections that receive this process's reports.
type subscriberSet struct {
	mutex sync.Mutex
	// topologyVersions has the last version sent on each connection.
	topologyVersions map[*wire.Conn]uint64
}

func (s *subscriberSet) add(conn *wire.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.topologyVersions[conn] = 0
}

func (s *subscriberSet) remove(conn *wire.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.topologyVersions, conn)
}

func (s *subscriberSet) broadcast(report *clusterpb.Report, topology *clusterpb.Topology) {
	frame := wire.Frame{Type: typeReport, Body: appendMessage(nil, report)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn, version := range s.topologyVersions {
		switch {
		case conn.GetBacklogBytes() > maxReportBacklogBytes:
		case version == topology.GetVersion():
			conn.Send(frame, nil)
		default:
			// Concatenated protobuf messages are merged.
			conn.Send(frame, &clusterpb.Report{Topology: topology})
			s.topologyVersions[conn] = topology.GetVersion()
		}
	}
}
