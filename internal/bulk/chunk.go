package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
)

const (
	// A chunk ends after the line with which it reaches chunkBytes or chunkLines.
	chunkBytes = 512 << 10
	// One operation is left for the read of commitPuts.
	chunkLines = seqkv.MaxOperations - 1
	// maxLineBytes has room for the largest key and value with every byte escaped.
	maxLineBytes = 2 << 20
)

// InputError is a line that cannot be imported.
type InputError struct {
	Line  int64
	Cause error
}

func (e *InputError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// chunk is consecutive lines, which become one transaction.
type chunk struct {
	// firstLine counts from 1.
	firstLine, lineCount int64
	text                 []byte
	// inputErr ends the input after lineCount lines.
	inputErr error

	// parsed is closed when puts and the bounds of their keys are set.
	parsed             chan struct{}
	puts               []importedPut
	lowKey, highKey    []byte
	byteCount          int64
	getSortedKeyHashes func() []uint64

	// inFlightCount is the number of chunks in flight, with this one, when it started.
	inFlightCount int
	// finished is closed when commitErr, commitDuration, and the number and size of the puts that were left out, are set.
	finished                      chan struct{}
	commitErr                     error
	commitDuration                time.Duration
	expiredKeyCount, expiredBytes int64
}

// chunkReader divides its input into chunks.
type chunkReader struct {
	input     *bufio.Reader
	lineCount int64
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReaderSize(input, maxLineBytes)}
}

// readLine returns io.EOF only after the last line. The line is valid until the next call.
func (r *chunkReader) readLine() ([]byte, error) {
	line, err := r.input.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, &InputError{r.lineCount + 1, fmt.Errorf("no line feed within %d bytes", maxLineBytes)}
	case err == nil || (errors.Is(err, io.EOF) && len(line) > 0):
		r.lineCount++
		return line, nil
	default:
		return nil, err
	}
}

// readChunk returns a chunk that is not parsed. The last one has an inputErr, which is io.EOF at the end of the input.
func (r *chunkReader) readChunk() *chunk {
	c := &chunk{
		firstLine: r.lineCount + 1, text: make([]byte, 0, chunkBytes+chunkBytes/8),
		parsed: make(chan struct{}), finished: make(chan struct{}),
	}
	for ; len(c.text) < chunkBytes && c.lineCount < chunkLines; c.lineCount++ {
		var line []byte
		if line, c.inputErr = r.readLine(); c.inputErr != nil {
			break
		}
		c.text = append(c.text, line...)
	}
	return c
}

// parse ends c before its first invalid line.
func (c *chunk) parse() {
	defer close(c.parsed)
	c.puts, c.getSortedKeyHashes = make([]importedPut, 0, c.lineCount), sync.OnceValue(c.sortKeyHashes)
	number := c.firstLine - 1
	for line := range bytes.Lines(c.text) {
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		put, err := parseEntry(line)
		if err != nil {
			c.lineCount, c.inputErr = number-c.firstLine, &InputError{number, err}
			break
		}
		if c.lowKey == nil || bytes.Compare(put.Key, c.lowKey) < 0 {
			c.lowKey = put.Key
		}
		if bytes.Compare(put.Key, c.highKey) > 0 {
			c.highKey = put.Key
		}
		c.puts, c.byteCount = append(c.puts, put), c.byteCount+int64(len(put.Key)+len(put.Value))
	}
	c.text = nil
}

func (c *chunk) sortKeyHashes() []uint64 {
	hashes := make([]uint64, len(c.puts))
	for index := range c.puts {
		hashes[index] = xxh3.Hash(c.puts[index].Key)
	}
	slices.Sort(hashes)
	return hashes
}

// mayShareKey is true if c and other, which are parsed, have a key in common, and rarely otherwise.
func (c *chunk) mayShareKey(other *chunk) bool {
	if bytes.Compare(c.highKey, other.lowKey) < 0 || bytes.Compare(other.highKey, c.lowKey) < 0 {
		return false
	}
	for first, second := c.getSortedKeyHashes(), other.getSortedKeyHashes(); len(first) > 0 && len(second) > 0; {
		switch {
		case first[0] < second[0]:
			first = first[1:]
		case first[0] > second[0]:
			second = second[1:]
		default:
			return true
		}
	}
	return false
}
