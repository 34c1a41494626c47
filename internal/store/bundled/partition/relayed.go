package partition

import (
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// entryValidator has the buffers of one call of ValidateRelayedRecord.
type entryValidator struct {
	decoder     txn.Decoder
	transaction txn.Transaction
}

var entryValidators = sync.Pool{New: func() any { return &entryValidator{} }}

// ValidateRelayedRecord returns nil if encoded is a log record of entries that a store would accept from a node. Every
// replica and every future sequencer would stop at an entry that it cannot decode.
func ValidateRelayedRecord(encoded []byte) error {
	data := record(encoded)
	if _, err := data.decode(); err != nil {
		return err
	}
	if !data.hasEntries() {
		return txn.ErrPermissionDenied.Withf("a relay may not propose log records of kind %d", data.getKind())
	}
	if count := data.getCount(); count > store.MaxChunkEntries {
		return txn.ErrMalformed.Withf("log record has %d entries, limit is %d", count, store.MaxChunkEntries)
	}
	data, err := data.expand()
	if err != nil {
		return err
	}
	v, elements := entryValidators.Get().(*entryValidator), data.getElements()
	defer entryValidators.Put(v)
	for range data.getCount() {
		v.decoder.Reset()
		if err := v.decoder.Decode(elements.ReadBytes(), &v.transaction); err != nil {
			return err
		}
		if err := v.transaction.Validate(); err != nil {
			return err
		}
	}
	return nil
}
