package grpc

import (
	"compress/gzip"
	"compress/zlib"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
)

// maxDecompressedBytes exceeds the request limit of every method with withCompressedRequests. connect decompresses
// the rest of a larger request only to report its size.
const maxDecompressedBytes = 2 * max(maxMetadataRequestBytes, maxWatchRequestBytes)

// withCompressedRequests accepts deflate and gzip, and compresses no response. It is for methods
// whose requests are too small to need a charge.
var withCompressedRequests = connect.WithHandlerOptions(
	connect.WithCompression("deflate",
		func() connect.Decompressor { return &limitedDecompressor[io.ReadCloser]{newReader: zlib.NewReader} },
		func() connect.Compressor { return zlib.NewWriter(nil) }),
	connect.WithCompression("gzip",
		func() connect.Decompressor { return &limitedDecompressor[*gzip.Reader]{newReader: gzip.NewReader} },
		func() connect.Compressor { return gzip.NewWriter(nil) }),
	connect.WithCompressMinBytes(math.MaxInt))

// limitedDecompressor is a connect.Decompressor that fails after maxDecompressedBytes.
type limitedDecompressor[Reader io.ReadCloser] struct {
	io.ReadCloser
	newReader func(io.Reader) (Reader, error)
}

func (d *limitedDecompressor[Reader]) Reset(input io.Reader) error {
	reader, err := d.newReader(input)
	d.ReadCloser = http.MaxBytesReader(nil, reader, maxDecompressedBytes)
	return err
}
