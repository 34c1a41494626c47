package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7"
)

// CreateObject is Store.Put for an object whose name determines its content. A bucket keeps an existing object, so a
// request that it executes late does not undo a Replace. An error of checkAttempt, which precedes each attempt, ends the call.
func CreateObject(ctx context.Context, objects Store, name string, data []byte, checkAttempt func() error) error {
	if b, isBucket := objects.(*bucket); isBucket {
		return b.createObject(ctx, name, data, checkAttempt)
	} else if d, isDirectory := objects.(*directory); isDirectory {
		return d.putFile(ctx, name, data, checkAttempt, os.Rename)
	} else if err := checkAttempt(); err != nil {
		return err
	}
	return objects.Put(ctx, name, data)
}

func skipCheck() error { return nil }

// EndFileWrites awaits or cancels each CreateObject below directoryName that has begun its checkAttempt. It does nothing
// in a bucket, which needs a WriteTracker.
func EndFileWrites(ctx context.Context, objects Store, directoryName string) error {
	if d, isDirectory := objects.(*directory); isDirectory {
		return d.DeleteRemnants(ctx, directoryName, nil)
	}
	return nil
}

// PutIfAbsent is Store.Put, but keeps an existing object. The check is atomic with the write, except in a bucket without
// conditional writes or a file system without hard links.
func PutIfAbsent(ctx context.Context, objects Store, name string, data []byte) error {
	if err := objects.CheckExists(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if d, isDirectory := objects.(*directory); isDirectory {
		return d.putFile(ctx, name, data, skipCheck, renameIfAbsent)
	}
	return CreateObject(ctx, objects, name, data, skipCheck)
}

func renameIfAbsent(temporaryPath, path string) error {
	if err := os.Link(temporaryPath, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return os.Rename(temporaryPath, path)
	}
	return os.Remove(temporaryPath)
}

func (b *bucket) createObject(ctx context.Context, name string, data []byte, checkAttempt func() error) error {
	if !b.lacksConditions.Load() {
		var options minio.PutObjectOptions
		options.SetMatchETagExcept("*")
		checkErr, err := b.putTracked(ctx, name, data, options, checkAttempt)
		if !isConditionRefused(err) {
			return errors.Join(checkErr, err)
		} else if existsErr := b.CheckExists(ctx, name); !errors.Is(existsErr, fs.ErrNotExist) {
			return existsErr
		}
		b.lacksConditions.Store(minio.ToErrorResponse(err).Code == minio.NotImplemented)
	}
	return errors.Join(b.putTracked(ctx, name, data, minio.PutObjectOptions{}, checkAttempt))
}

// Replace compares the content itself too, for a server that ignores or refuses If-Match.
func (b *bucket) Replace(ctx context.Context, name string, previous, data []byte) error {
	if ctx.Value(trackerKey{}) != nil && b.enforcesConditions(ctx) {
		ctx = WithWriteTracker(ctx, nil)
	}
	for isConditional := true; ; isConditional = false {
		current, entityTag, err := b.getVersion(ctx, name, "")
		if err != nil {
			return err
		} else if !bytes.Equal(current, previous) {
			return ErrChanged
		}
		var options minio.PutObjectOptions
		if isConditional && entityTag != "" {
			options.SetMatchETag(entityTag)
		}
		if checkErr, err := b.putTracked(ctx, name, data, options, skipCheck); !isConditional || !isConditionRefused(err) {
			return errors.Join(checkErr, err)
		}
	}
}

// isConditionRefused reports whether err can mean that the condition of a write is false or unsupported.
func isConditionRefused(err error) bool {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed, http.StatusBadRequest, http.StatusNotFound, http.StatusNotImplemented:
		return true
	}
	return false
}
