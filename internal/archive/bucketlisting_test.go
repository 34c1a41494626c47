//go:build unix

package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/knownissue"
)

// seaweedPageEntries is the number of objects, deleted or not, that SeaweedFS examines for one page of a listing.
const seaweedPageEntries = 1002

// addDeleteMarkers deletes count names with the given format, as the retention does.
func addDeleteMarkers(t *testing.T, objects objectstore.Store, nameFormat string, count int) {
	var group errgroup.Group
	group.SetLimit(8)
	for index := range count {
		group.Go(func() error { return objects.Delete(t.Context(), fmt.Sprintf(nameFormat, index)) })
	}
	require.NoError(t, group.Wait())
}

// startAnonymousProxy returns options for a proxy that removes the Server header from the responses of the server.
func startAnonymousProxy(t *testing.T, options objectstore.BucketOptions) objectstore.BucketOptions {
	target, err := url.Parse(options.Endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Header.Del("Server")
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	options.Endpoint = server.URL
	return options
}

func TestDeleteMarkersHideNoObjects(t *testing.T) {
	t.Parallel()
	options, client := startSeaweedFS(t)
	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	objects, err := objectstore.Open("s3://archive/game", options)
	require.NoError(t, err)
	archiveSecrets(t, objects)

	// The first page of the log is short, and the second one and the first of the bases are empty.
	require.NoError(t, objects.Put(t.Context(), "log/-0", nil))
	addDeleteMarkers(t, objects, "log/-1-%04d", seaweedPageEntries)
	addDeleteMarkers(t, objects, "base/-%04d/manifest", seaweedPageEntries)
	expected := state{"secret/base": "1:hidden", "secret/log": "2:hidden", "other": "3:visible"}
	require.Equal(t, expected, replayState(t, objects, RestorePoint{}, 1<<20))

	require.NoError(t, objects.Delete(t.Context(), "log/-0"))
	proxied, err := objectstore.Open("s3://archive/game", startAnonymousProxy(t, options))
	require.NoError(t, err)
	count, err := eraseRows(t, proxied, secretRanges, 4)
	require.NoError(t, err)
	require.Equal(t, 2, count)
	require.Equal(t, state{"other": "3:visible"}, replayState(t, objects, RestorePoint{}, 1<<20))
}

func TestKnownIssueDeleteMarkersHideObjectsBehindProxy(t *testing.T) {
	t.Parallel()
	options, client := startSeaweedFS(t)
	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	objects, err := objectstore.Open("s3://archive/game", startAnonymousProxy(t, options))
	require.NoError(t, err)
	archiveSecrets(t, objects)
	addDeleteMarkers(t, objects, "log/-%04d", seaweedPageEntries)
	_, symptom := PlanRestore(t.Context(), objects, RestorePoint{Version: new(uint64(3))}, io.Discard)
	if symptom != nil {
		require.ErrorIs(t, symptom, ErrDamaged)
	}
	knownissue.ExpectFailure(t, "delete-markers-behind-proxy", symptom)
}

// Each minute of a restore leaves one such marker.
func TestKnownIssueDeleteMarkersHideHoldOfRestore(t *testing.T) {
	t.Parallel()
	options, client := startSeaweedFS(t)
	require.NoError(t, client.EnableVersioning(t.Context(), "archive"))
	objects, err := objectstore.Open("s3://archive/game", options)
	require.NoError(t, err)
	archiveSecrets(t, objects)
	addDeleteMarkers(t, objects, holdPrefix+"-%04d", seaweedPageEntries)
	release, err := SuspendRetention(t.Context(), objects)
	require.NoError(t, err)
	defer release()
	opened, err := openRepository(t.Context(), objects)
	require.NoError(t, err)
	isHeld, err := (&Archiver{repository: *opened}).checkHolds(t.Context())
	require.NoError(t, err)
	var symptom error
	if !isHeld {
		symptom = errors.New("the archiver does not see the hold of a running restore")
	}
	knownissue.ExpectFailure(t, "delete-markers-hide-hold", symptom)
}
