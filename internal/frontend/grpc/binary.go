package grpc

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// prefixBytes is the compression flag and the length that precede a gRPC message.
	prefixBytes = 5
	// smallBufferBytes is the size of a pooled response buffer, and the largest initial one of a request.
	smallBufferBytes = budget.StepBytes
	// decompressorBytes is about the memory of a decompressor.
	decompressorBytes = 48 << 10
)

var okStatus = []string{"0"}

// responseBuffers has buffers for the responses of at most smallBufferBytes.
var responseBuffers = sync.Pool{New: func() any { return new([smallBufferBytes]byte) }}

// isBinaryGRPC reports whether request is what gRPC libraries send.
func isBinaryGRPC(request *http.Request) bool {
	contentType := request.Header.Get("Content-Type")
	return request.ProtoMajor == 2 && (contentType == "application/grpc" || contentType == "application/grpc+proto")
}

// serveBinaryGRPC serves a unary call without connect, which flushes between the message and the trailers
// and has no reason in the errors of its limits. Grpc-Timeout ends no call: a client cancels at its deadline.
func serveBinaryGRPC(writer *httpCall, request *http.Request, method frontend.Method) {
	data, err := readMessage(writer, request.Header, &writer.Charge)
	if err != nil {
		writeError(writer, request, method.CountError(err))
		return
	}
	ctx := request.Context()
	if method == frontend.MethodCommit {
		if timeout := parseTimeout(request.Header.Get("Grpc-Timeout")); timeout > 0 {
			ctx = txn.WithCallerTimeout(ctx, timeout)
		}
	}
	response, err := writer.ServeProto(ctx, data)
	if err != nil {
		writeError(writer, request, err)
		return
	}
	var encoded []byte
	if size := prefixBytes + response.SizeVT(); size <= smallBufferBytes {
		buffer := responseBuffers.Get().(*[smallBufferBytes]byte)
		defer responseBuffers.Put(buffer)
		encoded = buffer[:size]
	} else {
		encoded = make([]byte, size)
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-prefixBytes))
	_, _ = response.MarshalToSizedBufferVT(encoded[prefixBytes:])
	header := writer.Header()
	header["Content-Type"], header[http.TrailerPrefix+"Grpc-Status"] = request.Header["Content-Type"][:1], okStatus
	_, _ = writer.Write(encoded)
}

// timeoutUnits lacks minutes and hours, because a job's pause is far shorter.
var timeoutUnits = map[byte]time.Duration{'n': time.Nanosecond, 'u': time.Microsecond, 'm': time.Millisecond, 'S': time.Second}

// parseTimeout returns the value of a Grpc-Timeout header, or 0 unless it is a number with one of timeoutUnits.
func parseTimeout(header string) time.Duration {
	if header == "" {
		return 0
	}
	count, err := strconv.ParseUint(header[:len(header)-1], 10, 32)
	if err != nil {
		return 0
	}
	return time.Duration(count) * timeoutUnits[header[len(header)-1]]
}

// readMessage returns the only message of body, decompressed.
func readMessage(body io.Reader, header http.Header, charge *budget.Charge) ([]byte, error) {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(body, prefix[:]); err != nil {
		return nil, newBodyError(err)
	}
	isCompressed, size := prefix[0] != 0, int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > frontend.MaxRequestBytes {
		return nil, frontend.ErrRequestTooLarge
	}
	// The further byte detects a second message.
	data, err := readCharged(body, charge, size+1)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != size {
		return nil, txn.ErrInvalidArgument.Withf(
			"request body is not one gRPC message of the %d bytes that it declares",
			size,
		)
	}
	if !isCompressed {
		return data, nil
	}
	return decompress(data, header.Get("Grpc-Encoding"), charge)
}

func decompress(data []byte, encoding string, charge *budget.Charge) ([]byte, error) {
	err := charge.Add(decompressorBytes)
	if err != nil {
		return nil, err
	}
	var decompressor io.Reader
	switch encoding {
	case "gzip":
		decompressor, err = gzip.NewReader(bytes.NewReader(data))
	case "deflate":
		decompressor, err = zlib.NewReader(bytes.NewReader(data))
	default:
		return nil, txn.ErrInvalidArgument.Withf("header Grpc-Encoding is %.64q, expected gzip or deflate", encoding)
	}
	if err != nil {
		return nil, newBodyError(err)
	}
	if data, err = readCharged(decompressor, charge, frontend.MaxRequestBytes+1); len(data) > frontend.MaxRequestBytes {
		return nil, frontend.ErrRequestTooLarge
	}
	return data, err
}

// readCharged reads until the end of reader or until it has limit bytes. Its buffer grows with the bytes
// that have arrived, which it charges.
func readCharged(reader io.Reader, charge *budget.Charge, limit int64) ([]byte, error) {
	data := make([]byte, 0, min(limit, smallBufferBytes))
	for int64(len(data)) < limit {
		if len(data) == cap(data) {
			data = append(make([]byte, 0, min(limit, 2*int64(len(data)))), data...)
		}
		count, err := reader.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		if limitErr := charge.Add(count); limitErr != nil {
			return nil, limitErr
		}
		if err == io.EOF {
			break
		}
		if err != nil {
			return nil, newBodyError(err)
		}
	}
	return data, nil
}

func newBodyError(cause error) error {
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return txn.ErrDeadlineExceeded.Withf("request body did not arrive in time")
	}
	return txn.ErrInvalidArgument.Withf("cannot read the gRPC message of the request: %.300s", cause.Error())
}
