package resp_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/security"
)

const testTimeout = 2 * time.Minute

type testServer struct {
	*resp.Server
	gateway *frontend.Gateway
	address string
}

// startServer serves database. It gives up on an unanswered commit after one outcome query.
func startServer(t testing.TB, policy security.Policy, database frontend.Database) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gateway := frontend.NewGateway(policy)
	gateway.SetDatabase(database)
	server := resp.StartServerWithResolveTimeout(listener, gateway, time.Nanosecond)
	t.Cleanup(func() {
		server.Close()
		require.Zero(t, gateway.Budget.GetUsedBytes(), "bytes that are still charged")
	})
	return testServer{server, gateway, listener.Addr().String()}
}

// testClient returns each reply as text: its markers and contents, separated by spaces.
type testClient struct {
	t      testing.TB
	conn   net.Conn
	reader *bufio.Reader
}

func connect(t testing.TB, address string) *testClient {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	return newTestClient(t, conn)
}

func newTestClient(t testing.TB, conn net.Conn) *testClient {
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return &testClient{t, conn, bufio.NewReader(conn)}
}

func encodeCommand(arguments ...string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		fmt.Fprintf(&text, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return text.String()
}

func (c *testClient) write(data string) {
	_, err := io.WriteString(c.conn, data)
	require.NoError(c.t, err)
}

// send writes commands in one piece. Single spaces separate their arguments.
func (c *testClient) send(commands ...string) {
	var data strings.Builder
	for _, command := range commands {
		data.WriteString(encodeCommand(strings.Split(command, " ")...))
	}
	c.write(data.String())
}

func (c *testClient) receive() string {
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	line = strings.TrimSuffix(line, "\r\n")
	length, _ := strconv.Atoi(line[1:])
	switch {
	case line[0] == '$' && length >= 0:
		bulk := make([]byte, length+2)
		_, err := io.ReadFull(c.reader, bulk)
		require.NoError(c.t, err)
		return "$" + string(bulk[:length])
	case line[0] == '%':
		length *= 2
	case line[0] != '*':
		return line
	}
	parts := []string{line}
	for range length {
		parts = append(parts, c.receive())
	}
	return strings.Join(parts, " ")
}

func (c *testClient) callPipeline(commands ...string) (replies []string) {
	c.send(commands...)
	for range commands {
		replies = append(replies, c.receive())
	}
	return replies
}

func (c *testClient) call(command string) string { return c.callPipeline(command)[0] }

func (c *testClient) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

// skipUnlessRequired skips a test that lacks a program, except in CI.
func skipUnlessRequired(t *testing.T, err error) {
	if err != nil && os.Getenv("SEQKV_REQUIRE_CLIENTS") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
}

func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	skipUnlessRequired(t, err)
	return path
}
