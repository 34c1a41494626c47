package datadir

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
)

// replayMarkerFileName is in the storage directory, so that it is set aside with the rows that it describes.
const replayMarkerFileName = "replay"

// LowerReplayVersion durably records that the recovery of a shard may write rows with a version above version. It
// returns the lowest version that has been recorded for this storage.
func (d *Directory) LowerReplayVersion(version uint64) (uint64, error) {
	path := d.FS.PathJoin(d.GetStoragePath(), replayMarkerFileName)
	data, err := d.readFile(path)
	switch content, _ := cutChecksum(data); {
	case errors.Is(err, fs.ErrNotExist):
	case len(content) != binary.Size(version):
		slog.Warn("the replay marker is unreadable, so any row may be from a replay", "path", path, "error", err)
		return 0, nil
	case binary.LittleEndian.Uint64(content) <= version:
		return binary.LittleEndian.Uint64(content), nil
	}
	return version, d.replaceFile(path, appendChecksum(binary.LittleEndian.AppendUint64(nil, version)))
}
