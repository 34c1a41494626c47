package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// The rows in use are scattered over Pebble's tables, so loading them reads a block for each player. An engine with
// more data than memory therefore also saves them densely. Each checkpoint writes images: tables with the rows in use
// of the next part of the keyspace. It keeps deltas too: hard links to those of its own tables that overlap an earlier
// image. An image below all later deltas has exactly the rows of the last checkpoint in its ranges.
//
// These rules exclude stale and foreign rows. See journal/warm-starts.md.
//
//   - The catalog of the files is ingested with each checkpoint, and names a random directory.
//   - An image is unusable if one of its deltas is missing or damaged.
//   - The directory is removed before an import changes rows without a checkpoint. It is inside the staging directory,
//     which a repair and all earlier releases empty.

const (
	// imagePercent of the bytes of a checkpoint are added as images. That limits both the write amplification, and the
	// size of the deltas relative to that of the images.
	imagePercent = 66
	// maxImageAge is the number of checkpoints after which an image is dropped. A load seeks in the deltas of each.
	maxImageAge = 12
	// maxImageRows is small enough for the images to occupy all CPUs during a load.
	maxImageRows = 128 << 10
	// savedRowsPrefix begins the name of the directory.
	savedRowsPrefix = "saved-rows-"
)

// catalogKey is the key of the catalog in positionKeyspace.
var catalogKey = []byte("saved-rows-1")

// savedTable is an image or a delta.
type savedTable struct {
	name string
	// span has the Pebble keys of its rows.
	span    keySpan
	isImage bool
	// age is the number of later checkpoints.
	age uint8
}

// catalog lists the saved tables of one checkpoint, from the oldest.
type catalog struct {
	// directory is a name in the staging directory.
	directory string
	tables    []savedTable
}

func (c catalog) encode(position Position) []byte {
	buffer := txn.AppendBytes(txn.AppendBytes(nil, position.encode()), []byte(c.directory))
	for _, table := range c.tables {
		header := table.age << 1
		if table.isImage {
			header |= 1
		}
		buffer = append(buffer, header)
		for _, field := range [][]byte{[]byte(table.name), table.span.start, table.span.end} {
			buffer = txn.AppendBytes(buffer, field)
		}
	}
	return buffer
}

// decodeCatalog returns an empty catalog unless stored is that of the checkpoint at position.
func decodeCatalog(stored []byte, position Position) catalog {
	reader := txn.NewReader(stored)
	isCurrent := bytes.Equal(reader.ReadBytes(), position.encode())
	c := catalog{directory: string(reader.ReadBytes())}
	for reader.Len() > 0 && !reader.Failed() {
		header := reader.ReadUint8()
		c.tables = append(c.tables, savedTable{
			isImage: header&1 == 1, age: header >> 1,
			name: string(reader.ReadBytes()), span: keySpan{start: reader.ReadBytes(), end: reader.ReadBytes()},
		})
	}
	if !isCurrent || reader.Failed() {
		return catalog{}
	}
	return c
}

// hasImageIn reports whether some image overlaps span.
func (c catalog) hasImageIn(span keySpan) bool {
	return slices.ContainsFunc(c.tables, func(table savedTable) bool { return table.isImage && table.span.overlaps(span) })
}

// getNextImageStart returns the key after the newest image, or an empty key at the end of the keyspace.
func (c catalog) getNextImageStart() []byte {
	for _, table := range slices.Backward(c.tables) {
		if table.isImage {
			return table.span.end[1:]
		}
	}
	return []byte{}
}

func (s keySpan) overlaps(other keySpan) bool {
	return rowcache.IsBelow(s.start, other.end) && rowcache.IsBelow(other.start, s.end)
}

// savedRows is the state of the saved tables.
type savedRows struct {
	// mutex orders the creation and the removal of the directory.
	mutex sync.Mutex
	// directory is empty if there is none.
	directory string

	// The remaining fields belong to runCheckpoints. isCatalogStored is set if Pebble may have a catalog.
	catalog         catalog
	isCatalogStored bool
}

func (e *Engine) getSavedPath(directory, name string) string {
	return e.fs.PathJoin(e.getStagingDirectory(), directory, name)
}

// openSavedRows reads the catalog of the checkpoint at position, and removes all else from the staging directory.
func (e *Engine) openSavedRows(position Position) error {
	saved := &e.savedRows
	stored, closer, err := e.db.Get(positionKeyspace.appendKey(nil, catalogKey))
	if err == nil {
		saved.catalog, saved.isCatalogStored = decodeCatalog(bytes.Clone(stored), position), true
		saved.directory, err = saved.catalog.directory, closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if _, err := e.fs.Stat(e.getSavedPath(saved.directory, "")); err != nil {
		saved.directory, saved.catalog = "", catalog{}
	}
	return e.clearStagingDirectory(saved.directory)
}

// discardSavedRows makes the saved tables unusable, also for a checkpoint in progress and after a power loss.
func (e *Engine) discardSavedRows() error {
	saved := &e.savedRows
	saved.mutex.Lock()
	defer saved.mutex.Unlock()
	if saved.directory == "" {
		return nil
	}
	staging, err := e.options.FS.OpenDir(e.getStagingDirectory())
	if err != nil {
		return err
	}
	if err := errors.Join(e.fs.RemoveAll(e.getSavedPath(saved.directory, "")), staging.Sync(), staging.Close()); err != nil {
		return err
	}
	saved.directory = ""
	return nil
}

// prepareSavedDirectory returns the directory for the tables of a checkpoint, or "" during an import.
func (e *Engine) prepareSavedDirectory() (string, error) {
	saved := &e.savedRows
	saved.mutex.Lock()
	defer saved.mutex.Unlock()
	if saved.directory == "" && e.importer.Load() == nil {
		directory := fmt.Sprintf("%s%016x", savedRowsPrefix, rand.Uint64())
		if err := e.fs.MkdirAll(e.getSavedPath(directory, ""), 0o700); err != nil {
			return "", err
		}
		saved.directory = directory
	}
	return saved.directory, nil
}

// saveRows returns the catalog of the checkpoint of s, whose finished tables are in files. A failure only discards
// the saved tables.
func (e *Engine) saveRows(files *runWriter, s *snapshot) catalog {
	if s.Bulk.hasHiddenRange() || (!e.options.hasAllImages && (e.isSpaceLow() || e.fitsInMemory())) {
		_ = e.discardSavedRows()
		return catalog{}
	}
	directory, err := e.prepareSavedDirectory()
	next := catalog{directory: directory}
	if directory != "" {
		err = e.addSavedTables(&next, files, s)
	}
	if err != nil {
		if e.lifetime.Err() == nil && e.importer.Load() == nil {
			e.options.Logger.Warn("storage could not save its rows in use; the next start may be slower", "error", err)
		}
		_ = e.discardSavedRows()
		return catalog{}
	}
	return next
}

// addSavedTables fills next with the tables that remain from the previous checkpoint, and the new ones.
func (e *Engine) addSavedTables(next *catalog, files *runWriter, s *snapshot) error {
	previous := e.savedRows.catalog
	if previous.directory != next.directory {
		previous = catalog{}
	}
	images, err := e.writeImages(next.directory, previous.getNextImageStart(), s, files.byteCount*imagePercent/100)
	if err != nil {
		return err
	}
	for _, table := range previous.tables {
		table.age++
		// The images advance in key order, so earlier ones have replaced the rest of an image whose end is replaced.
		isReplaced := slices.ContainsFunc(images, func(image savedTable) bool {
			return image.span.overlaps(table.span) && !rowcache.IsBelow(image.span.end, table.span.end)
		})
		if (table.isImage && table.age <= maxImageAge && !isReplaced) || (!table.isImage && next.hasImageIn(table.span)) {
			next.tables = append(next.tables, table)
		}
	}
	for index, span := range files.spans {
		if next.hasImageIn(span) {
			delta := savedTable{name: createSavedName(), span: span}
			if err := e.fs.Link(files.paths[index], e.getSavedPath(next.directory, delta.name)); err != nil {
				return err
			}
			next.tables = append(next.tables, delta)
		}
	}
	next.tables = append(next.tables, images...)
	return nil
}

// createSavedName returns a name that no earlier file had, which a power loss could bring back.
func createSavedName() string { return fmt.Sprintf("%016x", rand.Uint64()) }

// writeCatalog adds next, the catalog of the checkpoint at position, to the table that has that position.
func (e *Engine) writeCatalog(files *runWriter, next catalog, position Position) error {
	if len(next.tables) == 0 && !e.savedRows.isCatalogStored {
		return nil
	}
	e.savedRows.isCatalogStored = true
	return files.set(positionKeyspace, catalogKey, next.encode(position))
}

// installCatalog follows the ingestion of next, and removes the files that it does not list.
func (e *Engine) installCatalog(next catalog) {
	e.savedRows.catalog = next
	if next.directory == "" {
		return
	}
	// The next checkpoint tries again.
	names, _ := e.fs.List(e.getSavedPath(next.directory, ""))
	for _, table := range next.tables {
		names = slices.DeleteFunc(names, func(name string) bool { return name == table.name })
	}
	for _, name := range names {
		_ = e.fs.Remove(e.getSavedPath(next.directory, name))
	}
}
