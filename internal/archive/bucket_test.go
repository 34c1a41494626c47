//go:build unix

package archive

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const seaweedIdentities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}`

// startSeaweedFS returns the options and a client of a server on loopback that has the bucket "archive".
func startSeaweedFS(t *testing.T) (objectstore.BucketOptions, *minio.Client) {
	binary, err := exec.LookPath("weed")
	if err != nil && os.Getenv("SEQKV_REQUIRE_SEAWEEDFS") == "" {
		t.Skip("SeaweedFS (weed) is not in PATH")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(seaweedIdentities), 0o600))
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=64MiB",
	}
	var address string
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			port, err := devcluster.ReservePort(0)
			require.NoError(t, err)
			t.Cleanup(port.Release)
			arguments = append(arguments, fmt.Sprintf("-%s.%s=%d", service, flag, port.Number))
			address = fmt.Sprint("127.0.0.1:", port.Number)
		}
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), binary, arguments...)
	server.Dir, server.Env, server.Stderr = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}, &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait()
		if t.Failed() {
			t.Log(&output)
		}
	})
	options := objectstore.BucketOptions{
		Endpoint:        "http://" + address,
		AccessKeyID:     "test",
		SecretAccessKey: "test-secret",
	}
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, ""), MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.NoError(collector, client.MakeBucket(t.Context(), "archive", minio.MakeBucketOptions{}))
	}, 2*time.Minute, 100*time.Millisecond)
	return options, client
}

func TestBucketRestoresByTimeAndRefusesDamage(t *testing.T) {
	t.Parallel()
	options, client := startSeaweedFS(t)
	objects, err := objectstore.Open("s3://archive/game/", options)
	require.NoError(t, err)
	checkTimeAndDamage(t, objects)

	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	for _, content := range []string{"first", "second", "third"} {
		require.NoError(t, objects.Overwrite(t.Context(), "versioned", []byte(content)))
	}
	require.Len(t, slices.Collect(client.ListObjectsIter(t.Context(), "archive",
		minio.ListObjectsOptions{Prefix: "game/versioned", WithVersions: true})), 1)
	content, err := objects.Get(t.Context(), "versioned")
	require.NoError(t, err)
	require.Equal(t, "third", string(content))

	versioned, err := objectstore.Open("s3://archive/erased", options)
	require.NoError(t, err)
	archiveSecrets(t, versioned)
	count, err := eraseRows(t, versioned, secretRanges, 4)
	require.NoError(t, err)
	require.Equal(t, 2, count)
	require.Equal(t, state{"other": "3:visible"}, replayState(t, versioned, RestorePoint{}, 1<<20))
	for object := range client.ListObjectsIter(t.Context(), "archive",
		minio.ListObjectsOptions{Prefix: "erased/log/", Recursive: true, WithVersions: true}) {
		require.True(t, object.IsLatest, object)
	}

	options.SecretAccessKey = "wrong"
	objects, err = objectstore.Open("s3://archive/game", options)
	require.NoError(t, err)
	_, err = objects.List(t.Context(), logDirectory, "")
	require.ErrorContains(t, err, "signature")
	options.SecretAccessKey = ""
	_, err = objectstore.Open("s3://archive/game", options)
	require.ErrorContains(t, err, "AWS_SECRET_ACCESS_KEY")
}
