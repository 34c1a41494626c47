package archive

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// An erasure cannot wait for an archiver that is cut off from the stores, and that may hold erased rows in memory. So
	// it writes its version to fenceName, which archivers read before each write of rows.
	fenceName = "erased"
	// fencePollInterval is the delay with which an archiver acknowledges the fence.
	fencePollInterval = 2 * time.Second
)

var errFenced = errors.New("an erasure has completed since these rows were read")

// fenceState is what an archiver knows of the fence.
type fenceState struct {
	// activeVersions has a pointer to the minVersion of each putRows in progress.
	activeVersions sync.Map

	mutex sync.Mutex
	// version never decreases. isEstimated is set while it stands in for a damaged fence.
	version     uint64
	isEstimated bool
}

func (f *fenceState) raiseVersion(version uint64, isEstimated bool) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.version, f.isEstimated = max(f.version, version), isEstimated
	return f.version
}

func (f *fenceState) getEstimate() (version uint64, isEstimated bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.version, f.isEstimated
}

// FenceArchivers keeps archivers from writing rows that they have read before version. It must follow an ExtendLog
// through that version, and precede EraseRows.
func (e *Eraser) FenceArchivers(ctx context.Context, version uint64) error {
	if err := e.checkID(ctx); err != nil {
		return err
	}
	current, err := e.repository.readFence(ctx)
	if errors.Is(err, ErrDamaged) || (err == nil && current < version) {
		if err = e.repository.putJSON(ctx, fenceName, version); err == nil {
			// Archivers would keep their estimate of a fence that is still damaged.
			_, err = e.repository.readFence(ctx)
		}
	}
	for _, directory := range rowDirectories {
		if err == nil {
			err = objectstore.EndFileWrites(ctx, e.repository.objects, directory)
		}
	}
	return err
}

func (r *repository) readFence(ctx context.Context) (version uint64, err error) {
	if err = r.withMediaChecks().getJSON(ctx, fenceName, &version); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return version, err
}

// loadFence replaces a damaged fence by the end of the log when the damage was found, because every earlier erasure has
// extended the log through its version.
func (a *Archiver) loadFence(ctx context.Context) (uint64, error) {
	if version, err := a.readFence(ctx); err == nil {
		return a.fence.raiseVersion(version, false), nil
	} else if !errors.Is(err, ErrDamaged) {
		return 0, err
	} else if version, isEstimated := a.fence.getEstimate(); isEstimated {
		return version, nil
	}
	end, err := a.findLogEnd(ctx, *a.archived.Load())
	if err != nil {
		return 0, err
	}
	return a.fence.raiseVersion(end.Version, true), nil
}

// putRows writes a segment or a part, whose rows were current at minVersion or later, unless that would undo an erasure.
// retentionStart is the time of the end of the segment, or of the start of the base.
func (a *Archiver) putRows(ctx context.Context, name string, data []byte, minVersion uint64, retentionStart int64) error {
	a.fence.activeVersions.Store(&minVersion, nil)
	defer a.fence.activeVersions.Delete(&minVersion)
	checkFence := func() error {
		version, err := a.loadFence(ctx)
		if minVersion < version {
			return errFenced
		}
		return err
	}
	trackedContext := objectstore.WithWriteTracker(ctx, rowWriteTracker{&a.writer, retentionStart})
	return recordWrite(name, data, objectstore.CreateObject(trackedContext, a.objects, name, data, checkFence))
}

// acknowledgeFences tells each erasure when the writes that have missed its fence have ended.
func (a *Archiver) acknowledgeFences(ctx context.Context) {
	for wakeup.Sleep(ctx, fencePollInterval) {
		_ = retry(ctx, "acknowledge an erasure", func() error {
			version, err := a.loadFence(ctx)
			if err != nil {
				return err
			}
			for minVersion := range a.fence.activeVersions.Range {
				if *minVersion.(*uint64) < version {
					return nil
				}
			}
			return a.writer.acknowledgeFence(ctx, version)
		})
	}
}
