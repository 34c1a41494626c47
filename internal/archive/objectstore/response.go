package objectstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

// sniffBytes is the most that http.DetectContentType reads.
const sniffBytes = 512

// checkingTransport turns a proxy's own page into a failed request. The S3 client would take one with status 200 for a
// completed write, an empty listing or a damaged object, and one with status 404 for an absent object.
type checkingTransport struct {
	http.RoundTripper
	isSeaweedFS *atomic.Bool
}

func (t checkingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := sendTracked(t.RoundTripper, request)
	if err != nil || (response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotFound) {
		return response, err
	}
	if strings.HasPrefix(response.Header.Get("Server"), "SeaweedFS") {
		t.isSeaweedFS.Store(true)
	}
	// The header is no evidence, because some S3 servers declare empty and XML bodies as text/html.
	body := bufio.NewReaderSize(response.Body, sniffBytes)
	start, err := body.Peek(sniffBytes)
	if err == nil || errors.Is(err, io.EOF) {
		err = checkResponseBody(response.StatusCode, start)
	}
	if err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	return response, nil
}

func checkResponseBody(statusCode int, start []byte) error {
	isForeign := strings.HasPrefix(http.DetectContentType(start), "text/html")
	if statusCode == http.StatusNotFound {
		isForeign = len(start) > 0 && !bytes.Contains(start, []byte("<Error"))
	}
	if isForeign {
		return fmt.Errorf("response with status %d is not from an S3 server: it starts with %.64q", statusCode, start)
	}
	return nil
}
