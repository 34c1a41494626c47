package engine

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble deletes the tables that a crash has left only after it has written a new manifest. If those tables have filled
// the disk, the engine must delete them first.

// minOpenBytes is the free space below which Open does that. It covers two manifests, and the log's writes meanwhile.
const minOpenBytes = 64 << 20

func (e *Engine) lacksSpaceToOpen() bool {
	usage, err := e.options.FS.GetDiskUsage(e.options.Dir)
	return err == nil && usage.AvailBytes < minOpenBytes
}

// removeLeftovers deletes the staged tables, the saved rows, and the tables that the manifest does not list. It writes
// nothing, and requires that checkManifest has passed and that Pebble is closed.
func (e *Engine) removeLeftovers() {
	if err := errors.Join(e.removeStagedFiles(), e.removeUnlistedTables()); err != nil {
		e.options.Logger.Warn("storage could not delete its temporary files", "error", err)
	}
}

func (e *Engine) removeStagedFiles() (err error) {
	fs, directory := e.options.FS, e.getStagingDirectory()
	// The directory need not exist.
	names, _ := fs.List(directory)
	for _, name := range names {
		isStagedTable := strings.HasSuffix(strings.TrimSuffix(name, parityFileSuffix), tableFileSuffix)
		if isStagedTable || strings.HasSuffix(name, deadlineFileSuffix) || strings.HasPrefix(name, savedRowsPrefix) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	return err
}

func (e *Engine) removeUnlistedTables() error {
	fs := e.options.FS
	// pebble.Open reports all errors.
	description, _ := pebble.Peek(e.options.Dir, fs)
	if description == nil || !description.Exists {
		return nil
	} else if err := e.restoreManifests(); err != nil {
		return err
	}
	// The record that has replaced a table must be durable before that table is deleted.
	manifest, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	} else if err := errors.Join(manifest.Sync(), manifest.Close()); err != nil {
		return err
	}
	db, err := pebble.Open(e.options.Dir, &pebble.Options{
		FS: fs, ReadOnly: true, DisableTableStats: true, Logger: pebbleLogger{e.options.Logger}, MemTableSize: 64 << 10,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return err
	}
	levels, err := db.SSTables()
	if err = errors.Join(err, db.Close()); err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, level := range levels {
		for _, table := range level {
			isListed[table.BackingSSTNum.String()+tableFileSuffix] = true
		}
	}
	names, err := fs.List(e.options.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, tableFileSuffix) && !isListed[name] {
			err = errors.Join(err, fs.Remove(fs.PathJoin(e.options.Dir, name)))
		}
	}
	return err
}
