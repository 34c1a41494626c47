package archive

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The first frame of a seekable object has its label. The others are:
//
//	part of a base: one page, with its first key
//	file of postings: one block, with the key and the version of its first posting
//	segment: about segmentFrameBytes. Each but the first begins at an event, and has its version. Its key is the time
//	of that event and the remaining length of its batch, as uvarints.

const (
	segmentFrameBytes = 64 << 10
	// These are field numbers of pb.ChangeBatch.
	batchTimeField, batchEventsField = 4, 7
)

func (r *repository) newFrames(name string) *seekable.Builder {
	frames := &seekable.Builder{}
	addFrame(frames, nil, 0, txn.AppendBytes(nil, r.getLabel(name)))
	return frames
}

func addFrame(frames *seekable.Builder, key []byte, version uint64, content []byte) {
	frames.Add(key, version, getCompressor().EncodeAll(content, make([]byte, 0, len(content))))
}

func (r *repository) finishFrames(name string, frames *seekable.Builder) []byte {
	return frames.AppendTo([]byte(objectPreamble), r.getLabel(name))
}

// encodeSegment is encodeObject with a table. records must come from appendMessage.
func (r *repository) encodeSegment(name string, records []byte) []byte {
	frames := r.newFrames(name)
	var key []byte
	var version, commitTime uint64
	frameStart := 0
	for reader := txn.NewReader(records); reader.Len() > 0; {
		for fields := reader.ReadBytes(); len(fields) > 0; {
			number, _, tagLength := protowire.ConsumeTag(fields)
			_, _, length := protowire.ConsumeField(fields)
			offset := len(records) - reader.Len() - len(fields)
			if number == batchTimeField {
				commitTime, _ = protowire.ConsumeVarint(fields[tagLength:])
			} else if number == batchEventsField && offset-frameStart >= segmentFrameBytes {
				addFrame(frames, key, version, records[frameStart:offset])
				encoded, _ := protowire.ConsumeBytes(fields[tagLength:])
				key = binary.AppendUvarint(binary.AppendUvarint(key[:0], commitTime), uint64(len(fields)))
				frameStart, version = offset, archivedEvent{encoded: encoded}.getVersion()
			}
			fields = fields[length:]
		}
	}
	addFrame(frames, key, version, records[frameStart:])
	return r.finishFrames(name, frames)
}

// parseSegmentKey returns zeros for the first frame of a segment.
func parseSegmentKey(frame seekable.Frame) (commitTime int64, remainingBytes uint64) {
	reader := txn.NewReader(frame.Key)
	return int64(reader.ReadUvarint()), reader.ReadUvarint()
}

// archivedEvent is an encoded txn.Event in a segment.
type archivedEvent struct {
	encoded []byte
	// batch is nil if the frame has only a part of it.
	batch *pb.ChangeBatch
}

func (e archivedEvent) getVersion() uint64 {
	version, _ := binary.Uvarint(e.encoded)
	return version
}

// decodeInto overwrites event, which then aliases the frame.
func (e archivedEvent) decodeInto(event *txn.Event) error {
	err := event.Decode(e.encoded)
	if e.batch != nil {
		// Below cluster version 5, whose segments have one frame, an event is dated by the expiry clock.
		event.CommitTime, event.ExpiryClockLag = e.batch.Time, e.batch.GetExpiryClockLag()
	}
	return err
}

// decodeCopy returns an event that does not alias the frame.
func (e archivedEvent) decodeCopy() (*txn.Event, error) {
	event := &txn.Event{}
	e.encoded = bytes.Clone(e.encoded)
	return event, e.decodeInto(event)
}

// visitFrameEvents passes visit the events in content, which is that of frame. A part of a batch is a valid message too.
func visitFrameEvents(frame seekable.Frame, content []byte, visit func(archivedEvent) error) error {
	_, length := parseSegmentKey(frame)
	reader, batch := txn.NewReader(content), &pb.ChangeBatch{}
	for isContinued := true; reader.Len() > 0; isContinued, length = false, reader.ReadUvarint() {
		event := archivedEvent{batch: batch}
		if isContinued || length > uint64(reader.Len()) {
			event.batch = nil
		}
		*batch = pb.ChangeBatch{Events: batch.Events[:0], Outcomes: batch.Outcomes[:0]}
		if err := batch.UnmarshalVTUnsafe(reader.ReadFixed(min(length, uint64(reader.Len())))); err != nil {
			return err
		}
		for _, event.encoded = range batch.Events {
			if err := visit(event); err != nil {
				return err
			}
		}
	}
	return nil
}

// getPostingCompressor also encodes data that has no repetitions, such as hexadecimal IDs.
var getPostingCompressor = sync.OnceValue(func() *zstd.Encoder {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true))
	return compressor
})

// addPostingFrame adds block unless it is empty. Its entry in the table covers one zstd frame for each column.
func addPostingFrame(frames *seekable.Builder, block []byte) {
	var reader postings.Reader
	if reader.Reset(block); reader.Next() {
		compressed := make([]byte, 0, len(block))
		for _, column := range postings.SplitColumns(txn.AppendBytes(nil, block), block) {
			compressed = getPostingCompressor().EncodeAll(column, compressed)
		}
		frames.Add(reader.Key, reader.Version, compressed)
	}
}

// reencodeObject returns the object that replaces previous. It has a table if that had one.
func (r *repository) reencodeObject(name string, previous, records []byte) ([]byte, error) {
	if seekable.GetTableBytes(previous[len(objectPreamble):]) == 0 {
		return r.encodeObject(name, records), nil
	} else if strings.HasPrefix(name, logDirectory) {
		return r.encodeSegment(name, records), nil
	}
	frames := r.newFrames(name)
	err := visitRecords(name, records, func(record []byte) error {
		if isPostingFile(name) {
			addPostingFrame(frames, record)
			return nil
		}
		var page pb.Dump
		err := page.UnmarshalVTUnsafe(record)
		if len(page.Rows) > 0 {
			addFrame(frames, page.Rows[0].Key, 0, txn.AppendBytes(nil, record))
		}
		return err
	})
	return r.finishFrames(name, frames), err
}
