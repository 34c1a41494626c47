package postgres

import (
	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// listFormat is the first byte of a packed list. Its elements follow, each with a length prefix.
const listFormat = 1

// appendElement appends element to a packed list, which may be nil.
func appendElement(list, element []byte) []byte {
	if len(list) == 0 {
		list = append(list, listFormat)
	}
	return txn.AppendBytes(list, element)
}

// splitList returns the elements of a packed list. They alias list.
func splitList(list []byte) (elements [][]byte, err error) {
	if len(list) == 0 {
		return nil, nil
	}
	reader := txn.NewReader(list[1:])
	for reader.Len() > 0 {
		elements = append(elements, reader.ReadBytes())
	}
	if list[0] != listFormat || reader.Failed() {
		return nil, txn.ErrMalformed.Withf("packed list of %d bytes with format %d is malformed; supported "+
			"format is %d", len(list), list[0], listFormat)
	}
	return elements, nil
}

// splitRecords is splitList for outcome records.
func splitRecords(list []byte) ([][]byte, error) {
	records, err := splitList(list)
	for _, record := range records {
		if len(record) < txn.RecordHeaderBytes {
			return nil, txn.ErrMalformed.Withf("stored outcome record has %d bytes, minimum is %d", len(record),
				txn.RecordHeaderBytes)
		}
	}
	return records, err
}

// marshal returns the encoding of message. It is never nil, which would be stored as NULL.
func marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	// Marshalling fails only for proto2 required fields, which no message has.
	encoded, _ := message.MarshalVT()
	return encoded
}

func encodeLease(state *pb.State) []byte {
	return marshal(&pb.State{
		Holder: state.Holder, Standby: state.Standby, ClusterVersion: state.ClusterVersion,
		ClockAdvanceCount: state.ClockAdvanceCount, RecordedRanges: state.RecordedRanges, Archive: state.Archive,
	})
}

func encodeProgress(state *pb.State) []byte {
	return marshal(&pb.State{
		Version: state.Version, Cursors: state.Cursors, Horizon: state.Horizon, MaxIdTime: state.MaxIdTime,
		RestoreTime: state.RestoreTime,
		Restoring:   state.Restoring, ExpiredThrough: state.ExpiredThrough, MaxExpireTime: state.MaxExpireTime,
		CommitClock: state.CommitClock,
	})
}

// mergeState merges the results of encodeLease and encodeProgress into state.
func mergeState(state *pb.State, parts ...[]byte) error {
	for _, part := range parts {
		if err := state.UnmarshalVT(part); err != nil {
			return txn.ErrMalformed.Withf("stored state: %w", err)
		}
	}
	return nil
}

// logRecord is one row of a log table. It is immutable.
type logRecord struct {
	position, token, time int64
	// entryCount and state include this record.
	entryCount       uint64
	state            *pb.State
	entries, batches []byte
}

func scanRecord(row pgx.Row) (*logRecord, error) {
	r := &logRecord{state: &pb.State{}}
	var lease, progress []byte
	err := row.Scan(&r.position, &r.token, &r.time, &r.entryCount, &r.state.Epoch,
		&r.state.UpdateCount, &r.state.Sequence,
		&r.state.Restoring, &lease, &progress, &r.entries, &r.batches)
	if err != nil {
		return nil, err
	}
	return r, mergeState(r.state, lease, progress)
}

// queueHeadQuery makes batch store the last record, without its entries and batches, in head.
func queueHeadQuery(batch *pgx.Batch, head **logRecord) {
	batch.Queue(`SELECT * FROM get_head()`).QueryRow(func(row pgx.Row) (err error) {
		*head, err = scanRecord(row)
		return err
	})
}

// checkpoint is the row of the checkpoint table.
type checkpoint struct {
	// state has the fields that batches change.
	state      *pb.State
	owner      string
	generation int64
}

func queueCheckpointQuery(batch *pgx.Batch, result *checkpoint) {
	batch.Queue(`SELECT sequence, progress, owner, generation FROM checkpoint`).QueryRow(func(row pgx.Row) error {
		var progress []byte
		result.state = &pb.State{}
		if err := row.Scan(&result.state.Sequence, &progress, &result.owner, &result.generation); err != nil {
			return err
		}
		return mergeState(result.state, progress)
	})
}
