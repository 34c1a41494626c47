package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// identityName is an object that no restore needs. An archive of an earlier release lacks it.
const identityName = "id"

// identity distinguishes the archives of one cluster, so that an erasure can wait for the archiver of each, and
// notices when a location no longer has the archive that it opened.
type identity struct {
	ID string
	// Locations has each normalized Config.Location that is known to lead to the archive with ID.
	Locations []string
	// DirectoryStamp is the result of readDirectoryStamp for the last location that ensureID has added.
	DirectoryStamp string `json:",omitempty"`
}

// ensureID returns the ID of the archive. It writes a new one if there is none, or if location is not known to lead
// to the same archive, because that may then be a copy. location is empty unless the caller is an archiver.
func (r *repository) ensureID(ctx context.Context, location string) (string, error) {
	location = normalizeLocation(location)
	var stored identity
	if err := r.getJSON(ctx, identityName, &stored); err != nil && !errors.Is(err, ErrDamaged) {
		return "", err
	} else if stored.ID != "" && (location == "" || slices.Contains(stored.Locations, location)) {
		return stored.ID, nil
	}
	isAlias := func(known string) bool { return isSameDirectory(known, location) }
	stamp := readDirectoryStamp(location)
	// A snapshot of the volume has the same stamp, but its original still exists, or was on another file system.
	mayBeOriginal := func(known string) bool { return mayExist(known) || !isSameFileSystem(known, location) }
	if stamp != "" && stamp == stored.DirectoryStamp && !slices.ContainsFunc(stored.Locations, mayBeOriginal) {
		stored.Locations = nil
	}
	if stored.ID == "" || (len(stored.Locations) > 0 && !slices.ContainsFunc(stored.Locations, isAlias)) {
		stored = identity{ID: rand.Text()}
	}
	stored.DirectoryStamp = stamp
	return stored.ID, r.putIdentity(ctx, stored, location)
}

// readDirectoryStamp returns the host name and the creation time of location, which a rename keeps and a copy does not.
// It returns "" if either is unknown.
func readDirectoryStamp(location string) string {
	host, err := os.Hostname()
	if birthTime := platform.ReadBirthTime(location); err == nil && birthTime != 0 {
		return fmt.Sprint(host, "/", birthTime)
	}
	return ""
}

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// isSameFileSystem reports whether the nearest existing ancestor of absentPath is on the file system of path.
func isSameFileSystem(absentPath, path string) bool {
	for !mayExist(absentPath) && absentPath != filepath.Dir(absentPath) {
		absentPath = filepath.Dir(absentPath)
	}
	deviceID := platform.ReadDeviceID(path)
	return deviceID != 0 && deviceID == platform.ReadDeviceID(absentPath)
}

func (r *repository) putIdentity(ctx context.Context, stored identity, location string) error {
	if location != "" {
		stored.Locations = append(stored.Locations, location)
	}
	return r.putJSON(ctx, identityName, stored)
}

func isSameDirectory(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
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
	for wakeup.Sleep(ctx, segmentInterval) {
		_ = retry(ctx, "identify the archive", func() error { return a.adoptID(ctx) })
	}
}

// adoptID takes over the ID that an archiver with another location has written. In a copy, this one would not see it.
func (a *Archiver) adoptID(ctx context.Context) error {
	var stored identity
	if err := a.getJSON(ctx, identityName, &stored); errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	a.archiveID.Store(stored.ID)
	if location := normalizeLocation(a.config.Location); location != "" && !slices.Contains(stored.Locations, location) {
		return a.putIdentity(ctx, stored, location)
	}
	return nil
}
