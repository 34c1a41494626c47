// Package s3test has an S3 server in memory whose requests a test can make fail.
package s3test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// pageSize is the number of names in one page of a listing.
const pageSize = 4

// Fault is how the server answers one request.
type Fault int

const (
	None Fault = iota
	// Stall never responds.
	Stall
	// StallBody sends half of the body, and then nothing.
	StallBody
	// Truncate closes the connection after half of the body.
	Truncate
	// TruncateWithoutLength is Truncate for a response without Content-Length, which looks complete.
	TruncateWithoutLength
	// Unavailable responds with status 503.
	Unavailable
	// Deny responds with status 403.
	Deny
	// ProxyPage responds with status 200 and an HTML page, and does not apply the request.
	ProxyPage
	// ProxyNotFound responds with status 404 and plain text.
	ProxyNotFound
	// Delay responds with status 504, and applies the request in ApplyDelayedRequests.
	Delay
	// Conflict responds with status 409, as S3 does to a conditional write while another write of the key is in progress.
	Conflict
)

// MethodList stands for a GET of the bucket.
const MethodList = "LIST"

// FaultSelector chooses the fault of a request. For MethodList, key is the prefix.
type FaultSelector func(method, key string) Fault

type version struct {
	id             string
	data           []byte
	isDeleteMarker bool
}

// Server has one versioned bucket of any name. It checks no signature.
type Server struct {
	URL string
	// IgnoresConditions makes every PUT unconditional.
	IgnoresConditions atomic.Bool

	selectFault atomic.Pointer[FaultSelector]
	mutex       sync.Mutex
	objects     map[string][]version
	putCount    int
	delayed     []func()
}

// StartServer returns a server on loopback that stops when t ends.
func StartServer(t testing.TB) *Server {
	s := &Server{objects: map[string][]version{}}
	s.SetFaults(func(string, string) Fault { return None })
	server := httptest.NewServer(http.HandlerFunc(s.serveRequest))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	s.URL = server.URL
	return s
}

// SetFaults applies selectFault to all further requests.
func (s *Server) SetFaults(selectFault FaultSelector) { s.selectFault.Store(&selectFault) }

// CountVersions returns the number of stored versions of key.
func (s *Server) CountVersions(key string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.objects[key])
}

// AddDeleteMarker deletes key but keeps it in listings, as SeaweedFS does with an object that precedes the versioning.
func (s *Server) AddDeleteMarker(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putCount++
	s.objects[key] = append(s.objects[key], version{id: strconv.Itoa(s.putCount), isDeleteMarker: true})
}

// ApplyDelayedRequests applies the requests that have got Delay since the last call, and returns their number.
func (s *Server) ApplyDelayedRequests() int {
	s.mutex.Lock()
	delayed := s.delayed
	s.delayed = nil
	s.mutex.Unlock()
	for _, apply := range delayed {
		apply()
	}
	return len(delayed)
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	method := request.Method
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	if key == "" {
		method, key = MethodList, request.URL.Query().Get("prefix")
	}
	content, err := io.ReadAll(request.Body)
	if err == nil && request.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		content, err = io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(content)))
	}
	fault := (*s.selectFault.Load())(method, key)
	switch {
	case err != nil || fault == Unavailable:
		writer.WriteHeader(http.StatusServiceUnavailable)
	case fault == Deny:
		writer.WriteHeader(http.StatusForbidden)
	case fault == Conflict:
		writeResponse(writer, request, None, http.StatusConflict, []byte("<Error><Code>ConditionalRequestConflict</Code></Error>"))
	case fault == ProxyPage:
		writeResponse(writer, request, None, http.StatusOK, []byte("<html><body>Maintenance</body></html>"))
	case fault == ProxyNotFound:
		http.NotFound(writer, request)
	case fault == Delay:
		clone := request.Clone(request.Context())
		s.mutex.Lock()
		s.delayed = append(s.delayed, func() { s.applyRequest(http.Header{}, clone, method, key, content) })
		s.mutex.Unlock()
		writer.WriteHeader(http.StatusGatewayTimeout)
	case fault == Stall:
		<-request.Context().Done()
	default:
		status, body := s.applyRequest(writer.Header(), request, method, key, content)
		writeResponse(writer, request, fault, status, body)
	}
}

func writeResponse(writer http.ResponseWriter, request *http.Request, fault Fault, status int, body []byte) {
	writer.Header().Set("Last-Modified", "Fri, 08 Jan 2027 00:00:00 GMT")
	if fault != TruncateWithoutLength {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	if fault != None {
		body = body[:len(body)/2]
	}
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
	if fault == StallBody && len(body) > 0 && request.Method != http.MethodHead {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}
}

func (s *Server) applyRequest(
	header http.Header, request *http.Request, method, key string, content []byte,
) (status int, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query, versions := request.URL.Query(), s.objects[key]
	switch method {
	case MethodList:
		if query.Has("versions") {
			return http.StatusOK, s.formatVersions(key)
		}
		return http.StatusOK, s.formatPage(key, max(query.Get("start-after"), query.Get("continuation-token")))
	case http.MethodPut:
		if !s.IgnoresConditions.Load() && !isConditionMet(request.Header, versions) {
			return http.StatusPreconditionFailed, nil
		}
		s.putCount++
		s.objects[key] = append(versions, version{id: strconv.Itoa(s.putCount), data: content})
		header.Set("X-Amz-Version-Id", strconv.Itoa(s.putCount))
		header.Set("ETag", strconv.Quote(strconv.Itoa(s.putCount)))
		return http.StatusOK, nil
	case http.MethodDelete:
		id := query.Get("versionId")
		s.objects[key] = slices.DeleteFunc(versions, func(v version) bool { return id == "" || v.id == id })
		return http.StatusNoContent, nil
	}
	if id := query.Get("versionId"); id != "" {
		versions = slices.DeleteFunc(slices.Clone(versions), func(v version) bool { return v.id != id })
	}
	if len(versions) == 0 || versions[len(versions)-1].isDeleteMarker {
		return http.StatusNotFound, []byte("<Error><Code>NoSuchKey</Code></Error>")
	}
	header.Set("ETag", strconv.Quote(versions[len(versions)-1].id))
	data, first, last := versions[len(versions)-1].data, 0, 0
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return http.StatusOK, data
	} else if first >= len(data) {
		return http.StatusRequestedRangeNotSatisfiable, []byte("<Error><Code>InvalidRange</Code></Error>")
	}
	last = min(last, len(data)-1)
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(data)))
	return http.StatusPartialContent, data[first : last+1]
}

func isConditionMet(header http.Header, versions []version) bool {
	if expected := header.Get("If-Match"); expected != "" {
		return len(versions) > 0 && expected == strconv.Quote(versions[len(versions)-1].id)
	}
	return header.Get("If-None-Match") != "*" || len(versions) == 0
}

func (s *Server) formatPage(prefix, startAfter string) []byte {
	type entry struct{ Key string }
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []entry
		IsTruncated           bool
		NextContinuationToken string
	}
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		if key <= startAfter || !strings.HasPrefix(key, prefix) || len(s.objects[key]) == 0 {
			continue
		} else if len(page.Contents) == pageSize {
			page.IsTruncated, page.NextContinuationToken = true, page.Contents[pageSize-1].Key
			break
		}
		page.Contents = append(page.Contents, entry{key})
	}
	// The type has no field that fails to marshal.
	encoded, _ := xml.Marshal(page)
	return encoded
}

func (s *Server) formatVersions(prefix string) []byte {
	type entry struct {
		Key       string
		VersionID string `xml:"VersionId"`
		IsLatest  bool
	}
	var page struct {
		XMLName               xml.Name `xml:"ListVersionsResult"`
		DeleteMarker, Version []entry
	}
	for key, versions := range s.objects {
		for index, v := range versions {
			if !strings.HasPrefix(key, prefix) {
				continue
			} else if listed := (entry{key, v.id, index == len(versions)-1}); v.isDeleteMarker {
				page.DeleteMarker = append(page.DeleteMarker, listed)
			} else {
				page.Version = append(page.Version, listed)
			}
		}
	}
	encoded, _ := xml.Marshal(page)
	return encoded
}

// ListData returns the content of every version of every object.
func (s *Server) ListData() (contents [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, versions := range s.objects {
		for _, v := range versions {
			contents = append(contents, v.data)
		}
	}
	return contents
}
