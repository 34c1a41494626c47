package wire

import (
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// minCompressedBytes is the size below which compression saves no packet.
	minCompressedBytes = 1 << 10
	// Compression must save one part in minSavingDivisor to be worth the decompression.
	minSavingDivisor = 8
)

var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendCompressed appends data as one S2 block. If that saves too little, it returns buffer and false.
// See journal/compression.md.
func AppendCompressed(buffer, data []byte) ([]byte, bool) {
	block := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(block)
	if !compressInto(block, data) {
		return buffer, false
	}
	return append(buffer, *block...), true
}

// compressInto replaces *block by the compressed form of data, and reports whether that saves enough.
func compressInto(block *[]byte, data []byte) bool {
	*block = s2.Encode((*block)[:cap(*block)], data)
	return len(*block) <= len(data)-len(data)/minSavingDivisor
}

// GetDecompressedBytes returns the size of the data in block, or an error if that exceeds maxBytes.
func GetDecompressedBytes(block []byte, maxBytes int) (int, error) {
	size, err := s2.DecodedLen(block)
	if err != nil || size > maxBytes {
		return 0, txn.ErrMalformed.Withf("compressed block of %d bytes has no size of at most %d", len(block), maxBytes)
	}
	return size, nil
}

// AppendDecompressed is the inverse of AppendCompressed, for data of at most maxBytes.
func AppendDecompressed(buffer, block []byte, maxBytes int) ([]byte, error) {
	size, err := GetDecompressedBytes(block, maxBytes)
	if err != nil {
		return nil, err
	}
	result := make([]byte, len(buffer)+size)
	if _, err := s2.Decode(result[copy(result, buffer):], block); err != nil {
		return nil, txn.ErrMalformed.Withf("compressed block of %d bytes is malformed: %v", len(block), err)
	}
	return result, nil
}

// SendCompressed is Send, but compresses the frame if that saves bytes.
func (c *Conn) SendCompressed(frame Frame, message Message) {
	if message.SizeVT() < minCompressedBytes {
		c.Send(frame, message)
		return
	}
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	block := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(block)
	frame.Version = c.Version
	*scratch = AppendFrame((*scratch)[:0], frame, message)
	if compressInto(block, *scratch) {
		c.Send(Frame{Type: TypeCompressed, Body: *block}, nil)
	} else {
		c.Send(frame, message)
	}
}

// decompressFrame returns the frame inside one of TypeCompressed.
func decompressFrame(block []byte) (Frame, error) {
	encoded, err := AppendDecompressed(nil, block, headerBytes+MaxFrameBytes)
	if err != nil {
		return Frame{}, err
	}
	return decodeFrame(encoded)
}
