package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"strings"
)

// identityName is an object that no restore needs. An archive of an earlier release lacks it.
const identityName = "id"

// identity distinguishes the archives of one cluster, so that an erasure can wait for the archiver of each, and
// notices when a location no longer has the archive that it opened.
type identity struct {
	ID string
	// Location is the normalized Config.Location of the last archiver, or empty.
	Location string
}

// ensureID returns the ID of the archive. It writes a new one if there is none, or if the last archiver had another
// location, because the archive may then be a copy. location is empty unless the caller is an archiver.
func (r *repository) ensureID(ctx context.Context, location string) (string, error) {
	location = normalizeLocation(location)
	var stored identity
	if err := r.getJSON(ctx, identityName, &stored); err != nil && !errors.Is(err, ErrDamaged) {
		return "", err
	} else if stored.ID != "" && (location == "" || location == stored.Location) {
		return stored.ID, nil
	} else if stored.ID == "" || stored.Location != "" {
		stored.ID = rand.Text()
	}
	return stored.ID, r.putJSON(ctx, identityName, identity{ID: stored.ID, Location: location})
}

// normalizeLocation removes trailing slashes, and makes the path of a directory absolute. It keeps "" unchanged.
func normalizeLocation(location string) string {
	if location == "" || strings.Contains(location, "://") {
		return strings.TrimRight(location, "/")
	} else if absolutePath, err := filepath.Abs(location); err == nil {
		return absolutePath
	}
	return location
}

// loadID runs beside the other tasks, because a full destination accepts no ID until the retention has freed space.
func (a *Archiver) loadID(ctx context.Context) {
	_ = retry(ctx, "identify the archive", func() error {
		archiveID, err := a.ensureID(ctx, a.config.Location)
		if err == nil {
			a.archiveID.Store(archiveID)
		}
		return err
	})
}
