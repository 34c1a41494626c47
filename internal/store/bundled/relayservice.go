package bundled

import (
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// checkRelayRequest limits a connection of transport.RelayServiceName, which accepts node certificates, to what a
// node could do through any store. It accepts every frame of another service.
func checkRelayRequest(conn *wire.Conn, frame wire.Frame) error {
	if conn.Peer.Service != transport.RelayServiceName {
		return nil
	}
	switch frame.Type {
	case transport.TypeSubscribe, transport.TypeBarrier, transport.TypeProbeTerm, transport.TypeRead,
		transport.TypeSnapshot, transport.TypeBlock:
		return nil
	case transport.TypePropose:
		// partition.Set.ServePropose validates the record, for which it expands that only once.
		return nil
	default:
		return txn.ErrPermissionDenied.Withf("a relay may not send frames of type %d", frame.Type)
	}
}
