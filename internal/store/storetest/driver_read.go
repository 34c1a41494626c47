package storetest

import (
	"context"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// NewKeyRequest returns a fresh read of keys.
func NewKeyRequest(keys ...string) *pb.ReadRequest {
	request := &pb.ReadRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return request
}

// NewOutcomeRequest returns a fresh lookup of ids.
func NewOutcomeRequest(ids ...txn.ID) *pb.ReadRequest {
	request := &pb.ReadRequest{}
	for _, id := range ids {
		request.OutcomeIds = append(request.OutcomeIds, id[:])
	}
	return request
}

// TryRead sends request to backend until it gets a definite answer. It is safe for concurrent use.
func (d *Driver) TryRead(backend store.Backend, request *pb.ReadRequest) (result *pb.ReadResult, err error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), Timeout)
	defer cancel()
	d.retry(func() error {
		result = backend.Read(ctx, []*pb.ReadRequest{request})[0]
		err = wire.DecodeError(result.Error)
		return err
	})
	return result, err
}

// Read is TryRead for a request that must succeed.
func (d *Driver) Read(backend store.Backend, request *pb.ReadRequest) *pb.ReadResult {
	d.t.Helper()
	result, err := d.TryRead(backend, request)
	require.NoError(d.t, err)
	return result
}

// runStream calls open with emit, and again while it fails as unavailable before its first message.
func runStream[T any](d *Driver, open func(emit func(T) error) error, emit func(T) error) (err error) {
	d.retry(func() error {
		hasEmitted := false
		err = open(func(message T) error {
			hasEmitted = true
			return emit(message)
		})
		if hasEmitted {
			return nil
		}
		return err
	})
	return err
}

// Backup is backend.Backup, which it repeats until the stream opens.
func (d *Driver) Backup(backend store.Backend, emit func(*pb.Dump) error) error {
	return runStream(d, func(emit func(*pb.Dump) error) error { return backend.Backup(d.NewContext(), emit) }, emit)
}

// DecodeValues returns one row per key of request.
func (d *Driver) DecodeValues(request *pb.ReadRequest, result *pb.ReadResult) []Row {
	reader := txn.NewReader(result.Values)
	rows := make([]Row, len(request.Keys))
	for index, key := range request.Keys {
		version, value := store.ReadValue(&reader)
		rows[index] = Row{string(key), string(value), version}
	}
	if reader.Failed() || reader.Len() > 0 {
		d.t.Errorf("values of %d bytes do not match %d keys", len(result.Values), len(request.Keys))
	}
	return rows
}

// ScanAll reads a range in pages of limit rows. A nil version makes the first page a fresh read.
func (d *Driver) ScanAll(backend store.Backend, version *uint64, scan *pb.ScanRange) (rows []Row) {
	d.t.Helper()
	for {
		result := d.Read(backend, &pb.ReadRequest{Scan: scan, Version: version})
		require.LessOrEqual(d.t, len(result.Rows), int(scan.Limit))
		rows = append(rows, ConvertRows(result.Rows)...)
		if !result.More {
			return rows
		}
		require.NotEmpty(d.t, result.Rows, "more is set on an empty page")
		version, scan = &result.Version, scan.CloneVT()
		if lastKey := result.Rows[len(result.Rows)-1].Key; scan.Reverse {
			scan.End = lastKey
		} else {
			scan.Start = append(slices.Clone(lastKey), 0)
		}
	}
}

// CheckContent asserts that every process has the rows of the model, by scan and by key, and none
// of extraKeys that the model lacks.
func (d *Driver) CheckContent(extraKeys ...string) {
	d.t.Helper()
	model := d.GetModel()
	keys := append(slices.Sorted(maps.Keys(model)), extraKeys...)
	for _, backend := range d.Backends {
		require.Equal(d.t, model.Scan("", "", false), d.ScanAll(backend, nil, &pb.ScanRange{Limit: txn.MaxScanRows}))
		for page := range slices.Chunk(keys, 100) {
			request := NewKeyRequest(page...)
			result := d.Read(backend, request)
			require.Equal(d.t, model.Get(page...), d.DecodeValues(request, result))
			require.Equal(d.t, d.State.Version, result.Version)
			require.Equal(d.t, d.State.Sequence, result.Sequence)
		}
	}
}

// CheckOutcomes asserts that every process returns every record of the model.
func (d *Driver) CheckOutcomes() {
	d.t.Helper()
	for ids := range slices.Chunk(slices.Collect(maps.Keys(d.Records)), 1000) {
		for _, backend := range d.Backends {
			result := d.Read(backend, NewOutcomeRequest(ids...))
			require.Len(d.t, result.Outcomes, len(ids))
			for index, id := range ids {
				require.Equal(d.t, d.Records[id], txn.Record(result.Outcomes[index]), "outcome of %s", id)
			}
		}
	}
}
