package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// repairOnce repairs the closed engine on disk, and opens it.
func repairOnce(t *testing.T, disk vfs.FS, cause error) (_ *Engine, total Loss) {
	options := Options{Dir: "storage", FS: disk, Logger: discardLogger}
	require.NoError(t, Repair(t.Context(), options, cause, func(metadata []byte, loss Loss) ([]byte, error) {
		total = Loss{Rows: append(total.Rows, loss.Rows...), Outcomes: append(total.Outcomes, loss.Outcomes...)}
		return metadata, nil
	}))
	e := openEngine(t, options)
	require.NoError(t, e.Scrub(t.Context(), unlimitedRate))
	return e, total
}

// Pebble's size estimates, among others, report damage without the name of the file.
func TestRepairFindsTheTableThatItsCauseDoesNotName(t *testing.T) {
	c := newStoredContent(t)
	file, err := c.disk.Open(c.paths[0])
	require.NoError(t, err)
	var layout *sstable.Layout
	require.NoError(t, readTableFile(t.Context(), file, func(reader *sstable.Reader) (err error) {
		layout, err = reader.Layout()
		return err
	}))
	for _, offset := range []uint64{layout.Index[0].Offset, layout.Data[1].Offset} {
		disk := c.disk.CrashClone(vfs.CrashCloneCfg{})
		rewriteFile(t, disk, c.paths[0], func(content []byte) []byte { content[offset] ^= 1; return content })
		e, loss := repairOnce(t, disk, classifyError(errPebbleCorruption))
		require.Positive(t, c.checkRepaired(t, e, loss))
		require.Empty(t, loss.Outcomes)
	}
}

func TestRepairRebuildsTheExpiryIndexAroundDamagedRows(t *testing.T) {
	disk := vfs.NewMem()
	e := openEngine(t, Options{FS: disk})
	entries := putDeadlines(t, e, 20_000)
	makeCheckpoint(t, e)
	var paths []string
	for _, space := range []keyspace{deadlineKeyspace, rowKeyspace} {
		levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(space.getBounds()))
		require.NoError(t, err)
		paths = append(paths, e.getTablePath(slices.Concat(levels...)[0].BackingSSTNum))
	}
	require.NoError(t, e.Close())
	removeParityFiles(t, disk)
	for _, path := range paths {
		rewriteFile(t, disk, path, flipByte(50))
	}

	e, loss := repairOnce(t, disk, newDamageError(paths[0], errPebbleCorruption))
	actual, lostCount := readExpiryIndex(t, e), 0
	for _, entry := range entries {
		_, key := store.SplitExpiryEntry(entry)
		if slices.ContainsFunc(loss.Rows, func(lost txn.Range) bool { return lost.Contains(key) }) {
			lostCount++
			continue
		}
		_, isFound := slices.BinarySearchFunc(actual, entry, bytes.Compare)
		require.True(t, isFound, "%q is not lost, but has no entry in the expiry index", key)
	}
	require.Positive(t, lostCount)
	require.Less(t, lostCount, len(entries)/10)
}

// flipFormatVersion turns the version in the footer of a table into one with columnar blocks.
func flipFormatVersion(content []byte) []byte {
	content[len(content)-12] ^= 1
	return content
}

func TestTableWithWrongFormatVersionIsRepaired(t *testing.T) {
	c := newStoredContent(t)
	rewriteFile(t, c.disk, c.paths[0], flipFormatVersion)
	e, loss, err := repairUntilIntact(t, c.disk)
	require.NoError(t, err)
	require.Positive(t, c.checkRepaired(t, e, loss))
}
