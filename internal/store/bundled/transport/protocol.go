package transport

import (
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ServiceName is the service that store processes offer each other and the operator's commands.
const ServiceName = "cluster"

// Frame types, with the messages of the request and of the reply.
const (
	// TypeSubscribe has no body and is followed by TypeReport frames (Report).
	TypeSubscribe wire.Type = wire.FirstServiceType + iota
	TypeReport
	TypePropose     // ProposeRequest, ProposeResult.
	TypeBarrier     // None, Head.
	TypeRead        // ShardReads, ShardResults.
	TypeStream      // StreamRequest, many pb.Chunk.
	TypeExport      // ExportRequest, many pb.Dump.
	TypeInit        // InitRequest, InitResult.
	TypeChange      // ChangeRequest, Topology.
	TypeDescribe    // None, Description.
	TypeRecover     // RecoverRequest, none.
	TypeProbeTerm   // Probe, ProbeReply.
	TypeUsage       // UsageRequest, Usage.
	TypeSnapshot    // pb.SnapshotRequest, PinnedExtents.
	TypeShareRanges // SharedRanges, no reply.
	TypeCachePage   // KeyRange, CachePage.
	_               // Protocol version 5 sends demands for batches with this type.
	TypeRun         // RunChunk, and an empty reply to the last one. It needs cluster version 6.
	TypeStaging     // StagingRequest, StagingReport. It needs cluster version 6.
	TypeSpread      // SpreadRequest, Topology with only its version. It needs cluster version 6.
	TypeBlock       // ProposeRequest, no reply. It needs cluster version 6.
	TypePin         // PinRequest, PinReport. It needs cluster version 6.
	TypePinnedPage  // PinnedPageRequest, PinnedPage. It needs cluster version 6.
)

// IsRetryable reports whether err, which may be nil, has the code txn.CodeUnavailable.
func IsRetryable(err error) bool { return err != nil && txn.AsError(err).Code == txn.CodeUnavailable }
