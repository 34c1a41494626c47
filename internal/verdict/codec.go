// Package verdict implements the links on which the sequencer pushes outcomes to nodes.
package verdict

import (
	"errors"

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

// newFrame returns the frame of one record: the ID in the envelope and the remainder as the body.
func newFrame(record txn.Record, ids *[1]txn.ID) wire.Frame {
	ids[0] = record.ID()
	return wire.Frame{Type: TypeVerdict, IDs: ids[:], Body: record[len(txn.ID{}):]}
}

// decodeFrame appends the outcomes in frame to results. On error it returns none of them.
func decodeFrame(frame wire.Frame, results []Result) ([]Result, error) {
	if frame.Type != TypeVerdict || frame.Version != 1 || len(frame.IDs) != 1 {
		return nil, errors.New("not a verdict of a known version")
	}
	result, err := DecodeRecord(append(frame.IDs[0][:], frame.Body...))
	if err != nil {
		return nil, err
	}
	return append(results, result), nil
}
