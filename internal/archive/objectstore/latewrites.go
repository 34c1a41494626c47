package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/minio/minio-go/v7"
)

// A PUT cannot be withdrawn, so a bucket may execute it after its sender has given up, until its signature expires.

const (
	// RequestLifetime is the time after its signing for which S3 accepts a request.
	RequestLifetime = 15 * time.Minute
	// probeName is an empty object on which the conditions of writes are tested.
	probeName = "probe"
)

var errSignedTooLate = errors.New("the request was signed after the deadline of its registration")

// WriteTracker is told of the requests of CreateObject and Store.Replace that could undo a later Replace in a bucket.
type WriteTracker interface {
	// RegisterWrite precedes each attempt, which is sent only if it is signed by signingDeadline.
	RegisterWrite(ctx context.Context) (signingDeadline time.Time, err error)
	// RecordUnansweredWrite reports that an attempt can take effect for another RequestLifetime. absentName is empty,
	// or the object whose absence is the condition of the attempt.
	RecordUnansweredWrite(absentName string)
	// WithdrawUnansweredWrites forgets the attempts that were recorded for absentName, which now exists, if
	// enforcesConditions returns true. It calls that only if there are any.
	WithdrawUnansweredWrites(absentName string, enforcesConditions func() bool)
	// IsObjectRetained reports whether the object of CreateObject, if it exists, stays for another RequestLifetime.
	// A deletion makes the condition of an unanswered attempt true again.
	IsObjectRetained() bool
}

type (
	trackerKey  struct{}
	putStateKey struct{}
)

// WithWriteTracker returns a context whose writes are reported to tracker, which may be nil.
func WithWriteTracker(ctx context.Context, tracker WriteTracker) context.Context {
	return context.WithValue(ctx, trackerKey{}, tracker)
}

// putState is shared with the transport, because the S3 client signs and repeats requests by itself.
type putState struct {
	signingDeadline time.Time
	isUnanswered    bool
}

// sendTracked sends request, and applies the putState of its context.
func sendTracked(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	state, isTracked := request.Context().Value(putStateKey{}).(*putState)
	if !isTracked || request.Method != http.MethodPut {
		return transport.RoundTrip(request)
	} else if time.Now().After(state.signingDeadline) {
		return nil, errSignedTooLate
	}
	isConnected := false
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected = true }}
	response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	// A server error may be that of a proxy that has forwarded the request.
	if isConnected && (err != nil ||
		(response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusNotImplemented)) {
		state.isUnanswered = true
	}
	return response, err
}

// DetectUnansweredPuts calls write, which must not use a WriteTracker. It reports whether one of its PUTs can take effect
// for another RequestLifetime.
func DetectUnansweredPuts(ctx context.Context, write func(context.Context) error) (isUnanswered bool, err error) {
	state := putState{signingDeadline: time.Now().Add(RequestLifetime)}
	err = write(context.WithValue(ctx, putStateKey{}, &state))
	return state.isUnanswered, err
}

// putTracked writes an object under the WriteTracker of ctx. checkErr is an error of that or of checkAttempt, which
// precede each attempt in this order.
func (b *bucket) putTracked(
	ctx context.Context, name string, data []byte, options minio.PutObjectOptions, checkAttempt func() error,
) (checkErr, err error) {
	tracker, isTracked := ctx.Value(trackerKey{}).(WriteTracker)
	var state putState
	err = b.runAttempts(ctx, func(attemptContext context.Context, reportProgress progressFunc) error {
		if isTracked {
			if state.signingDeadline, checkErr = tracker.RegisterWrite(ctx); checkErr != nil {
				return nil
			}
			attemptContext = context.WithValue(attemptContext, putStateKey{}, &state)
			reportProgress()
		}
		if checkErr = checkAttempt(); checkErr != nil {
			return nil
		}
		reportProgress()
		_, err := b.sendObject(attemptContext, name, data, options, reportProgress)
		return err
	})
	var absentName string
	if options.Header().Get("If-None-Match") != "" {
		absentName = name
	}
	isConditionFalse := (absentName != "" || options.Header().Get("If-Match") != "") &&
		checkErr == nil && (err == nil || isPreconditionFailed(err))
	if isTracked && absentName != "" && !tracker.IsObjectRetained() {
		isConditionFalse = false
	}
	if state.isUnanswered && (!isConditionFalse || !b.enforcesConditions(ctx)) {
		tracker.RecordUnansweredWrite(absentName)
	} else if isTracked && isConditionFalse && absentName != "" {
		tracker.WithdrawUnansweredWrites(absentName, func() bool { return b.enforcesConditions(ctx) })
	}
	return checkErr, err
}

func isPreconditionFailed(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed
}

// enforcesConditions reports whether the server has shown that it refuses exactly the writes with a false condition.
func (b *bucket) enforcesConditions(ctx context.Context) bool {
	if result := b.conditionProbeResult.Load(); result != nil {
		return *result
	}
	var ifAbsent, ifOtherTag minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	ifOtherTag.SetMatchETag("0")
	// The first request creates the object, unless it exists.
	for index, options := range []minio.PutObjectOptions{ifAbsent, ifAbsent, ifOtherTag} {
		if _, err := b.putVersion(ctx, probeName, nil, options); err != nil && !isConditionRefused(err) {
			return false
		} else if index > 0 && !isPreconditionFailed(err) {
			b.conditionProbeResult.Store(new(false))
			return false
		}
	}
	// A server that refuses every condition has not created it.
	err := b.CheckExists(ctx, probeName)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		b.conditionProbeResult.Store(new(err == nil))
	}
	return err == nil
}
