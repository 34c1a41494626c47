package objectstore

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// SeaweedFS counts deleted objects against the size of a page, and then reports the short page as the last one. Its listing
// of versions is complete, but scans the whole directory for each page. See journal/bugs/archive-incomplete-listing.md.

const (
	// maxNamesForVersionCheck limits the listings whose end is checked against the versions, so that this scan stays short.
	// The retention deletes in the order of names, so long runs of delete markers come first.
	maxNamesForVersionCheck = 10_000
	// maxShortContinuations limits the continuations with fewer than shortContinuationNames names. Without it, a slow
	// listing would follow the new segments of a running archiver forever.
	maxShortContinuations  = 4
	shortContinuationNames = 100
)

// completeListing adds what follows names, which is the result of listObjects for directory and startAfter.
func (b *bucket) completeListing(ctx context.Context, directory, startAfter string, names []string) ([]string, error) {
	lastName, page := startAfter, names
	for shortCount := 0; shortCount < maxShortContinuations; {
		if len(page) == 0 || slices.Max(page) <= lastName {
			if startAfter != "" || len(names) >= maxNamesForVersionCheck {
				break
			}
			// A page that has only delete markers yields no name at which to continue.
			page = nil
			err := b.visitLatestVersions(ctx, directory, lastName, func(name string) bool {
				page = append(page, name)
				return false
			})
			if err != nil {
				return nil, err
			} else if len(page) == 0 {
				break
			}
			names = append(names, page...)
		}
		lastName = slices.Max(page)
		var err error
		if page, err = b.listObjects(ctx, directory, lastName); err != nil {
			return nil, err
		} else if len(page) < shortContinuationNames {
			shortCount++
		}
		names = append(names, page...)
	}
	// In a versioned bucket, the server repeats the name after which a listing starts.
	slices.Sort(names)
	return slices.Compact(names), nil
}

// ListExhaustively is List for a caller that cannot detect a missing name. In a bucket, it also reads the whole listing of
// versions, because a proxy can hide which server answers.
func ListExhaustively(ctx context.Context, objects Store, directory string) ([]string, error) {
	b, isBucket := objects.(*bucket)
	if !isBucket {
		return objects.List(ctx, directory, "")
	}
	names, err := b.listObjects(ctx, directory, "")
	if err != nil {
		return nil, err
	}
	err = b.visitLatestVersions(ctx, directory, "", func(name string) bool {
		names = append(names, name)
		return true
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// visitLatestVersions passes visit each name after startAfter that has a current version, until that returns false. It can
// repeat names. A server that refuses to list versions yields none; DeleteRemnants reports a missing permission.
func (b *bucket) visitLatestVersions(ctx context.Context, directory, startAfter string, visit func(name string) bool) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true, WithVersions: true}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	err := b.runAttempts(ctx, func(ctx context.Context, reportProgress progressFunc) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return object.Err
			}
			reportProgress()
			isCurrent := object.IsLatest && !object.IsDeleteMarker && !strings.HasSuffix(object.Key, "/")
			if isCurrent && object.Key > options.StartAfter && !visit(strings.TrimPrefix(object.Key, b.prefix)) {
				return nil
			}
		}
		return ctx.Err()
	})
	if err != nil && !isRefusal(err) {
		return fmt.Errorf("list the versions in %s: %w", directory, err)
	}
	return nil
}
