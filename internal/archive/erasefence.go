package archive

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

// An erasure cannot wait for an archiver that is cut off from the stores, and that may hold erased rows in memory. So
// it writes its version to fenceName, which archivers read before each write of rows.
const fenceName = "erased"

var errFenced = errors.New("an erasure has completed since these rows were read")

// FenceArchivers keeps archivers from writing rows that they have read before version. It must follow an ExtendLog
// through that version, and precede EraseRows.
func (e *Eraser) FenceArchivers(ctx context.Context, version uint64) error {
	if err := e.checkID(ctx); err != nil {
		return err
	} else if current, err := e.repository.readFence(ctx); err != nil || current >= version {
		return err
	}
	return e.repository.putJSON(ctx, fenceName, version)
}

func (r *repository) readFence(ctx context.Context) (version uint64, err error) {
	if err = r.getJSON(ctx, fenceName, &version); errors.Is(err, ErrDamaged) {
		return 0, nil
	}
	return version, err
}

// putRows writes a segment or a part, whose rows were current at minVersion or later, unless that would undo an erasure.
func (r *repository) putRows(ctx context.Context, name string, data []byte, minVersion uint64) error {
	checkFence := func() error {
		version, err := r.readFence(ctx)
		if minVersion < version {
			return errFenced
		}
		return err
	}
	return recordWrite(name, data, objectstore.CreateObject(ctx, r.objects, name, data, checkFence))
}
