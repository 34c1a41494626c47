package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// clientAttempts lets the client repeat a request in the region that a response names. Other retries are
// those of runAttempts.
const clientAttempts = 2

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

// WithEnvironment returns o with the AWS_ environment variables in its empty fields.
func (o BucketOptions) WithEnvironment() BucketOptions {
	o.Endpoint = cmp.Or(o.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	o.Region, o.Profile = cmp.Or(o.Region, os.Getenv("AWS_REGION")), cmp.Or(o.Profile, os.Getenv("AWS_PROFILE"))
	if o.AccessKeyID == "" {
		o.AccessKeyID, o.SecretAccessKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		o.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	}
	return o
}

type bucket struct {
	client    *minio.Client
	transport *http.Transport
	timing    retryTiming
	name      string
	// prefix is empty or ends with a slash.
	prefix string
	// versionIDs maps a name to the version that Overwrite last wrote, and entityTags to the ETag of that version.
	versionIDs     sync.Map
	entityTags     sync.Map
	versionWarning sync.Once
	// lacksConditions is set once the server has said that it does not implement If-None-Match.
	lacksConditions atomic.Bool
	// conditionProbeResult is nil until enforcesConditions has got all of its answers.
	conditionProbeResult atomic.Pointer[bool]
	// isSeaweedFS is set once a response has named that server.
	isSeaweedFS *atomic.Bool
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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	// A lookup in the history index sends a burst of concurrent requests.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	isSeaweedFS := new(atomic.Bool)
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region,
		Transport: checkingTransport{transport, isSeaweedFS}, MaxRetries: clientAttempts,
	})
	prefix = strings.Trim(prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &bucket{
		client: client, transport: transport, timing: defaultRetryTiming, name: name, prefix: prefix, isSeaweedFS: isSeaweedFS,
	}, err
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.putVersion(ctx, name, data, minio.PutObjectOptions{})
	return err
}

// putVersion returns an empty VersionID unless the bucket is versioned.
func (b *bucket) putVersion(
	ctx context.Context, name string, data []byte, options minio.PutObjectOptions,
) (info minio.UploadInfo, err error) {
	err = b.runAttempts(ctx, func(ctx context.Context, reportProgress progressFunc) (err error) {
		info, err = b.sendObject(ctx, name, data, options, reportProgress)
		return err
	})
	return info, err
}

// sendObject is one attempt of putVersion.
func (b *bucket) sendObject(
	ctx context.Context, name string, data []byte, options minio.PutObjectOptions, reportProgress progressFunc,
) (minio.UploadInfo, error) {
	options.DisableMultipart, options.SendContentMd5, options.Progress = true, true, reportProgress
	return b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
}

func (b *bucket) Overwrite(ctx context.Context, name string, data []byte) error {
	return b.updateObject(ctx, name, data, func([]byte) []byte { return data })
}

func (b *bucket) updateObject(ctx context.Context, name string, data []byte, merge func(current []byte) []byte) error {
	info, err := b.putNextVersion(ctx, name, data, merge)
	if err != nil {
		return err
	}
	b.entityTags.Store(name, info.ETag)
	// While versioning is suspended, each write replaces the version "null".
	versionID := info.VersionID
	if versionID == "" || versionID == "null" {
		return nil
	}
	if previous, exists := b.versionIDs.Swap(name, versionID); exists && previous != versionID {
		if err := b.deleteVersion(ctx, name, previous.(string)); err != nil && ctx.Err() == nil {
			b.versionWarning.Do(func() {
				slog.Warn("cannot delete old versions; the bucket needs a lifecycle rule for them", "name", name, "error", err)
			})
		}
	}
	return nil
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	data, _, err := b.getVersion(ctx, name, "")
	return data, err
}

func (b *bucket) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	data, _, err := b.getObject(ctx, name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	}
	return data, err
}

func (b *bucket) getVersion(ctx context.Context, name, versionID string) (_ []byte, entityTag string, err error) {
	return b.getObject(ctx, name, minio.GetObjectOptions{VersionID: versionID})
}

func (b *bucket) getObject(ctx context.Context, name string, options minio.GetObjectOptions) (_ []byte, entityTag string, err error) {
	var data bytes.Buffer
	err = b.runAttempts(ctx, func(ctx context.Context, reportProgress progressFunc) error {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		data.Reset()
		entityTag = info.ETag
		_, err = data.ReadFrom(io.TeeReader(body, reportProgress))
		return err
	})
	return data.Bytes(), entityTag, convertNoSuchKey(name, err)
}

func (b *bucket) CheckExists(ctx context.Context, name string) error {
	return convertNoSuchKey(name, b.runAttempts(ctx, func(ctx context.Context, _ progressFunc) error {
		_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
		return err
	}))
}

func convertNoSuchKey(name string, err error) error {
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return err
}

func (b *bucket) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	names, err := b.listObjects(ctx, directory, startAfter)
	if err != nil || !b.isSeaweedFS.Load() {
		return names, err
	}
	return b.completeListing(ctx, directory, startAfter, names)
}

// listObjects continues a failed listing after its last name. Attempts that get further do not count as failed,
// because a listing can have thousands of pages.
func (b *bucket) listObjects(ctx context.Context, directory, startAfter string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	for {
		initialKey := options.StartAfter
		err := b.runAttempts(ctx, func(ctx context.Context, reportProgress progressFunc) error {
			for object := range b.client.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil {
					return object.Err
				}
				reportProgress()
				options.StartAfter = max(options.StartAfter, object.Key)
				if !strings.HasSuffix(object.Key, "/") {
					names = append(names, strings.TrimPrefix(object.Key, b.prefix))
				}
			}
			return ctx.Err()
		})
		if err == nil {
			return names, nil
		} else if options.StartAfter == initialKey {
			return nil, err
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.deleteVersion(ctx, name, "")
}

func (b *bucket) deleteVersion(ctx context.Context, name, versionID string) error {
	return b.runAttempts(ctx, func(ctx context.Context, _ progressFunc) error {
		return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{VersionID: versionID})
	})
}
