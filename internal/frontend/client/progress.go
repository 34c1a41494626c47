package client

import (
	"context"
	"io"
	"net/http"
)

type progressKey struct{}

// withProgress returns a context for a request of a progressClient, which calls onProgress for each part of the
// response body. On a slow link, one message can take longer than a node may be silent.
func withProgress(ctx context.Context, onProgress func(byteCount int)) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// progressClient is a connect.HTTPClient that implements withProgress.
type progressClient struct{ client http.Client }

func newProgressClient(transport *http.Transport) *progressClient {
	return &progressClient{client: http.Client{Transport: transport}}
}

func (c *progressClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.client.Do(request)
	onProgress, ok := request.Context().Value(progressKey{}).(func(int))
	// The error page of a proxy is no progress, and a gRPC error has no body.
	if ok && err == nil && response.StatusCode == http.StatusOK {
		response.Body = &progressBody{ReadCloser: response.Body, onProgress: onProgress}
	}
	return response, err
}

type progressBody struct {
	io.ReadCloser
	onProgress func(byteCount int)
}

func (b *progressBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if count > 0 {
		b.onProgress(count)
	}
	return count, err
}
