package bundled

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The entries of a data directory. The log of partition N is in "log-N".
const (
	lockFileName         = "LOCK"
	identityFileName     = "identity"
	storageDirectoryName = "storage"
)

func (b *Backend) getPath(name string) string { return b.config.FS.PathJoin(b.config.Dir, name) }

func (b *Backend) getLogPath(partition uint32) string {
	return b.getPath(fmt.Sprintf("log-%d", partition))
}

// encodeIdentity returns the identity file: the stored form of identity and its CRC-32.
func encodeIdentity(identity *clusterpb.Identity) []byte {
	data := encodeStored(identity)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeIdentity(data []byte) (*clusterpb.Identity, error) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, txn.ErrMalformed.Withf("identity file of %d bytes has a wrong checksum", len(data))
	}
	identity := &clusterpb.Identity{}
	if err := decodeStored("identity file", data[:end], identity); err != nil {
		return nil, err
	}
	return identity, validateTopology(identity.Topology)
}

// openDirectory locks the data directory and loads the topology from the identity file.
func (b *Backend) openDirectory() (err error) {
	if err := createDirectory(b.config.FS, filepath.Clean(b.config.Dir)); err != nil {
		return fmt.Errorf("cannot create data directory %q: %w", b.config.Dir, err)
	}
	if b.directoryLock, err = b.config.FS.Lock(b.getPath(lockFileName)); err != nil {
		return fmt.Errorf("cannot lock data directory %q, which another process may be using: %w", b.config.Dir, err)
	}
	identity, err := b.readIdentity()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, txn.ErrMalformed):
		slog.Warn("ignoring damaged identity file; the log or a peer has the topology", "error", err)
		return nil
	case err == nil && identity.Name != b.name:
		err = fmt.Errorf("data directory %q belongs to store %q, not %q", b.config.Dir, identity.Name, b.name)
	}
	if err != nil {
		return errors.Join(err, b.directoryLock.Close())
	}
	b.offerTopology(identity.Topology)
	b.topology.Store(identity.Topology)
	return nil
}

func (b *Backend) readIdentity() (*clusterpb.Identity, error) {
	file, err := b.config.FS.Open(b.getPath(identityFileName))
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

// writeIdentity replaces the identity file atomically.
func (b *Backend) writeIdentity(topology *clusterpb.Topology) error {
	path := b.getPath(identityFileName)
	file, err := b.config.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeIdentity(&clusterpb.Identity{Name: b.name, Topology: topology}))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := b.config.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDirectory(b.config.FS, b.config.Dir)
}

// removeDirectory deletes path so that a crash cannot leave a part of it under that name.
func (b *Backend) removeDirectory(path string) error {
	removed := path + ".removed"
	if err := b.config.FS.RemoveAll(removed); err != nil {
		return err
	}
	if err := b.config.FS.Rename(path, removed); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := syncDirectory(b.config.FS, b.config.Dir); err != nil {
		return err
	}
	return b.config.FS.RemoveAll(removed)
}

// createDirectory creates path and its missing parents so that they survive a power loss.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
