// Package archive gives an embedded node read access to the archive of its cluster. It is separate from package seqkv,
// because it links an S3 client.
package archive

import (
	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

// BucketOptions have the Endpoint, Region and credentials of an S3-compatible server. An empty field takes the value
// of its AWS_ environment variable.
type BucketOptions = objectstore.BucketOptions

// Open returns a value for seqkv.Config.Archive. location is a directory or s3://BUCKET/PREFIX. It does no I/O.
func Open(location string, options BucketOptions) (seqkv.Archive, error) {
	if location == "" {
		return nil, seqkv.ErrInvalidArgument.Withf("location is empty, expected a directory or s3://BUCKET/PREFIX")
	}
	objects, err := objectstore.Open(location, options.WithEnvironment())
	if err != nil {
		return nil, seqkv.ErrInvalidArgument.Withf("%w", err)
	}
	return archive.NewReader(objects), nil
}
