package bundled

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestRelayHasOnlyTheRightsOfANode(t *testing.T) {
	c := startCluster(t, defaultLayout)
	conn, err := transport.Dial(t.Context(), &wire.Endpoint{IsRelay: true}, c.addresses[0], timing.CallTimeout)
	require.NoError(t, err)
	defer conn.Close()
	caller := wire.NewCaller(conn, nil)
	for _, frameType := range []wire.Type{
		transport.TypeStream, transport.TypeExport, transport.TypeInit, transport.TypeChange, transport.TypeDescribe,
		transport.TypeRecover, transport.TypeUsage, transport.TypeShareRanges, transport.TypeCachePage, transport.TypeReport,
	} {
		require.ErrorIs(t, caller.Call(c.newContext(), frameType, nil, nil), txn.ErrPermissionDenied, frameType)
	}
	err = caller.Call(c.newContext(), transport.TypePropose, &clusterpb.ProposeRequest{Record: []byte("record")}, nil)
	require.ErrorIs(t, err, txn.ErrMalformed)
	for _, request := range []*pb.ReadRequest{
		{OutcomeIds: [][]byte{[]byte("short")}}, {Scan: &pb.ScanRange{Limit: txn.MaxScanRows + 1}},
	} {
		var reply clusterpb.ShardResults
		err := caller.Call(c.newContext(), transport.TypeRead, &clusterpb.ShardReads{Requests: []*pb.ReadRequest{request}}, &reply)
		if err == nil {
			err = wire.DecodeError(reply.Results[0].Error)
		}
		require.ErrorIs(t, err, txn.ErrInvalidArgument, request)
	}
}
