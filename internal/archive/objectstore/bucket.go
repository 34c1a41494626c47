package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// requestTimeout limits the transfer of one object, with the client's retries.
const requestTimeout = 2 * time.Minute

// BucketOptions locate and authenticate to an S3-compatible server. There is no other source of
// credentials, and in particular no instance metadata service.
type BucketOptions struct {
	// Endpoint is the URL of the server, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string
	// Region may be empty, in which case the server is asked.
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
	// CredentialsFile, if set, is an AWS credentials file that is used instead of the keys.
	CredentialsFile, Profile string
}

type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(location string, options BucketOptions) (Store, error) {
	path, isS3 := strings.CutPrefix(location, "s3://")
	name, prefix, _ := strings.Cut(path, "/")
	if !isS3 || name == "" || strings.ContainsAny(path, "?@") {
		return nil, fmt.Errorf("archive URL must have the form s3://BUCKET/PREFIX")
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "https" && endpoint.Scheme != "http") {
		return nil, fmt.Errorf("S3 endpoint is %q, expected https://HOST or http://HOST", options.Endpoint)
	}
	keys := credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, options.SessionToken)
	if options.CredentialsFile != "" {
		keys = credentials.NewFileAWSCredentials(options.CredentialsFile, cmp.Or(options.Profile, "default"))
	} else if options.AccessKeyID == "" || options.SecretAccessKey == "" {
		return nil, fmt.Errorf("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a credentials file")
	}
	client, err := minio.New(endpoint.Host,
		&minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region})
	prefix = strings.Trim(prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &bucket{client: client, name: name, prefix: prefix}, err
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return err
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return data, err
}

func (b *bucket) List(ctx context.Context, directory string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, strings.TrimPrefix(object.Key, b.prefix))
		}
	}
	return names, ctx.Err()
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}
