package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxAttempts limits the attempts of one call.
const maxAttempts = 5

// retryTiming has the values for the first attempt. Each further attempt doubles them, so that a lost
// request costs little and a slow server still gets enough time.
type retryTiming struct {
	// stallTimeout is the time without progress after which an attempt is canceled.
	stallTimeout time.Duration
	delay        time.Duration
}

var defaultRetryTiming = retryTiming{stallTimeout: 2 * time.Second, delay: 250 * time.Millisecond}

// progressFunc restarts the stall timeout. As an io.Writer and io.Reader it does so for each transferred chunk.
type progressFunc func()

func (f progressFunc) Write(chunk []byte) (int, error) {
	f()
	return len(chunk), nil
}

func (f progressFunc) Read(chunk []byte) (int, error) { return f.Write(chunk) }

// runAttempts calls attempt until it succeeds, the server refuses it, or maxAttempts have failed.
func (b *bucket) runAttempts(ctx context.Context, attempt func(context.Context, progressFunc) error) error {
	for index := 0; ; index++ {
		err := b.runAttempt(ctx, b.timing.stallTimeout<<index, attempt)
		if err == nil || isRefusal(err) || ctx.Err() != nil {
			return err
		} else if index+1 == maxAttempts {
			return fmt.Errorf("%d attempts failed: %w", maxAttempts, err)
		} else if !wakeup.Sleep(ctx, b.timing.delay<<index) {
			return ctx.Err()
		}
	}
}

func (b *bucket) runAttempt(
	ctx context.Context, stallTimeout time.Duration, attempt func(context.Context, progressFunc) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() {
		// What has dropped this connection, such as a firewall, has probably dropped the idle ones too.
		b.transport.CloseIdleConnections()
		cancel(fmt.Errorf("S3 request made no progress for %s", stallTimeout))
	})
	defer timer.Stop()
	err := attempt(ctx, func() { timer.Reset(stallTimeout) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// isRefusal reports whether err is a response that another attempt would get too.
func isRefusal(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch status := response.StatusCode; status {
	case http.StatusNotImplemented:
		return true
	// A conflict is one with another write of the object, which may be an abandoned attempt of the same call.
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusConflict:
		return false
	default:
		return status >= http.StatusBadRequest && status < http.StatusInternalServerError && response.Code != "RequestTimeout"
	}
}
