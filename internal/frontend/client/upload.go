package client

import (
	"sync/atomic"
	"time"
)

const (
	minLargeRequestBytes = 32 << 10
	// slowUploadTime is the longest attempt of a call whose timeout doubles.
	slowUploadTime = 4 * firstAttemptTimeout
)

// uploadHistory tells which requests need the whole timeout of a call for one attempt. A node is silent during an
// upload, whose progress the buffers of kernels and proxies hide. See journal/bugs/slow-upload.md.
type uploadHistory struct {
	// slowRequestBytes is the size of the last slow request, or 0 if a similar one has been fast since.
	slowRequestBytes atomic.Int64
}

func (h *uploadHistory) isSlow(requestBytes int64) bool {
	slowBytes := h.slowRequestBytes.Load()
	return slowBytes > 0 && 2*requestBytes >= slowBytes
}

func (h *uploadHistory) recordCall(requestBytes int64, startTime time.Time) {
	if requestBytes >= minLargeRequestBytes && time.Since(startTime) >= slowUploadTime {
		h.slowRequestBytes.Store(requestBytes)
	} else if h.isSlow(requestBytes) {
		h.slowRequestBytes.Store(0)
	}
}
