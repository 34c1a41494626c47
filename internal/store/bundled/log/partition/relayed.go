package partition

import (
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// entryValidator has the buffers of one call of expandRelayedRecord.
type entryValidator struct {
	decoder     txn.Decoder
	transaction txn.Transaction
}

var entryValidators = sync.Pool{New: func() any { return &entryValidator{} }}

// expandRelayedRecord is data.expand for a record of entries that a store would accept from a node, and refuses any other.
// Every replica and every future sequencer would stop at an entry that it cannot decode.
func expandRelayedRecord(data record) (record, error) {
	if _, err := data.decode(); err != nil {
		return nil, err
	}
	if !data.hasEntries() {
		return nil, txn.ErrPermissionDenied.Withf("a relay may not propose log records of kind %d", data.getKind())
	}
	if count := data.getCount(); count > store.MaxChunkEntries {
		return nil, txn.ErrMalformed.Withf("log record has %d entries, limit is %d", count, store.MaxChunkEntries)
	}
	data, err := data.expand()
	if err != nil {
		return nil, err
	}
	v, elements := entryValidators.Get().(*entryValidator), data.getElements()
	defer entryValidators.Put(v)
	for range data.getCount() {
		v.decoder.Reset()
		if err := v.decoder.Decode(elements.ReadBytes(), &v.transaction); err != nil {
			return nil, err
		}
		if err := v.transaction.Validate(); err != nil {
			return nil, err
		}
	}
	return data, nil
}
