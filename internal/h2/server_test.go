package h2

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var testLimits = Limits{
	MaxStreams:         2,
	MaxHeaderBytes:     4096,
	ReceiveWindowBytes: 128 << 10,
	HandshakeTimeout:   time.Second,
	RequestTimeout:     2 * time.Second,
	ResponseTimeout:    3 * time.Second,
	WriteStallTimeout:  4 * time.Second,
	IdleTimeout:        time.Minute,

	UnauthenticatedStreamRate: 1000,
}

func hasToken(header http.Header) bool { return header.Get("Authorization") != "" }

// testClient speaks raw frames. It must be used in a synctest bubble.
type testClient struct {
	*http2.Framer
	t      *testing.T
	server *Server
	// events describes each frame of a stream, and the end of the connection.
	events chan event
	done   chan struct{}
	// lastStreamIDs has the field of each GOAWAY.
	lastStreamIDs []uint32
}

type event struct {
	streamID uint32
	text     string
	data     []byte
}

func startClient(t *testing.T, handler http.HandlerFunc, settings ...http2.Setting) *testClient {
	server := &Server{Limits: testLimits, HasValidToken: hasToken}
	return connectClient(t, startServer(t, server), handler, settings...)
}

// startServer drains server at the end of the test, after its clients have closed.
func startServer(t *testing.T, server *Server) *Server {
	t.Cleanup(func() {
		server.Drain(t.Context())
		synctest.Wait()
		require.Empty(t, server.slots)
	})
	return server
}

func connectClient(t *testing.T, server *Server, handler http.HandlerFunc, settings ...http2.Setting) *testClient {
	local, remote := net.Pipe()
	c := &testClient{
		Framer: http2.NewFramer(local, local), t: t, server: server,
		events: make(chan event, 1000), done: make(chan struct{}),
	}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(headerTableBytes, nil), true
	go func() {
		defer close(c.done)
		c.server.ServeConn(remote, remote, handler)
	}()
	go c.receiveFrames()
	t.Cleanup(func() {
		_ = local.Close()
		<-c.done
	})
	_, err := io.WriteString(local, http2.ClientPreface)
	require.NoError(t, err)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

func (c *testClient) receiveFrames() {
	for {
		frame, err := c.ReadFrame()
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			c.events <- event{streamID: frame.StreamID, text: frame.Fields[0].Name + " " + frame.Fields[0].Value}
			if frame.StreamEnded() && frame.PseudoValue("status") != "" {
				c.events <- event{streamID: frame.StreamID, text: "end"}
			}
		case *http2.DataFrame:
			text := map[bool]string{false: "data", true: "end"}[frame.StreamEnded()]
			c.events <- event{streamID: frame.StreamID, text: text, data: bytes.Clone(frame.Data())}
		case *http2.RSTStreamFrame:
			c.events <- event{streamID: frame.StreamID, text: "reset " + frame.ErrCode.String()}
		case *http2.GoAwayFrame:
			c.events <- event{text: "goaway " + frame.ErrCode.String()}
			c.lastStreamIDs = append(c.lastStreamIDs, frame.LastStreamID)
		}
		if err != nil {
			c.events <- event{text: "closed"}
			return
		}
	}
}

// sendRequest starts a stream. fields are pairs of a name and a value.
func (c *testClient) sendRequest(streamID uint32, hasBody bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", "/"}, fields...)
	for ; len(fields) > 0; fields = fields[2:] {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndStream: !hasBody, EndHeaders: true,
	}))
}

// requireEvents checks all that has arrived once the server is blocked, and returns its data.
func (c *testClient) requireEvents(streamID uint32, expected ...string) (data []byte) {
	c.t.Helper()
	synctest.Wait()
	var actual []string
	for len(c.events) > 0 {
		next := <-c.events
		require.Contains(c.t, []uint32{0, streamID}, next.streamID, next.text)
		data = append(data, next.data...)
		if len(actual) == 0 || actual[len(actual)-1] != next.text {
			actual = append(actual, next.text)
		}
	}
	require.Equal(c.t, expected, actual)
	return data
}

func runInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	if body, err := io.ReadAll(request.Body); err != nil {
		writer.WriteHeader(http.StatusBadRequest)
	} else {
		_, _ = writer.Write(body)
	}
}

func waitForCancellation(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestResponseObeysFlowControl(t *testing.T) {
	body := bytes.Repeat([]byte("0123456789"), 10_000)
	handler := func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(body)
		writer.Header().Set(http.TrailerPrefix+"Checksum", "7")
	}
	runInBubble(t, "windows", func(t *testing.T) {
		c := startClient(t, handler, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
		c.sendRequest(1, false)
		require.Equal(t, body[:10], c.requireEvents(1, ":status 200", "data"))
		require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 25}))
		require.Equal(t, body[10:25], c.requireEvents(1, "data"))
		require.NoError(t, c.WriteWindowUpdate(1, 1<<20))
		require.Equal(t, body[25:initialWindowBytes], c.requireEvents(1, "data"))
		require.NoError(t, c.WriteWindowUpdate(0, 1<<20))
		require.Equal(t, body[initialWindowBytes:], c.requireEvents(1, "data", "checksum 7"))
	})
	runInBubble(t, "timeout", func(t *testing.T) {
		c := startClient(t, handler)
		c.sendRequest(1, false)
		time.Sleep(testLimits.ResponseTimeout)
		c.requireEvents(1, ":status 200", "data", "reset CANCEL")
	})
}

func TestRequestBodyIsBounded(t *testing.T) {
	chunk := make([]byte, maxFrameBytes)
	runInBubble(t, "unread bytes", func(t *testing.T) {
		c := startClient(t, waitForCancellation)
		c.sendRequest(1, true)
		for range testLimits.ReceiveWindowBytes / maxFrameBytes {
			require.NoError(t, c.WriteData(1, false, chunk))
		}
		c.requireEvents(1)
		require.NoError(t, c.WriteData(1, false, chunk[:1]))
		c.requireEvents(1, "goaway FLOW_CONTROL_ERROR", "closed")
	})
	runInBubble(t, "discarded bytes return to the window", func(t *testing.T) {
		c := startClient(t, waitForCancellation)
		for streamID := uint32(1); streamID < 100; streamID += 2 {
			c.sendRequest(streamID, true)
			require.NoError(t, c.WriteDataPadded(streamID, false, chunk[:10_000], chunk[:200]))
			require.NoError(t, c.WriteRSTStream(streamID, http2.ErrCodeCancel))
			require.NoError(t, c.WriteData(streamID, false, chunk))
			c.requireEvents(streamID, "reset STREAM_CLOSED")
		}
	})
	runInBubble(t, "timeout", func(t *testing.T) {
		c := startClient(t, echoBody)
		c.sendRequest(1, true)
		time.Sleep(testLimits.RequestTimeout)
		c.requireEvents(1, ":status 400", "end")
		time.Sleep(lingerTimeout)
		c.requireEvents(1, "reset NO_ERROR")
	})
	runInBubble(t, "short body", func(t *testing.T) {
		c := startClient(t, echoBody)
		c.sendRequest(1, true, "content-length", "2")
		require.NoError(t, c.WriteData(1, true, chunk[:1]))
		c.requireEvents(1, "reset PROTOCOL_ERROR")
	})
}

func TestResetStreamCountsUntilItsHandlerReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		c := startClient(t, func(http.ResponseWriter, *http.Request) { <-released })
		for _, streamID := range []uint32{1, 3} {
			c.sendRequest(streamID, false)
			require.NoError(t, c.WriteRSTStream(streamID, http2.ErrCodeCancel))
		}
		c.sendRequest(5, false)
		c.requireEvents(5, "reset REFUSED_STREAM")
		close(released)
		c.requireEvents(0)
		c.sendRequest(7, false)
		c.requireEvents(7, ":status 200", "end")
	})
}

func TestReaderWaitsWhileTooManyStreamsAreUnadmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticated := make(chan struct{})
		c := startClient(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.(http.Flusher).Flush()
			<-authenticated
			writer.(*stream).SetConnectionBudget(nil, true)
			<-request.Context().Done()
		})
		for range maxUnadmittedStreams - 1 {
			c.server.slots <- struct{}{}
		}
		c.sendRequest(1, false)
		c.requireEvents(1, ":status 200")
		c.sendRequest(3, false)
		c.requireEvents(3)
		close(authenticated)
		c.requireEvents(3, ":status 200")
		for range maxUnadmittedStreams - 1 {
			<-c.server.slots
		}
	})
}

func TestBadRequestsEndOnlyTheirStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(_ http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Abort") != "" {
				panic(http.ErrAbortHandler)
			}
		})
		long := strings.Repeat("a", testLimits.MaxHeaderBytes/2)
		c.sendRequest(1, false, "a", long, "b", long)
		c.requireEvents(1, ":status 431", "end")
		c.sendRequest(3, false, "connection", "close")
		c.requireEvents(3, "reset PROTOCOL_ERROR")
		c.sendRequest(5, true, "Uppercase", "1")
		require.NoError(t, c.WriteData(5, true, nil))
		c.requireEvents(5, "reset PROTOCOL_ERROR")
		c.sendRequest(7, false, "abort", "1")
		c.requireEvents(7, "reset INTERNAL_ERROR")
		c.sendRequest(9, false, "a", strings.Repeat("a", testLimits.MaxHeaderBytes+1000))
		c.requireEvents(9, ":status 431", "end")
		c.sendRequest(11, false)
		c.requireEvents(11, ":status 200", "end")
	})
}

func answerAtOnce(http.ResponseWriter, *http.Request) {}

func TestDataOnClosedStreamIsRefusedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, answerAtOnce)
		c.sendRequest(1, false)
		c.requireEvents(1, ":status 200", "end")
		for _, expected := range [][]string{{"reset STREAM_CLOSED"}, nil} {
			require.NoError(t, c.WriteData(1, false, []byte("a")))
			c.requireEvents(1, expected...)
		}
	})
}

func TestStreamMustNotDependOnItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, answerAtOnce)
		require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, BlockFragment: []byte{0x83, 0x86, 0x84}, EndStream: true, EndHeaders: true,
			Priority: http2.PriorityParam{StreamDep: 1},
		}))
		c.requireEvents(1, "reset PROTOCOL_ERROR")
		require.NoError(t, c.WritePriority(3, http2.PriorityParam{StreamDep: 1}))
		c.requireEvents(0)
		require.NoError(t, c.WritePriority(3, http2.PriorityParam{StreamDep: 3}))
		c.requireEvents(0, "goaway PROTOCOL_ERROR", "closed")
	})
}

func TestRequestIsCheckedAfterEarlyResponse(t *testing.T) {
	sendBody := func(c *testClient, id uint32) error { return c.WriteData(id, true, []byte("ab")) }
	for name, test := range map[string]struct {
		send     func(c *testClient, id uint32) error
		expected []string
	}{
		"complete": {sendBody, nil},
		"canceled": {func(c *testClient, id uint32) error { return c.WriteRSTStream(id, http2.ErrCodeCancel) }, nil},
		"too long": {
			func(c *testClient, id uint32) error { return c.WriteData(id, false, []byte("abc")) },
			[]string{"reset PROTOCOL_ERROR"},
		},
		"window overflow": {
			func(c *testClient, id uint32) error { return c.WriteWindowUpdate(id, maxWindowBytes) },
			[]string{"reset FLOW_CONTROL_ERROR"},
		},
		"late": {
			func(c *testClient, id uint32) error {
				time.Sleep(2 * lingerTimeout)
				return sendBody(c, id)
			},
			[]string{"reset NO_ERROR"},
		},
	} {
		runInBubble(t, name, func(t *testing.T) {
			c := startClient(t, answerAtOnce)
			// A stream that stayed would exceed Limits.MaxStreams.
			for id := uint32(1); id < 10; id += 2 {
				c.sendRequest(id, true, "content-length", "2")
				c.requireEvents(id, ":status 200", "end")
				require.NoError(t, test.send(c, id))
				c.requireEvents(id, test.expected...)
			}
			time.Sleep(2 * lingerTimeout)
			c.requireEvents(0)
		})
	}
}

func TestDrainFinishesStreamsAndRefusesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, echoBody)
		c.sendRequest(1, true)
		synctest.Wait()
		go c.server.Drain(context.WithoutCancel(t.Context()))
		c.requireEvents(1, "goaway NO_ERROR")
		c.sendRequest(3, false)
		c.requireEvents(3, ":status 200", "end")
		require.NoError(t, c.WritePing(true, drainPing))
		c.requireEvents(0, "goaway NO_ERROR")
		require.Equal(t, []uint32{maxStreamID, 3}, c.lastStreamIDs)
		c.sendRequest(5, false)
		c.requireEvents(5, "reset REFUSED_STREAM")
		time.Sleep(2 * lingerTimeout)
		require.NoError(t, c.WriteData(1, true, []byte("a")))
		require.Equal(t, []byte("a"), c.requireEvents(1, ":status 200", "data", "end"))
		time.Sleep(lingerTimeout)
		c.requireEvents(0, "closed")
	})
}

func TestUnusedConnectionsClose(t *testing.T) {
	runInBubble(t, "idle", func(t *testing.T) {
		c := startClient(t, waitForCancellation)
		c.sendRequest(1, false)
		time.Sleep(3 * testLimits.IdleTimeout)
		c.requireEvents(0)
		require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
		time.Sleep(2*testLimits.IdleTimeout + drainPingTimeout)
		c.requireEvents(0, "goaway NO_ERROR", "closed")
	})
	runInBubble(t, "client does not read", func(t *testing.T) {
		local, remote := net.Pipe()
		defer local.Close()
		input := bytes.NewBufferString(http2.ClientPreface)
		require.NoError(t, http2.NewFramer(input, nil).WriteSettings())
		go func() { _, _ = local.Read(make([]byte, readBufferBytes)) }()
		startTime := time.Now()
		(&Server{Limits: testLimits, HasValidToken: hasToken}).ServeConn(remote, input, nil)
		require.Equal(t, testLimits.WriteStallTimeout, time.Since(startTime))
	})
}

// FuzzFrames checks that no input panics the server or leaves a goroutine behind.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	_ = framer.WriteHeaders(
		http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83, 0x86, 0x84}, EndHeaders: true},
	)
	_ = framer.WriteData(1, true, []byte("body"))
	_ = framer.WriteWindowUpdate(1, 1)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	_ = framer.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, local) }()
			go func() {
				_, _ = io.WriteString(local, http2.ClientPreface+"\x00\x00\x00\x04\x00\x00\x00\x00\x00"+string(frames))
			}()
			server := &Server{Limits: testLimits, HasValidToken: hasToken}
			server.ServeConn(remote, remote, http.HandlerFunc(echoBody))
			server.Drain(t.Context())
			synctest.Wait()
			require.Empty(t, server.slots)
		})
	})
}
