package wal

// imageSalt is the salt of every Image.
const imageSalt = 1

// Image is the bytes of one segment in memory, for a simulated disk. It uses the same encoder,
// decoder and replay as the files. Cutting it to any length models lost writes.
type Image []byte

// AppendBatch appends one batch and sets the locations in writes. Load must have been called.
func (m *Image) AppendBatch(writes []Write, state State) {
	*m = appendBatch(*m, &segment{segmentHeader: segmentHeader{salt: imageSalt}}, writes, state)
}

// Load cuts m to its complete batches and returns their log, or nil if they are not a complete log.
func (m *Image) Load() (*Contents, error) {
	*m = append(*m, make([]byte, max(0, segmentHeaderBytes-len(*m)))...)
	scanned := &scannedSegment{segment: &segment{segmentHeader: segmentHeader{salt: imageSalt}}}
	if err := scanned.scanRecords(*m); err != nil {
		return nil, err
	}
	*m = (*m)[:scanned.length]
	var replay logReplay
	replay.applySegment(scanned)
	if !replay.isComplete() {
		return nil, nil
	}
	return replay.getContents()
}

// ReadEntry is Location.ReadEntry for a location in m.
func (m *Image) ReadEntry(stored Location, index, term uint64) ([]byte, error) {
	return decodeEntry((*m)[stored.offset:], imageSalt, index, term)
}
