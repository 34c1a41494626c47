// Package verdict implements the path on which the sequencer pushes outcomes to nodes.
//
// The sequencer's Publisher sends one frame per batch to the Relay of each store process, which passes
// each verdict on to the connection that enqueued the entry. Where it can, it does so before the batch is
// committed, and the Relay holds the verdicts until then.
package verdict

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Result is a decoded outcome with the hash of the content that it belongs to.
type Result struct {
	Outcome *txn.Outcome
	Hash    txn.Hash
	// Refusal is set if Outcome has txn.StatusRefused.
	Refusal *txn.Refusal
}

// DecodeRecord returns the Result in a stored record.
func DecodeRecord(record txn.Record) (Result, error) {
	outcome, err := record.Decode()
	if err != nil {
		return Result{}, err
	}
	return Result{Outcome: outcome, Hash: record.Hash()}, nil
}

// frameBuilder encodes the verdicts for one node. The envelope has their IDs in every version.
//
// A frame has all verdicts of a batch. Each is its hash and a store.AppendResult record. A commit
// adds its version and commit time as varint differences from the previous commit of the frame.
type frameBuilder struct {
	frame      wire.Frame
	version    uint64
	commitTime int64
}

// maxFrameVerdicts and maxBodyBytes end a frame.
const (
	maxFrameVerdicts = 1024
	maxBodyBytes     = 64 << 10
)

// add appends record and reports whether the frame is full.
func (b *frameBuilder) add(record txn.Record) bool {
	frame := &b.frame
	frame.IDs = append(frame.IDs, record.ID())
	hash := record.Hash()
	version, commitTime, detail := record.Split()
	frame.Body = store.AppendResult(append(frame.Body, hash[:]...), record.Status(), detail)
	if record.Status() == txn.StatusCommitted {
		frame.Body = binary.AppendVarint(binary.AppendVarint(frame.Body, int64(version-b.version)),
			commitTime-b.commitTime)
		b.version, b.commitTime = version, commitTime
	}
	return len(frame.IDs) >= maxFrameVerdicts || len(frame.Body) >= maxBodyBytes
}

// writeTo buffers the frame, if it has a verdict, and starts a new one.
func (b *frameBuilder) writeTo(conn *wire.Conn) {
	b.frame.Type = store.TypeVerdict
	if len(b.frame.IDs) > 0 {
		conn.Write(b.frame, nil)
	}
	*b = frameBuilder{frame: wire.Frame{IDs: b.frame.IDs[:0], Body: resetBody(b.frame.Body)}}
}

// resetBody returns an empty buffer, which reuses the memory of body unless that is unusually large.
func resetBody(body []byte) []byte {
	if cap(body) > 2*maxBodyBytes {
		return nil
	}
	return body[:0]
}

// Handler gets the events of a node's verdict path. Its methods must not block.
type Handler interface {
	// HandleResult gets a pushed outcome.
	HandleResult(Result)
	// HandleUnparseable gets the IDs of a verdict whose body could not be parsed.
	HandleUnparseable([]txn.ID)
	// HandleGap is called when verdicts may have been missed: a link opened or closed, or the
	// holder changed.
	HandleGap()
}

// DeliverFrame passes the verdicts of frame, which arrived on conn, to handler.
func DeliverFrame(conn *wire.Conn, frame wire.Frame, handler Handler) {
	var buffer [4]Result
	results, err := decodeFrame(frame, buffer[:0])
	if err != nil {
		_ = conn.ReportMalformed(frame, err)
		handler.HandleUnparseable(frame.IDs)
	}
	for _, result := range results {
		handler.HandleResult(result)
	}
}

// decodeFrame appends the outcomes in frame to results. On error it returns none of them.
func decodeFrame(frame wire.Frame, results []Result) (_ []Result, err error) {
	if frame.Type != store.TypeVerdict || frame.Version < wire.MinVersion || frame.Version > wire.MaxVersion {
		return nil, errors.New("not a verdict of a known version")
	}
	reader := txn.NewReader(frame.Body)
	var version uint64
	var commitTime int64
	// The outcomes alias records, so each takes its own part of the buffer.
	records := make([]byte, 0, len(frame.Body)+32*len(frame.IDs))
	for _, id := range frame.IDs {
		var hash txn.Hash
		copy(hash[:], reader.ReadFixed(uint64(len(hash))))
		status, detail := store.ReadResult(&reader)
		if status == txn.StatusCommitted {
			version, commitTime = version+uint64(reader.ReadVarint()), commitTime+reader.ReadVarint()
		}
		records = txn.AppendRecord(records[len(records):], id, hash, status, version, commitTime, detail)
		if results, err = appendResult(results, records); err != nil {
			return nil, err
		}
	}
	if reader.Failed() || reader.Len() > 0 {
		return nil, fmt.Errorf("body does not have %d verdicts", len(frame.IDs))
	}
	return results, nil
}

func appendResult(results []Result, record txn.Record) ([]Result, error) {
	if record.Status() == txn.StatusRefused {
		refusal, err := record.DecodeRefusal()
		if err != nil {
			return nil, err
		}
		outcome := &txn.Outcome{ID: record.ID(), Status: txn.StatusRefused}
		return append(results, Result{Outcome: outcome, Hash: record.Hash(), Refusal: refusal}), nil
	}
	result, err := DecodeRecord(record)
	if err != nil {
		return nil, err
	}
	return append(results, result), nil
}
