package api

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxRequestBytes holds the largest valid request, a read of 10,000 keys of 1 KiB, in base64.
	maxRequestBytes = 16 << 20
	// maxBufferedBytes limits the request and response bytes of all calls in progress.
	maxBufferedBytes = 128 << 20
	// The first unchargedBytes of each call do not count, so large calls cannot starve small ones.
	unchargedBytes = 16 << 10
)

var errRequestTooLarge = txn.ErrInvalidArgument.Withf("request body exceeds the limit of %d bytes; a transaction is limited to %d bytes of keys and values",
	maxRequestBytes, txn.MaxTransactionBytes)

// requestBody enforces maxRequestBytes and charges its call's bytes against maxBufferedBytes.
type requestBody struct {
	io.ReadCloser
	serviceBytes *atomic.Int64
	encodeError  func(error) error
	callBytes    int64
	err          error
}

type requestBodyKey struct{}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.ReadCloser.Read(buffer)
	limitErr := b.addBytes(count)
	if b.callBytes > maxRequestBytes {
		limitErr = errRequestTooLarge
	}
	if limitErr != nil {
		b.err = b.encodeError(limitErr)
		return 0, b.err
	}
	return count, err
}

func (b *requestBody) getCharge() int64 { return max(0, b.callBytes-unchargedBytes) }

func (b *requestBody) addBytes(count int) error {
	previousCharge := b.getCharge()
	b.callBytes += int64(count)
	if increase := b.getCharge() - previousCharge; increase > 0 && b.serviceBytes.Add(increase) > maxBufferedBytes {
		return txn.ErrOverloaded.Withf("node is buffering its limit of %d bytes of requests and responses", maxBufferedBytes)
	}
	return nil
}

func (b *requestBody) releaseCharge() {
	if charge := b.getCharge(); charge > 0 {
		b.serviceBytes.Add(-charge)
	}
}

// chargeBytes counts a response of count bytes until the call of ctx has sent it.
func chargeBytes(ctx context.Context, count int) error {
	return ctx.Value(requestBodyKey{}).(*requestBody).addBytes(count)
}
