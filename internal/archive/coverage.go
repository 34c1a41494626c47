package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

// An archive promises every version from its start through its head. The start is the end of the first base, and the
// retention raises it before it deletes anything. So an object that is missing after the start was lost.

const (
	// startDirectory has empty objects that are named after a version. The highest is the start.
	startDirectory  = "start"
	startNameFormat = startDirectory + "/%020d"
)

func getStartName(version uint64) string { return fmt.Sprintf(startNameFormat, version) }

// listStartVersions returns the recorded starts in ascending order.
func (r *repository) listStartVersions(ctx context.Context) (versions []uint64, err error) {
	names, err := r.objects.List(ctx, startDirectory, "")
	for _, name := range names {
		var version uint64
		if _, err := fmt.Sscanf(name, startNameFormat, &version); err == nil && name == getStartName(version) {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

// raiseStart records that the archive promises no version before version, unless c has a later start.
func (r *repository) raiseStart(ctx context.Context, c *catalog, version uint64) error {
	if len(c.startVersions) > 0 && version <= c.getStartVersion() {
		return nil
	}
	err := r.putObject(ctx, getStartName(version), nil)
	// A full XFS volume refuses even an empty file.
	if renamer, canRename := r.objects.(objectstore.Renamer); err != nil && canRename && len(c.startVersions) > 0 &&
		renamer.Rename(ctx, getStartName(c.getStartVersion()), getStartName(version)) == nil {
		return nil
	}
	return err
}

// getStartVersion returns the first version that the archive promises.
func (c *catalog) getStartVersion() uint64 {
	if len(c.startVersions) > 0 {
		return c.startVersions[len(c.startVersions)-1]
	} else if len(c.bases) > 0 {
		return c.bases[0].End.Version
	}
	return c.head.Version + 1
}

// versionRange is the versions from first through last.
type versionRange struct{ first, last uint64 }

func (r versionRange) String() string { return fmt.Sprintf("versions %d to %d", r.first, r.last) }

// findGaps returns the ranges after the start that cannot be restored although a later version can, and the version
// after the last one that can. findEnd returns the position to which the log continues a base, and false if that base is
// unusable. It is not called for a base that would add no version.
func (c *catalog) findGaps(findEnd func(*manifest) (Position, bool)) (gaps []versionRange, nextVersion uint64) {
	nextVersion = c.getStartVersion()
	for _, base := range slices.SortedFunc(slices.Values(c.bases), compareEnds) {
		if nextVersion > c.head.Version {
			break
		} else if _, end := c.findChain(base.Start); end.Version < nextVersion {
			continue
		}
		end, isUsable := findEnd(base)
		if !isUsable || end.Version < max(base.End.Version, nextVersion) {
			continue
		}
		if base.End.Version > nextVersion {
			gaps = append(gaps, versionRange{nextVersion, base.End.Version - 1})
		}
		nextVersion = end.Version + 1
	}
	return gaps, nextVersion
}

// findListedGaps is findGaps if every listed object is intact.
func (c *catalog) findListedGaps() (gaps []versionRange, nextVersion uint64) {
	return c.findGaps(func(base *manifest) (Position, bool) {
		_, end := c.findChain(base.Start)
		return end, true
	})
}
