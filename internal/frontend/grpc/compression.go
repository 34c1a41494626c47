package grpc

import (
	"compress/zlib"
	"io"
	"math"

	"connectrpc.com/connect"
)

// withCompressedRequests accepts deflate besides connect's gzip, and compresses no response. It is for methods
// whose requests are too small to need a charge.
var withCompressedRequests = connect.WithHandlerOptions(
	connect.WithCompression("deflate",
		func() connect.Decompressor { return &zlibReader{} },
		func() connect.Compressor { return zlib.NewWriter(nil) }),
	connect.WithCompressMinBytes(math.MaxInt))

// zlibReader is a connect.Decompressor. Package zlib has no reader without input.
type zlibReader struct{ io.ReadCloser }

func (r *zlibReader) Reset(input io.Reader) (err error) {
	r.ReadCloser, err = zlib.NewReader(input)
	return err
}
