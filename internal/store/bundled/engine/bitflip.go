package engine

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/sstable"
	tableblock "github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// A repair loses the whole key span of a damaged block, which for a recent table covers many rows of older ones. The
// block's CRC-32C locates a single flipped bit, so that damage can be undone instead. Other damage passes for it once in
// 65,000 blocks of 8 KiB, so this is only for rows that no peer can supply. See journal/flipped-bit-lost-wide-range.md.

// checksumMaskDelta is what Pebble adds to a rotated CRC before it stores it.
const checksumMaskDelta = 0xa282ead8

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// findFlippedBit returns the bit among byteCount bytes whose flip changes their CRC by syndrome, or a mask of zero.
func findFlippedBit(byteCount int, syndrome uint32) (offset int, mask byte) {
	for mask = 1; mask != 0; mask <<= 1 {
		// A CRC is linear, so a flip changes it by the CRC of that bit and the zeros that follow.
		change := castagnoliTable[mask]
		for offset = byteCount - 1; offset >= 0; offset-- {
			if change == syndrome {
				return offset, mask
			}
			change = castagnoliTable[byte(change)] ^ change>>8
		}
	}
	return 0, 0
}

// correctFlippedBit reports whether the table at path is intact after the correction of one bit in a data block.
func (e *Engine) correctFlippedBit(path string) bool {
	var offset int64
	var corrected []byte
	unlimited := rate.NewLimiter(rate.Inf, 0)
	if err := e.readTable(e.lifetime, path, unlimited, func(reader *sstable.Reader) (err error) {
		offset, corrected, err = e.findCorrection(reader)
		return err
	}); err != nil || corrected == nil {
		return false
	}
	file, err := e.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(corrected, offset)
	if errors.Join(err, file.Sync(), file.Close(), e.verifyTable(e.lifetime, path, unlimited)) != nil {
		return false
	}
	e.options.Logger.Warn("repaired storage by correcting a flipped bit", "path", path, "offset", offset)
	return true
}

// findCorrection returns the right byte at offset of the file, or nil unless one bit explains all damaged data blocks.
func (e *Engine) findCorrection(reader *sstable.Reader) (offset int64, corrected []byte, _ error) {
	layout, err := reader.Layout()
	if err != nil {
		return 0, nil, err
	}
	for _, handle := range layout.Data {
		block := make([]byte, handle.Length+tableblock.TrailerLen)
		if err := reader.BlockReader().Readable().ReadAt(e.lifetime, block, int64(handle.Offset)); err != nil {
			return 0, nil, err
		}
		content, checksum := block[:len(block)-crc32.Size], binary.LittleEndian.Uint32(block[len(block)-crc32.Size:])
		syndrome := crc32.Checksum(content, castagnoliTable) ^ bits.RotateLeft32(checksum-checksumMaskDelta, 15)
		if syndrome == 0 {
			continue
		}
		index, mask := findFlippedBit(len(content), syndrome)
		if mask == 0 || corrected != nil {
			return 0, nil, nil
		}
		offset, corrected = int64(handle.Offset)+int64(index), []byte{content[index] ^ mask}
	}
	return offset, corrected, nil
}
