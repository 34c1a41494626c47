package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// UpdateObject is Store.Overwrite with data. If a bucket has other content than this process last wrote, it instead
// writes what merge returns for that content.
func UpdateObject(ctx context.Context, objects Store, name string, data []byte, merge func(current []byte) []byte) error {
	if b, isBucket := objects.(*bucket); isBucket {
		return b.updateObject(ctx, name, data, merge)
	}
	return objects.Overwrite(ctx, name, data)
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
		if minio.ToErrorResponse(err).StatusCode == http.StatusConflict {
			// Another conditional write was in progress.
			continue
		} else if !isConditionRefused(err) {
			return info, err
		}
		current, currentTag, readErr := b.getVersion(ctx, name, "")
		if readErr == nil {
			data = merge(current)
		}
		// The server has refused a true condition, or the object is unreadable.
		if currentTag == entityTag || (readErr != nil && !errors.Is(readErr, fs.ErrNotExist)) {
			return b.putVersion(ctx, name, data, minio.PutObjectOptions{})
		}
		entityTag = currentTag
	}
	return info, err
}
