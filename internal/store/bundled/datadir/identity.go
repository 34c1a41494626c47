package datadir

import (
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// encodeIdentity returns the identity file: the stored form of identity and its CRC-32.
func encodeIdentity(identity *clusterpb.Identity) []byte {
	return appendChecksum(codec.Encode(identity))
}

func decodeIdentity(data []byte) (*clusterpb.Identity, error) {
	content, isIntact := cutChecksum(data)
	if !isIntact {
		return nil, txn.ErrMalformed.Withf("identity file of %d bytes has a wrong checksum", len(data))
	}
	identity := &clusterpb.Identity{}
	if err := codec.Decode("identity file", content, identity); err != nil {
		return nil, err
	}
	return identity, topology.Validate(identity.Topology)
}

func (d *Directory) readIdentity() (*clusterpb.Identity, error) {
	data, err := d.readFile(d.getPath(IdentityFileName))
	if err != nil {
		return nil, err
	}
	return decodeIdentity(data)
}

// WriteIdentity replaces the identity file atomically.
func (d *Directory) WriteIdentity(layout *clusterpb.Topology) error {
	identity := &clusterpb.Identity{Name: d.storeName, Topology: layout}
	return d.replaceFile(d.getPath(IdentityFileName), encodeIdentity(identity))
}
