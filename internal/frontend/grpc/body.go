package grpc

import (
	"io"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
)

// requestBody enforces frontend.MaxRequestBytes and charges the bytes that it reads.
type requestBody struct {
	io.ReadCloser
	method frontend.Method
	charge *budget.Charge
	err    error
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.ReadCloser.Read(buffer)
	limitErr := b.charge.Add(count)
	if b.charge.Bytes > frontend.MaxRequestBytes {
		limitErr = frontend.ErrRequestTooLarge
	}
	if limitErr != nil {
		b.err = convert.EncodeError(b.method.CountError(limitErr))
		return 0, b.err
	}
	return count, err
}
