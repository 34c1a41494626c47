package textfile

import (
	"bufio"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readBytes is the size of one read of the underlying input.
const readBytes = 1 << 20

// NewReader is Decode for a stream, except that it keeps the line ends.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, readBytes), unicode.BOMOverride(transform.Nop))
}
