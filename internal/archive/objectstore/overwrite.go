package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
)

// UpdateObject is Store.Overwrite with data. If a bucket has other content than this process last wrote, it instead
// writes what merge returns for that content, unless they are equal. A directory keeps any content for which isLater
// returns true.
func UpdateObject(
	ctx context.Context, objects Store, name string, data []byte, merge func(current []byte) []byte, isLater func(current []byte) bool,
) error {
	if b, isBucket := objects.(*bucket); isBucket {
		return b.updateObject(ctx, name, data, merge)
	} else if d, isDirectory := objects.(*directory); isDirectory {
		return d.putUnlessLater(ctx, name, data, isLater)
	}
	return objects.Overwrite(ctx, name, data)
}

// putUnlessLater repeats a write that another one has canceled.
func (d *directory) putUnlessLater(ctx context.Context, name string, data []byte, isLater func(current []byte) bool) (err error) {
	for range maxAttempts {
		err = d.putFile(ctx, name, data, skipCheck, func(from, to string) error { return renameUnlessLater(from, to, isLater) })
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// renameUnlessLater first cancels each other call for path that may have passed its check, by removing that call's file.
// With a lock instead, a paused writer would block the others.
func renameUnlessLater(temporaryPath, path string, isLater func(current []byte) bool) error {
	suffix := "-" + filepath.Base(path)
	pendingPath := temporaryPath + suffix
	if err := os.Rename(temporaryPath, pendingPath); err != nil {
		return err
	}
	// If the listing or a removal fails, the write proceeds without this protection.
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, temporaryPrefix) && strings.HasSuffix(name, suffix) &&
			name != filepath.Base(pendingPath) {
			_ = os.Remove(filepath.Join(filepath.Dir(path), name))
		}
	}
	if current, err := os.ReadFile(path); err == nil && isLater(current) {
		_ = os.Remove(pendingPath)
		return nil
	}
	return os.Rename(pendingPath, path)
}

// putNextVersion makes each request conditional on the version that it replaces, so that one which the server executes
// late does not undo a later write.
func (b *bucket) putNextVersion(
	ctx context.Context, name string, data []byte, merge func(current []byte) []byte,
) (info minio.UploadInfo, err error) {
	lastTag, _ := b.entityTags.Load(name)
	entityTag, _ := lastTag.(string)
	for range maxAttempts {
		var options minio.PutObjectOptions
		if entityTag == "" {
			options.SetMatchETagExcept("*")
		} else {
			options.SetMatchETag(entityTag)
		}
		info, err = b.putVersion(ctx, name, data, options)
		if !isConditionRefused(err) {
			return info, err
		}
		current, currentTag, readErr := b.getVersion(ctx, name, "")
		if readErr == nil {
			if data = merge(current); bytes.Equal(data, current) {
				return minio.UploadInfo{ETag: currentTag}, nil
			}
		}
		// The server has refused a true condition, or the object is unreadable.
		if currentTag == entityTag || (readErr != nil && !errors.Is(readErr, fs.ErrNotExist)) {
			return b.putVersion(ctx, name, data, minio.PutObjectOptions{})
		}
		entityTag = currentTag
	}
	return info, err
}
