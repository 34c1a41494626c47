package archive

import (
	"context"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

// growingStore calls afterListing after its first listing.
type growingStore struct {
	objectstore.Store
	afterListing func()
}

func (s *growingStore) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	names, err := s.Store.List(ctx, directory, startAfter)
	if s.afterListing != nil {
		s.afterListing()
		s.afterListing = nil
	}
	return names, err
}

func TestProgressAfterListingIsNoDamage(t *testing.T) {
	t.Parallel()
	objects, base := &growingStore{Store: openDirectory(t)}, newManifest(Position{}, 1)
	r, part := &repository{objects: objects, clusterID: "cluster"}, path.Join(base.Directory, partPrefix+"A")
	putProgress := func() { require.NoError(t, r.putJSON(t.Context(), path.Join(base.Directory, progressName), base)) }
	putProgress()
	objects.afterListing = func() {
		require.NoError(t, r.putRecords(t.Context(), part, nil))
		base.Parts = []string{part}
		putProgress()
	}
	c, err := r.loadCatalog(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.damage)
	require.Len(t, c.unfinished, 1)

	require.NoError(t, objects.Delete(t.Context(), part))
	c, err = r.loadCatalog(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, c.damage, ErrDamaged)
}
