package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

var errForeignDestination = errors.New("the destination belongs to another cluster")

func (r *repository) getMarkerName() string { return path.Join(clusterDirectory, r.clusterID) }

// listClusterIDs returns the IDs that have a marker. It ignores other files, such as .DS_Store.
func listClusterIDs(ctx context.Context, objects objectstore.Store) (ids []string, err error) {
	names, err := objects.List(ctx, clusterDirectory, "")
	for _, name := range names {
		if id, err := uuid.Parse(path.Base(name)); err == nil && name == path.Join(clusterDirectory, id.String()) {
			ids = append(ids, id.String())
		}
	}
	return ids, err
}

// readHeadClusterID returns the cluster that wrote the head, or "" if that is absent or damaged.
func readHeadClusterID(ctx context.Context, objects objectstore.Store) (string, error) {
	label, _, err := loadObject(ctx, objects, headName)
	if errors.Is(err, ErrDamaged) {
		return "", nil
	}
	clusterID, _ := path.Split(string(label))
	return strings.TrimSuffix(clusterID, "/"), err
}

// findClusterIDs returns the clusters that are archived in objects. A lifecycle rule deletes the marker
// first, since it is the oldest object, and the head then names the cluster.
func findClusterIDs(ctx context.Context, objects objectstore.Store) (ids []string, hasMarker bool, err error) {
	if ids, err = listClusterIDs(ctx, objects); err != nil || len(ids) > 0 {
		return ids, true, err
	}
	clusterID, err := readHeadClusterID(ctx, objects)
	if clusterID != "" {
		ids = append(ids, clusterID)
	}
	return ids, false, err
}

// openRepository returns the repository of the one cluster that is archived in objects.
func openRepository(ctx context.Context, objects objectstore.Store) (*repository, error) {
	ids, _, err := findClusterIDs(ctx, objects)
	if err != nil {
		return nil, err
	}
	if len(ids) != 1 {
		return nil, fmt.Errorf("location is not an archive: it has %d cluster IDs in %s/, expected 1",
			len(ids), clusterDirectory)
	}
	return &repository{objects: objects, clusterID: ids[0]}, nil
}

// claimDestination writes the marker if it is missing, unless another cluster uses the object store.
func (r *repository) claimDestination(ctx context.Context) error {
	isForeign := func(id string) bool { return id != r.clusterID }
	ids, hasMarker, err := findClusterIDs(ctx, r.objects)
	if err == nil && !hasMarker && !slices.ContainsFunc(ids, isForeign) {
		// Of two clusters that claim at once, at least one sees the other's marker.
		if err = r.objects.Put(ctx, r.getMarkerName(), nil); err == nil {
			ids, err = listClusterIDs(ctx, r.objects)
		}
		if len(ids) > 1 {
			err = r.objects.Delete(ctx, r.getMarkerName())
		}
	}
	if err != nil {
		return fmt.Errorf("cannot use the destination: %w", err)
	} else if slices.ContainsFunc(ids, isForeign) {
		return fmt.Errorf("%w: it has %q, and this is cluster %s; use a new one", errForeignDestination, ids, r.clusterID)
	}
	return nil
}
