package datadir

import (
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// The release with cluster version 4 takes a topology with a removed partition for damage, and then deletes data by an
// older one. It refuses to start only for another format version. See journal/old-topology-deleted-data.md.
const (
	// fencedFormatVersion replaces codec.FormatVersion in a fenced identity file, which differs in nothing else.
	fencedFormatVersion = 2
	// rollbackFileName has the content of a fenced identity file in the earlier format. See docs/upgrades.md.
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
	if isFencedIdentity(content) {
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
	d.isFenced.Store(isFencedIdentity(data))
	return decodeIdentity(data)
}

func isFencedIdentity(data []byte) bool { return len(data) > 0 && data[0] == fencedFormatVersion }

// WriteIdentity replaces the identity file atomically. With mustFence, earlier releases refuse it from now on.
func (d *Directory) WriteIdentity(layout *clusterpb.Topology, mustFence bool) error {
	identity := &clusterpb.Identity{Name: d.storeName, Topology: layout}
	data := encodeIdentity(identity)
	if mustFence || d.IsFenced() {
		if err := d.replaceFile(d.getPath(rollbackFileName), data); err != nil {
			return err
		}
		data = appendChecksum(codec.AppendMessage([]byte{fencedFormatVersion}, identity))
	}
	if err := d.replaceFile(d.getPath(IdentityFileName), data); err != nil {
		return err
	}
	d.isFenced.Store(isFencedIdentity(data))
	d.lacksIdentity.Store(false)
	return nil
}

// IsFenced reports whether earlier releases refuse the identity file.
func (d *Directory) IsFenced() bool { return d.isFenced.Load() }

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
