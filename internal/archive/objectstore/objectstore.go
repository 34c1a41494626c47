// Package objectstore keeps named objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"strings"
)

// ErrChanged is the error of a Replace whose object has other content than expected.
var ErrChanged = errors.New("another process has replaced the object")

// Store is a set of objects whose names are paths with slashes. It is safe for concurrent use.
type Store interface {
	// Put creates or replaces an object, atomically and durably.
	Put(ctx context.Context, name string, data []byte) error
	// Overwrite is Put for an object that changes often. A versioned bucket does not keep its earlier versions. In a
	// bucket with conditional writes, an abandoned request does not undo a later Overwrite.
	Overwrite(ctx context.Context, name string, data []byte) error
	// Replace is Put for an object whose content is previous. Otherwise its error matches ErrChanged or fs.ErrNotExist.
	Replace(ctx context.Context, name string, previous, data []byte) error
	// Get returns an error that matches fs.ErrNotExist for an absent object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange is Get for up to length bytes from offset. The result is shorter if the object ends before.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// CheckExists returns an error that matches fs.ErrNotExist for an absent object.
	CheckExists(ctx context.Context, name string) error
	// List returns the names of the objects in directory and below it that sort after startAfter, in any order.
	List(ctx context.Context, directory, startAfter string) ([]string, error)
	// Delete succeeds also if the object is absent.
	Delete(ctx context.Context, name string) error
	// DeleteRemnants deletes data in directory and below it that List does not show: the earlier versions in a versioned
	// bucket for which isSelected returns true, and the temporary files of writers that have crashed.
	DeleteRemnants(ctx context.Context, directory string, isSelected func(name string, data []byte) bool) error
}

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. It does no I/O.
func Open(location string, options BucketOptions) (Store, error) {
	if strings.Contains(location, "://") {
		return openBucket(location, options)
	}
	return &directory{root: location}, nil
}
