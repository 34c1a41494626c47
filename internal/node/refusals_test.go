package node_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// refusingBackend is a store and its sequencer, which refuses every entry that it may refuse. Each verdict precedes the
// end of its enqueue, as it does when the followers commit an entry and the leader fails.
type refusingBackend struct {
	store.Backend
	clusterVersion uint32
	// isResending makes each enqueue append its entry again after the verdict.
	isResending bool
	resendCount atomic.Uint64
	verdictLink *wire.Conn
}

func (*refusingBackend) Now() int64                 { return time.Now().UnixMicro() }
func (*refusingBackend) MeasureQueues() flow.Delays { return flow.Delays{} }
func (*refusingBackend) CheckReady() error          { return nil }
func (b *refusingBackend) GetResendCount() uint64   { return b.resendCount.Load() }

func (b *refusingBackend) ReadClock() clustertime.Reading { return clustertime.Reading{Time: b.Now()} }

func (b *refusingBackend) Watch(_ context.Context, emit func(*pb.View)) {
	emit(&pb.View{State: &pb.State{ClusterVersion: b.clusterVersion}})
}

func (*refusingBackend) Update(context.Context, *pb.Update) (*pb.State, error) {
	return nil, txn.ErrUnavailable
}

func (*refusingBackend) Read(_ context.Context, requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	for _, request := range requests {
		results = append(results, &pb.ReadResult{Outcomes: make([][]byte, len(request.OutcomeIds))})
	}
	return results
}

func (b *refusingBackend) Enqueue(entry txn.Entry, done func(error)) {
	record := txn.NewRefusedRecord(entry.ID(), entry.Hash(), txn.Refusal{Key: []byte("hot")})
	outcome := &txn.Outcome{Status: txn.StatusAborted}
	if entry.NeedsOutcome() {
		outcome = &txn.Outcome{Status: txn.StatusConflict, Conflict: &txn.Conflict{Reason: txn.ConflictKey, Key: []byte("hot")}}
	}
	if entry.NeedsOutcome() || entry.IsQuery() {
		record = txn.AppendRecord(nil, entry.ID(), entry.Hash(), outcome.Status, 0, 0, txn.AppendDetail(nil, outcome))
	}
	body := txn.AppendBytes(binary.AppendUvarint(nil, entry.Origin()), record)
	b.verdictLink.Send(wire.Frame{Type: store.TypePublish, Body: body}, nil)
	time.AfterFunc(50*time.Millisecond, func() {
		if b.isResending {
			b.resendCount.Add(1)
		}
		done(nil)
	})
}

// startRefusingCluster returns a function that commits a new transaction through a node and the relay of backend.
func startRefusingCluster(t *testing.T, backend *refusingBackend) func() (*txn.Outcome, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &wire.Endpoint{}
	endpoint.SetClusterID("cluster")
	server := relay.New(endpoint, backend)
	go endpoint.Serve(t.Context(), listener)
	backend.verdictLink, err = new(wire.Endpoint).Dial(t.Context(), listener.Addr().String(), store.Service)
	require.NoError(t, err)
	t.Cleanup(backend.verdictLink.Close)
	go server.Run(t.Context())
	n, err := node.Open(t.Context(), node.Config{StoreAddresses: []string{listener.Addr().String()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	return func() (*txn.Outcome, error) {
		return n.Commit(t.Context(), &txn.Transaction{
			ID: n.NewID(), HasReadVersion: true, ReadVersion: 1, ReadKeys: [][]byte{[]byte("hot")},
			Mutations: []txn.Mutation{{Kind: txn.MutationDelete, Key: []byte("hot")}},
		})
	}
}

// Below cluster version 7 a store may be unable to decode an entry that requires an outcome, so the node sends a query.
func TestRefusalOfAnEntryThatTheRelayResendsIsNotReported(t *testing.T) {
	for version, expected := range map[uint32]txn.Status{
		wire.ClusterVersion6: txn.StatusAborted, wire.ClusterVersion7: txn.StatusConflict,
	} {
		outcome, err := startRefusingCluster(t, &refusingBackend{clusterVersion: version, isResending: true})()
		require.NoError(t, err, "cluster version %d", version)
		require.Equal(t, expected, outcome.Status, "cluster version %d", version)
	}
}

func TestRefusalOfAnEntryThatWasAppendedOnceIsReported(t *testing.T) {
	commitTransaction := startRefusingCluster(t, &refusingBackend{clusterVersion: wire.ClusterVersion7})
	// On a busy machine the node itself can resend an entry.
	for deadline := time.Now().Add(time.Minute); ; {
		outcome, err := commitTransaction()
		if txn.IsContention(err) {
			return
		}
		require.True(t, time.Now().Before(deadline), "last outcome is %v, and last error is %v", outcome, err)
	}
}
