package verdict

import (
	"bufio"
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const testOrigin = 7

type recordingHandler struct {
	results     chan Result
	unparseable chan []txn.ID
	gaps        chan struct{}
}

func (h *recordingHandler) HandleResult(result Result)     { h.results <- result }
func (h *recordingHandler) HandleUnparseable(ids []txn.ID) { h.unparseable <- ids }
func (h *recordingHandler) HandleGap()                     { h.gaps <- struct{}{} }

func startLink(t *testing.T) (*Hub, *Receiver, *recordingHandler) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &wire.Endpoint{}
	hub := NewHub(endpoint, func() []*pb.SequencerStatus_HotKey { return nil })
	go endpoint.Serve(t.Context(), listener)
	handler := &recordingHandler{make(chan Result, 16), make(chan []txn.ID, 16), make(chan struct{}, 16)}
	receiver := NewReceiver(t.Context(), &wire.Endpoint{}, testOrigin, handler)
	receiver.ObserveState(&pb.State{Epoch: 1, Holder: &pb.Slot{Candidate: &pb.Candidate{Origin: 1, Address: listener.Addr().String()}}})
	// One gap is for the new holder and one for the new link.
	<-handler.gaps
	<-handler.gaps
	require.True(t, receiver.IsLinked())
	return hub, receiver, handler
}

func newCommitRecord(id byte) txn.Record {
	return txn.AppendRecord(nil, txn.ID{id}, txn.Hash{id}, txn.StatusCommitted, 100+uint64(id), 1_800_000_000_000_000, nil)
}

func TestVerdictsReachOnlyTheirOrigin(t *testing.T) {
	hub, receiver, handler := startLink(t)
	hub.Publish([]store.Verdict{{Origin: testOrigin + 1, Record: newCommitRecord(1)}, {Origin: testOrigin, Record: newCommitRecord(2)}})
	expected, err := DecodeRecord(newCommitRecord(2))
	require.NoError(t, err)
	require.Equal(t, expected, <-handler.results)
	status, err := receiver.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, uint32(1), status.Versions[0].NodeCount)
}

func TestUnparseableVerdictIsReportedWithItsID(t *testing.T) {
	hub, _, handler := startLink(t)
	hub.Publish([]store.Verdict{{Origin: testOrigin, Record: txn.AppendRecord(nil, txn.ID{3}, txn.Hash{3}, 99, 0, 0, nil)}})
	require.Equal(t, []txn.ID{{3}}, <-handler.unparseable)
	require.Empty(t, handler.results)
}

func TestClosedLinkReportsGapAndReconnects(t *testing.T) {
	hub, receiver, handler := startLink(t)
	hub.mutex.Lock()
	hub.subscribers[testOrigin].conn.Close()
	hub.mutex.Unlock()
	<-handler.gaps
	<-handler.gaps
	require.Eventually(t, receiver.IsLinked, time.Minute, time.Millisecond)
}

func FuzzDecodeVerdictFrame(f *testing.F) {
	frame := newFrame(newCommitRecord(1), &[1]txn.ID{})
	frame.Version = 1
	f.Add(wire.AppendFrame(nil, frame, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(data)), wire.MaxFrameBytes)
		if err != nil {
			return
		}
		if results, err := decodeFrame(frame, nil); err == nil {
			require.Len(t, results, len(frame.IDs))
		}
	})
}
