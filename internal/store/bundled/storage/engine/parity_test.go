package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// listFileNumbers returns the names in directory that have suffix, without it.
func listFileNumbers(t *testing.T, disk vfs.FS, directory, suffix string) (numbers []string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if number, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// removeParityFiles leaves the tables of a closed engine as an earlier release does.
func removeParityFiles(t *testing.T, disk vfs.FS) {
	require.NoError(t, disk.RemoveAll("storage/staging"))
	require.NoError(t, dirsync.Sync(disk, "storage"))
}

func TestParityRestoresExactBytesOrNothing(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, byteCount := range []int{1, sectorBytes, stripeBytes - 1, stripeBytes, stripeBytes + 1, 3*stripeBytes + 5} {
		original := make([]byte, byteCount)
		_, _ = source.Read(original)
		reconstruct := func(damaged []byte) []byte {
			var encoder parityEncoder
			for part := range slices.Chunk(original, 1+random.IntN(3*sectorBytes)) {
				_, _ = encoder.Write(part)
			}
			encoder.finishFile()
			parity := tableParity{stripe: encoder.stripe, hashes: encoder.hashes, tableBytes: byteCount}
			return parity.reconstructTable(bytes.NewReader(damaged))
		}
		for range 20 {
			damaged, offset := bytes.Clone(original), random.IntN(byteCount)
			_, _ = source.Read(damaged[offset:min(byteCount, offset+random.IntN(stripeBytes-sectorBytes))])
			require.True(t, bytes.Equal(original, reconstruct(damaged)), "%d bytes, offset %d", byteCount, offset)
		}
		if byteCount > stripeBytes {
			require.Nil(t, reconstruct(nil))
		} else {
			require.True(t, bytes.Equal(original, reconstruct(nil)))
		}
	}
}

func TestRepairRestoresEveryTableFromItsParity(t *testing.T) {
	c := newStoredContent(t)
	for index, path := range c.paths {
		damages := []func([]byte) []byte{flipByte(0), flipByte(99), flipFormatVersion}
		if index > 0 {
			damages = append(damages, func([]byte) []byte { return nil })
		}
		for _, damage := range damages {
			disk := c.diskWithParity.CrashClone(vfs.CrashCloneCfg{})
			rewriteFile(t, disk, path, damage)
			e, loss, err := repairUntilIntact(t, disk)
			require.NoError(t, err)
			require.Zero(t, loss)
			c.checkRepaired(t, e, loss)
		}
	}
}

func TestRepairIgnoresDamagedParity(t *testing.T) {
	c := newStoredContent(t)
	disk := c.diskWithParity
	number := strings.TrimSuffix(disk.PathBase(c.paths[0]), tableFileSuffix)
	rewriteFile(t, disk, "storage/staging/"+number+parityFileSuffix, flipByte(0))
	// The rewrite of the first table's span finds the second, which it restores.
	rewriteFile(t, disk, c.paths[0], flipByte(0))
	rewriteFile(t, disk, c.paths[1], flipByte(50))
	e, loss := repairOnce(t, disk, newDamageError(c.paths[0], errPebbleCorruption))
	require.Len(t, loss.Rows, 1)
	require.Positive(t, c.checkRepaired(t, e, loss))
}

func TestScrubWritesMissingParity(t *testing.T) {
	c := newStoredContent(t)
	e := openEngine(t, Options{FS: c.disk})
	require.NoError(t, e.Scrub(t.Context(), unlimitedRate))
	require.NoError(t, e.Close())
	rewriteFile(t, c.disk, c.paths[0], flipByte(50))
	e, loss := repairOnce(t, c.disk, newDamageError(c.paths[0], errPebbleCorruption))
	require.Zero(t, loss)
	c.checkRepaired(t, e, loss)
}

func TestParityIsOptionalAndEndsWithItsTable(t *testing.T) {
	var isFailing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, parityFileSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	e := openEngine(t, Options{FS: disk})
	for round := range 3 {
		isFailing.Store(round == 1)
		applyWrites(t, e, makePuts(0, 100, 100)...)
		makeCheckpoint(t, e)
	}
	require.NoError(t, e.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.NoError(t, e.Close())
	require.ElementsMatch(t, listFileNumbers(t, disk, "storage", tableFileSuffix),
		listFileNumbers(t, disk, "storage/staging", parityFileSuffix))
}
