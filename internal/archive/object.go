package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// An object of an archive is objectPreamble and zstd frames, each with a checksum. They have
// records, each with a uvarint length. The first is the cluster ID and the name of the object.
// A seekable object has a table of its frames before them.

const (
	objectPreamble = "seqkvarc\x01"
	// maxObjectBytes limits the uncompressed size of an object that is read.
	maxObjectBytes = 1 << 30
	// One object for each core is fetched and decoded at a time, within these limits.
	minPrefetchCount, maxPrefetchCount = 6, 24
	// expectedExpansion sizes the buffer of an object, which would otherwise be copied for each frame.
	expectedExpansion = 3
	// maxReadAttempts limits the reads of an object that fails its checksum. A response without a length
	// can be truncated without an error.
	maxReadAttempts = 3
)

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil,
			zstd.WithDecoderMaxMemory(maxObjectBytes), zstd.WithDecoderConcurrency(getPrefetchCount()))
		return decompressor
	})
)

func getPrefetchCount() int {
	return min(max(runtime.GOMAXPROCS(0), minPrefetchCount), maxPrefetchCount)
}

// repository reads and writes the objects of one cluster.
type repository struct {
	objects   objectstore.Store
	clusterID string
}

func (r *repository) getLabel(name string) []byte { return []byte(r.clusterID + "/" + name) }

// appendMessage appends message as one record.
func appendMessage(records []byte, message wire.Message) ([]byte, error) {
	size := message.SizeVT()
	records = slices.Grow(binary.AppendUvarint(records, uint64(size)), size)
	_, err := message.MarshalToSizedBufferVT(records[len(records) : len(records)+size])
	return records[:len(records)+size], err
}

func (r *repository) encodeObject(name string, records []byte) []byte {
	content := slices.Concat(txn.AppendBytes(nil, r.getLabel(name)), records)
	return getCompressor().EncodeAll(content, append(make([]byte, 0, len(content)*2/3), objectPreamble...))
}

func (r *repository) putRecords(ctx context.Context, name string, records []byte) error {
	return r.putObject(ctx, name, r.encodeObject(name, records))
}

func (r *repository) putObject(ctx context.Context, name string, data []byte) error {
	return recordWrite(name, data, r.objects.Put(ctx, name, data))
}

// recordWrite counts data if err, the result of its write, is nil, and otherwise adds name to err.
func recordWrite(name string, data []byte, err error) error {
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	writtenBytes.Add(float64(len(data)))
	return nil
}

func newDamageError(name string, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause)
}

// loadObject returns the first record of an object and the encoding of the others.
func loadObject(ctx context.Context, objects objectstore.Store, name string) (label, records []byte, err error) {
	for range maxReadAttempts {
		var data []byte
		if data, err = objects.Get(ctx, name); errors.Is(err, fs.ErrNotExist) {
			return nil, nil, newDamageError(name, fs.ErrNotExist)
		} else if err != nil {
			return nil, nil, fmt.Errorf("read %s: %w", name, err)
		}
		if label, records, err = decodeObject(data); err == nil {
			return label, records, nil
		}
	}
	return nil, nil, newDamageError(name, err)
}

func decodeObject(data []byte) (label, records []byte, err error) {
	compressed, hasPreamble := bytes.CutPrefix(data, []byte(objectPreamble))
	if !hasPreamble || len(compressed) == 0 {
		return nil, nil, fmt.Errorf("it starts with %.9q, expected %q and a frame", data, objectPreamble)
	}
	content, previousLength := make([]byte, 0, min(len(compressed)*expectedExpansion, 2*defaultPartBytes)), 0
	for _, frame := range seekable.SplitFrames(compressed) {
		// The decoder would grow the buffer by only one frame at a time.
		content, previousLength = slices.Grow(content, 2*(len(content)-previousLength)), len(content)
		if content, err = getDecompressor().DecodeAll(frame, content); err != nil {
			return nil, nil, err
		} else if len(content) > maxObjectBytes {
			return nil, nil, fmt.Errorf("it has more than %d bytes", maxObjectBytes)
		}
	}
	reader := txn.NewReader(content)
	label = reader.ReadBytes()
	if seekable.GetTableBytes(compressed) > 0 {
		// The checksums of the frames do not reveal the loss of the last ones.
		frames := seekable.ParseTable(compressed, label)
		if last := len(frames) - 1; last < 0 || frames[last].Offset+frames[last].Length != int64(len(compressed)) ||
			slices.ContainsFunc(frames, func(frame seekable.Frame) bool { return !frame.Matches(compressed[frame.Offset:][:frame.Length]) }) {
			return nil, nil, errors.New("its table does not match its frames")
		}
	}
	return label, content[len(content)-reader.Len():], nil
}

// getRecords passes each record of an object to visit, whose error counts as damage.
func (r *repository) getRecords(ctx context.Context, name string, visit func(record []byte) error) error {
	records, err := r.loadContent(ctx, name)
	if err != nil {
		return err
	}
	return visitRecords(name, records, visit)
}

// loadContent returns the encoded records of an object.
func (r *repository) loadContent(ctx context.Context, name string) ([]byte, error) {
	label, records, err := loadObject(ctx, r.objects, name)
	if err == nil && !bytes.Equal(label, r.getLabel(name)) {
		return nil, newDamageError(name, fmt.Errorf("it was written as %.200q", label))
	}
	return records, err
}

// loadRecords returns the records of an object.
func (r *repository) loadRecords(ctx context.Context, name string) (records [][]byte, err error) {
	err = r.getRecords(ctx, name, func(record []byte) error { records = append(records, record); return nil })
	return records, err
}

// visitRecords is getRecords for the decoded records of the object with name.
func visitRecords(name string, records []byte, visit func(record []byte) error) error {
	reader := txn.NewReader(records)
	for reader.Len() > 0 {
		record := reader.ReadBytes()
		if reader.Failed() {
			return newDamageError(name, errors.New("a record is truncated"))
		}
		if err := visit(record); err != nil {
			return newDamageError(name, err)
		}
	}
	return nil
}

func (r *repository) putJSON(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return r.putRecords(ctx, name, txn.AppendBytes(nil, encoded))
}

func (r *repository) getJSON(ctx context.Context, name string, value any) error {
	return r.getRecords(ctx, name, func(record []byte) error { return json.Unmarshal(record, value) })
}

// visitInOrder loads getPrefetchCount of keys at a time, and passes the results to visit in order.
func visitInOrder[Key, Value any](
	ctx context.Context, keys []Key, load func(context.Context, Key) (Value, error), visit func(Key, Value) error,
) error {
	return visitInOrderBy(ctx, keys, getPrefetchCount(), load, visit)
}

// visitInOrderBy is visitInOrder for concurrency keys at a time.
func visitInOrderBy[Key, Value any](
	ctx context.Context, keys []Key, concurrency int, load func(context.Context, Key) (Value, error), visit func(Key, Value) error,
) error {
	type result struct {
		value Value
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan result
	for index, key := range keys {
		for len(pending) < min(concurrency, len(keys)-index) {
			next, loaded := keys[index+len(pending)], make(chan result, 1)
			pending = append(pending, loaded)
			go func() {
				value, err := load(ctx, next)
				loaded <- result{value, err}
			}()
		}
		first := <-pending[0]
		pending = pending[1:]
		if err := errors.Join(ctx.Err(), first.err); err != nil {
			return err
		}
		if err := visit(key, first.value); err != nil {
			return err
		}
	}
	return nil
}
