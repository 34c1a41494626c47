package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// encodeIdentity returns the identity file: the stored form of identity and its CRC-32.
func encodeIdentity(identity *clusterpb.Identity) []byte {
	data := codec.Encode(identity)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeIdentity(data []byte) (*clusterpb.Identity, error) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, txn.ErrMalformed.Withf("identity file of %d bytes has a wrong checksum", len(data))
	}
	identity := &clusterpb.Identity{}
	if err := codec.Decode("identity file", data[:end], identity); err != nil {
		return nil, err
	}
	return identity, topology.Validate(identity.Topology)
}

func (d *Directory) readIdentity() (*clusterpb.Identity, error) {
	file, err := d.FS.Open(d.getPath(IdentityFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return decodeIdentity(data)
}

// WriteIdentity replaces the identity file atomically.
func (d *Directory) WriteIdentity(layout *clusterpb.Topology) error {
	path := d.getPath(IdentityFileName)
	file, err := d.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeIdentity(&clusterpb.Identity{Name: d.storeName, Topology: layout}))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return dirsync.Sync(d.FS, d.path)
}
