package engine

import (
	"encoding/binary"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// formatVersion is the first byte of the stored position. It covers all keys and values in Pebble.
const formatVersion = 1

// keyspace is the first byte of a Pebble key.
type keyspace byte

const (
	// deadlineKeyspace has the entries of the expiry index.
	deadlineKeyspace keyspace = 'd'
	// outcomeKeyspace maps a transaction ID to the rest of its txn.Record.
	outcomeKeyspace keyspace = 'o'
	// positionKeyspace has the Position of the checkpoint at the empty key, and may have epochKey and catalogKey.
	positionKeyspace keyspace = 'p'
	// rowKeyspace maps a user key to its version and value, in the form of store.PackValue.
	rowKeyspace keyspace = 'r'
	// imagePageKeyspace has the ranges of an image, and does not occur in Pebble.
	imagePageKeyspace keyspace = 's'
)

const idBytes = len(txn.ID{})

func (k keyspace) appendKey(buffer, key []byte) []byte {
	return append(append(buffer, byte(k)), key...)
}

// appendEnd appends the Pebble key of an exclusive range end, which is maxKey for no bound.
func (k keyspace) appendEnd(buffer, end []byte) []byte {
	if len(end) == len(rowcache.MaxKey) {
		return append(buffer, byte(k)+1)
	}
	return k.appendKey(buffer, end)
}

// getBounds returns the range of Pebble keys that has the whole keyspace.
func (k keyspace) getBounds() (start, end []byte) { return []byte{byte(k)}, []byte{byte(k) + 1} }

// encodeIDBound returns the lowest key above all IDs that are dated before clusterTime.
func encodeIDBound(clusterTime int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(max(clusterTime, 0)+999)/1000<<16)
}

func appendStoredValue(buffer []byte, version uint64, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, version), value...)
}

func decodeStoredValue(stored []byte) (version uint64, value []byte, err error) {
	version, length := binary.Uvarint(stored)
	if length <= 0 || version == rowcache.VersionAbsent || version == rowcache.VersionUncached {
		return 0, nil, ErrCorrupt.Withf("stored value of %d bytes does not start with a version", len(stored))
	}
	return version, stored[length:], nil
}

// Position identifies the state after a batch.
type Position struct {
	Sequence, Version    uint64
	Horizon, RestoreTime int64
	// Metadata belongs to the caller. It is immutable.
	Metadata []byte
	Bulk     *BulkState
	// Epoch is a lower bound of the epoch of the batch. It is stored at epochKey, because encode has a fixed format.
	Epoch uint64
}

// epochKey is the key of Position.Epoch in positionKeyspace. Earlier releases ignore it.
var epochKey = []byte("epoch-1")

func (p Position) encode() []byte {
	buffer := []byte{formatVersion}
	for _, field := range []uint64{p.Sequence, p.Version, uint64(p.Horizon), uint64(p.RestoreTime)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if buffer = txn.AppendBytes(buffer, p.Metadata); p.Bulk != nil {
		return p.Bulk.appendTo(buffer)
	}
	return buffer
}

// decodePosition returns a Position whose Metadata aliases stored.
func decodePosition(stored []byte) (Position, error) {
	reader := txn.NewReader(stored)
	if version := reader.ReadUint8(); version != formatVersion {
		return Position{}, txn.ErrIncompatible.Withf(
			"storage has format version %d, this binary reads version %d",
			version,
			formatVersion,
		)
	}
	position := Position{
		Sequence: reader.ReadUvarint(), Version: reader.ReadUvarint(),
		Horizon: int64(reader.ReadUvarint()), RestoreTime: int64(reader.ReadUvarint()),
	}
	if metadata := reader.ReadBytes(); len(metadata) > 0 {
		position.Metadata = metadata
	}
	var err error
	if reader.Len() > 0 {
		position.Bulk, err = readBulkState(&reader)
	}
	if err != nil || reader.Failed() || reader.Len() > 0 {
		return Position{}, ErrCorrupt.Withf("stored position of %d bytes is malformed", len(stored))
	}
	return position, nil
}
