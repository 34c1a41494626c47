package budget_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/security"
)

// serveEvictedCall ends the reservation of its call at the step in the request's path. That is the state after an
// eviction whose goroutine has not yet aborted the call.
func serveEvictedCall(writer http.ResponseWriter, request *http.Request) {
	charge, call := budget.New(1<<20).NewCharge(), &budget.HTTPCall{}
	reservation := charge.GetReservation()
	call.Begin(writer, request, &charge)
	defer call.End()
	evictAt := func(step string) {
		if request.URL.Path == "/"+step {
			reservation.Release()
		}
	}
	evictAt("first-read")
	_, err := io.ReadFull(call, make([]byte, 1))
	if err == nil {
		evictAt("last-read")
		_, err = io.ReadAll(call)
	}
	if err != nil {
		// Like a gRPC error, this response has no body.
		call.WriteHeader(http.StatusBadRequest)
		return
	}
	evictAt("first-write")
	_, _ = call.Write([]byte("first "))
	evictAt("last-write")
	_, _ = call.Write([]byte("last"))
}

func TestEvictedCallGetsNoIncompleteResponse(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := security.Policy{}.StartServer(listener, http.HandlerFunc(serveEvictedCall))
	defer server.Drain(t.Context())
	for _, usesHTTP2 := range []bool{false, true} {
		protocols := &http.Protocols{}
		protocols.SetHTTP1(!usesHTTP2)
		protocols.SetUnencryptedHTTP2(usesHTTP2)
		client := &http.Client{Transport: &http.Transport{Protocols: protocols}}
		for _, step := range []string{"first-read", "last-read", "first-write", "last-write", "never"} {
			t.Run(fmt.Sprintf("%s over %s", step, protocols), func(t *testing.T) {
				var body []byte
				response, err := client.Post("http://"+listener.Addr().String()+"/"+step, "", strings.NewReader("request"))
				if err == nil {
					defer response.Body.Close()
					body, err = io.ReadAll(response.Body)
				}
				if step == "never" {
					require.NoError(t, err)
					require.Equal(t, "first last", string(body))
				} else {
					require.Error(t, err, "body is %q", body)
				}
			})
		}
		client.CloseIdleConnections()
	}
}
