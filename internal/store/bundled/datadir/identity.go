package datadir

import (
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// A release takes a topology that it cannot validate for damage, and then deletes data by an older one. It refuses to
// start only for an unknown format version of the identity file. So that version fences out earlier releases, and the
// formats differ in nothing else. See journal/bugs/old-topology-deleted-data.md.
const (
	// IdentityFormat2 is refused by the releases before 97845f1.
	IdentityFormat2 = 2
	// IdentityFormat3 is refused by the releases without cluster version 6.
	IdentityFormat3 = 3
	// IdentityFormat4 is refused by the releases without cluster version 7.
	IdentityFormat4 = 4
	// rollbackFileName has the content of an identity file of IdentityFormat2 in format 1. See CHANGELOG.md.
	rollbackFileName = "identity-format-1"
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
	if len(content) > 0 && content[0] >= IdentityFormat2 && content[0] <= IdentityFormat4 {
		content = append([]byte{codec.FormatVersion}, content[1:]...)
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
	identity, err := decodeIdentity(data)
	if err == nil {
		d.identityFormat.Store(uint32(data[0]))
	}
	return identity, err
}

// WriteIdentity replaces the identity file atomically. Its format version becomes at least minFormat.
func (d *Directory) WriteIdentity(layout *clusterpb.Topology, minFormat byte) error {
	identity := &clusterpb.Identity{Name: d.storeName, Topology: layout}
	format := max(minFormat, d.GetIdentityFormat())
	if format == IdentityFormat2 {
		if err := d.replaceFile(d.getPath(rollbackFileName), encodeIdentity(identity)); err != nil {
			return err
		}
	} else if err := d.FS.RemoveAll(d.getPath(rollbackFileName)); err != nil {
		return err
	}
	data := appendChecksum(codec.AppendMessage([]byte{format}, identity))
	if err := d.replaceFile(d.getPath(IdentityFileName), data); err != nil {
		return err
	}
	d.identityFormat.Store(uint32(format))
	d.lacksIdentity.Store(false)
	return nil
}

// GetIdentityFormat returns the format version of the identity file, or codec.FormatVersion if there is none.
func (d *Directory) GetIdentityFormat() byte {
	return max(byte(d.identityFormat.Load()), codec.FormatVersion)
}

// LacksIdentity reports whether d may have data from a topology that no identity file records. That topology may be newer
// than any that is known, so nothing may be deleted.
func (d *Directory) LacksIdentity() bool { return d.lacksIdentity.Load() }

// mayHaveData reports whether d has a table or a log segment, or cannot be listed.
func (d *Directory) mayHaveData() bool {
	names, err := d.FS.List(d.path)
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		if name != StorageDirectoryName && !logNamePattern.MatchString(name) {
			return false
		}
		files, err := d.FS.List(d.getPath(name))
		return err != nil || slices.ContainsFunc(files, func(file string) bool {
			return strings.HasSuffix(file, ".sst") || strings.Contains(file, ".segment")
		})
	})
}
