package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

var errCurrentVersion = errors.New("it may be the current version")

// objectVersion is one version of an object that may be noncurrent.
type objectVersion struct {
	name, id string
	// isLatest is the server's claim. SeaweedFS makes it also for the version from before versioning was enabled.
	isLatest bool
}

// DeleteRemnants lists the versions again at the end, because a 404 does not prove that a version is deleted.
func (b *bucket) DeleteRemnants(ctx context.Context, directory string, isSelected func(string, []byte) bool) error {
	versions, err := b.listOldVersions(ctx, directory)
	if err != nil {
		return err
	}
	isDeleted := map[objectVersion]bool{}
	for _, version := range versions {
		data, _, err := b.getVersion(ctx, version.name, version.id)
		if err == nil && !isSelected(version.name, data) {
			continue
		} else if err == nil {
			err = b.deleteOldVersion(ctx, version, data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete version %s of %s: %w", version.id, version.name, err)
		}
		isDeleted[version] = true
	}
	if len(isDeleted) == 0 {
		return nil
	}
	versions, err = b.listOldVersions(ctx, directory)
	for _, version := range versions {
		if isDeleted[version] {
			return fmt.Errorf("delete version %s of %s: it is still listed", version.id, version.name)
		}
	}
	return err
}

// deleteOldVersion deletes version, whose content is data, unless it is the current one.
func (b *bucket) deleteOldVersion(ctx context.Context, version objectVersion, data []byte) error {
	if version.isLatest && version.id != "null" {
		return errCurrentVersion
	} else if version.isLatest {
		// A truncated response has a prefix of the content.
		if current, err := b.Get(ctx, version.name); err != nil {
			return err
		} else if bytes.HasPrefix(current, data) || bytes.HasPrefix(data, current) {
			return errCurrentVersion
		}
	}
	return b.deleteVersion(ctx, version.name, version.id)
}

// listOldVersions returns the versions in directory, except those that are certain to be current.
func (b *bucket) listOldVersions(ctx context.Context, directory string) (versions []objectVersion, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true, WithVersions: true}
	err = b.runAttempts(ctx, func(ctx context.Context, reportProgress progressFunc) error {
		versions = nil
		latestCounts, hasDeleteMarker := map[string]int{}, map[string]bool{}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if minio.ToErrorResponse(object.Err).Code == minio.NotImplemented {
				// The server has no versioning.
				break
			} else if object.Err != nil {
				return object.Err
			}
			reportProgress()
			name := strings.TrimPrefix(object.Key, b.prefix)
			if object.IsLatest {
				latestCounts[name]++
			}
			if object.IsLatest && object.IsDeleteMarker {
				hasDeleteMarker[name] = true
			} else if !object.IsDeleteMarker && object.VersionID != "" {
				versions = append(versions, objectVersion{name: name, id: object.VersionID, isLatest: object.IsLatest})
			}
		}
		versions = slices.DeleteFunc(versions, func(v objectVersion) bool { return v.isLatest && latestCounts[v.name] == 1 })
		for index, version := range versions {
			versions[index].isLatest = version.isLatest && !hasDeleteMarker[version.name]
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("list the versions in %s: %w", directory, err)
	}
	return versions, nil
}

// HasDeleteMarker reports whether objects is a versioned bucket that confirms the deletion of name. SeaweedFS keeps
// such an object in its listings if it precedes the versioning.
func HasDeleteMarker(ctx context.Context, objects Store, name string) (hasMarker bool) {
	b, isBucket := objects.(*bucket)
	if !isBucket {
		return false
	}
	options := minio.ListObjectsOptions{Prefix: b.prefix + name, Recursive: true, WithVersions: true}
	err := b.runAttempts(ctx, func(ctx context.Context, _ progressFunc) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if hasMarker = object.Key == options.Prefix && object.IsLatest && object.IsDeleteMarker; hasMarker || object.Err != nil {
				return object.Err
			}
		}
		return ctx.Err()
	})
	return err == nil && hasMarker
}
