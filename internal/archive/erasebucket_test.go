//go:build unix

package archive

import (
	"io"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

func TestErasureDeletesVersionsFromBeforeVersioning(t *testing.T) {
	t.Parallel()
	options, client := startSeaweedFS(t)
	objects, err := objectstore.Open("s3://archive/game", options)
	require.NoError(t, err)
	archiveSecrets(t, objects)
	const expiredName = "base/expired/range-1"
	require.NoError(t, objects.Put(t.Context(), expiredName, []byte("hidden")))
	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	require.NoError(t, objects.Delete(t.Context(), expiredName))

	_, err = eraseRows(t, objects, secretRanges, 4)
	require.NoError(t, err)
	require.Equal(t, state{"other": "3:visible"}, replayState(t, objects, RestorePoint{}, 1<<20))
	for version := range client.ListObjectsIter(t.Context(), "archive", minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, version.Err)
		if version.Size == 0 {
			continue
		}
		body, err := client.GetObject(t.Context(), "archive", version.Key, minio.GetObjectOptions{VersionID: version.VersionID})
		require.NoError(t, err)
		data, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		_, records, _ := decodeObject(data)
		require.NotContains(t, string(data)+string(records), "hidden", version.Key)
	}
}
