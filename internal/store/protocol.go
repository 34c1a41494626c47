package store

import (
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Service is the name under which a store process serves nodes.
const Service = "store"

// VerdictService is dialed by the relay of a host, from protocol version 6. The store process then sends the
// requests: TypeAnnounce, TypePublish and TypeTop.
const VerdictService = "verdicts"

// Frame types of Service, with their bodies and replies.
const (
	// TypeRead is a pb.ReadRequest, answered with a pb.ReadResult.
	TypeRead = wire.FirstServiceType + iota
	// TypeEnqueue is a txn.Entry. It is answered only if it fails; success is the verdict.
	TypeEnqueue
	// TypeHeartbeat is answered with a pb.View after a freshness barrier, which proves that the
	// process can serve.
	TypeHeartbeat
	// TypeRegister is a pb.Candidate. It subscribes the connection to TypeView and TypeOffer.
	TypeRegister
	// TypeUpdate is a pb.Update, answered with a pb.UpdateResult. When the connection closes, the
	// slot that it claimed or renewed last is vacated.
	TypeUpdate
	// TypeCommit is a pb.Batch, answered with an empty reply.
	TypeCommit
	// TypeStatus is answered with a pb.StoreStatus.
	TypeStatus
	// TypeDrain is a pb.DrainRequest, answered with a stream of pb.Chunk.
	TypeDrain
	// TypeFollow is a pb.FollowRequest, answered with a stream of pb.Batch.
	TypeFollow
	// TypeBackup is answered with a stream of pb.Dump.
	TypeBackup

	// TypeView pushes a pb.View.
	TypeView
	// TypeOffer invites the node to claim the standby slot.
	TypeOffer
	// TypeGoAway asks the client to use another store process.
	TypeGoAway
	// TypeKeepalive is sent on each stream every timing.HeartbeatInterval.
	TypeKeepalive

	// TypeAnnounce is a sequencer's pb.Announcement, answered with a pb.RelayReport.
	TypeAnnounce
	// TypePublish has a sequencer's verdicts for the nodes of this store process.
	TypePublish
	// TypeVerdict pushes the outcomes of the IDs in its envelope, whose entries this connection enqueued.
	TypeVerdict
	// TypeRelayState pushes a pb.RelayState. Verdicts may have been missed before it.
	TypeRelayState

	// TypeChanges is a pb.FollowRequest, answered with a stream of pb.ChangeBatch.
	TypeChanges
	// TypeWatch is a pb.WatchRequest. Its request ID names the watch, which ends with an error reply.
	TypeWatch
	// TypeWatchCredit is a pb.WatchCredit for the watch that its request ID names.
	TypeWatchCredit
	// TypeWatchCancel ends the watch that its request ID names.
	TypeWatchCancel
	// TypeEvents pushes pairs of a watch ID (uvarint) and an encoded txn.Event (txn.AppendBytes).
	TypeEvents

	// TypeSnapshot is a pb.SnapshotRequest, answered with a pb.SnapshotResult.
	TypeSnapshot
	// TypePages is a pb.PageRequest, answered with a stream of pb.Dump.
	TypePages

	// TypeQueueDelays pushes a flow.Delays.EncodeReport that has changed.
	TypeQueueDelays
	// TypeTop is a seqkvv1.GetTopRequest, answered with this process's seqkvv1.Top.
	TypeTop

	// TypePurge is a pb.PurgeRequest, answered with a pb.PurgeResult.
	TypePurge
	// TypeLockErasure is answered with an empty reply if no other open connection has had one.
	TypeLockErasure
	// TypeArchiverProgress is a pb.ArchiverProgress. It is not answered.
	TypeArchiverProgress
	// TypeForward is TypePublish for the relays of hosts, with whole origins. It needs protocol version 6.
	TypeForward
	// TypeHold is a CommitPosition and the body of a TypePublish, whose verdicts are durable only once that batch is
	// committed. TypeCommitted is a committed CommitPosition. Neither is answered, and both need protocol version 6.
	TypeHold
	TypeCommitted
	// TypeStripe is a pb.StripeRequest, answered with a compressed stream of pb.ChangeBatch.
	TypeStripe
	// TypeCheckEnqueue has the request ID (uvarint) of an earlier TypeEnqueue with a read version. It is answered once that
	// has ended: with an empty reply, or with an error if its entry may have been appended twice. It needs protocol version 7.
	TypeCheckEnqueue
)

// ErrNotJoined is the cause of a NewNotJoinedError of this process.
var ErrNotJoined = errors.New("has not joined a cluster yet")

// NewNotJoinedError returns the error for the store process name, which has no cluster ID.
func NewNotJoinedError(name string) error {
	return txn.ErrUnavailable.Withf("store %q %w; 'seqkv status' says what it waits for", name, ErrNotJoined)
}

// The defaults of the settings that each view passes on.
const (
	DefaultLeaseDuration    = 2 * time.Second
	DefaultOutcomeRetention = 72 * time.Hour
)
