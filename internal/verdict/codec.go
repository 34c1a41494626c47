// Package verdict implements the links on which the sequencer pushes outcomes to nodes.
package verdict

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Service is the name under which a candidate serves verdict links.
const Service = "verdict"

// Frame types of Service.
const (
	// TypeSubscribe is a pb.Subscription. Every verdict published after its reply is pushed.
	TypeSubscribe = wire.FirstServiceType + iota
	// TypeStatus is answered with a pb.SequencerStatus.
	TypeStatus
	// TypeVerdict pushes the outcomes of the IDs in its envelope.
	TypeVerdict
)

// Result is a decoded outcome with the hash of the content that it belongs to.
type Result struct {
	Outcome *txn.Outcome
	Hash    txn.Hash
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
	frame.Type, frame.IDs = TypeVerdict, append(frame.IDs, record.ID())
	hash := record.Hash()
	version, commitTime, detail := record.Split()
	frame.Body = store.AppendResult(append(frame.Body, hash[:]...), record.Status(), detail)
	if record.Status() == txn.StatusCommitted {
		frame.Body = binary.AppendVarint(binary.AppendVarint(frame.Body, int64(version-b.version)), commitTime-b.commitTime)
		b.version, b.commitTime = version, commitTime
	}
	return len(frame.IDs) >= maxFrameVerdicts || len(frame.Body) >= maxBodyBytes
}

// writeTo buffers the frame, if it has a verdict, and starts a new one.
func (b *frameBuilder) writeTo(conn *wire.Conn) {
	if len(b.frame.IDs) > 0 {
		conn.Write(b.frame, nil)
	}
	body := b.frame.Body[:0]
	if cap(body) > 2*maxBodyBytes {
		body = nil
	}
	*b = frameBuilder{frame: wire.Frame{IDs: b.frame.IDs[:0], Body: body}}
}

// decodeFrame appends the outcomes in frame to results. On error it returns none of them.
func decodeFrame(frame wire.Frame, results []Result) (_ []Result, err error) {
	if frame.Type != TypeVerdict || frame.Version < wire.MinVersion || frame.Version > wire.MaxVersion {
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
	result, err := DecodeRecord(record)
	if err != nil {
		return nil, err
	}
	return append(results, result), nil
}
