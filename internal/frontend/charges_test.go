package frontend_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frames"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	authCommand       = "AUTH " + testToken + "\r\n"
	authorizedHeaders = " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + testToken + "\r\n"
)

// drawInput returns a sequence of the pieces that listPieces makes of paddings of any size. It may end anywhere.
func drawInput(t *rapid.T, listPieces func(padding string) []string) string {
	var input strings.Builder
	for range rapid.IntRange(1, 8).Draw(t, "piece count") {
		size := rapid.SampledFrom([]int{0, 1, 1000, 9000, 16000, 70000, 300000}).Draw(t, "padding bytes")
		pieces := listPieces(strings.Repeat(" ", size))
		input.WriteString(pieces[rapid.IntRange(0, len(pieces)-1).Draw(t, "piece index")])
	}
	return input.String()[:input.Len()-rapid.IntRange(0, input.Len()).Draw(t, "omitted bytes")]
}

func TestBudgetIsEmptyAfterAnyInputAndADisconnect(t *testing.T) {
	readPath := frontend.MethodRead.GetPath()
	newRead := func(key string) *seqkvv1.ReadRequest { return &seqkvv1.ReadRequest{Keys: [][]byte{[]byte(key)}} }
	for name, sendInput := range map[string]func(*rapid.T, *testNode) net.Conn{
		"RESP": func(t *rapid.T, node *testNode) net.Conn {
			start := rapid.SampledFrom([]string{authCommand, ""}).Draw(t, "start")
			return node.sendBytes(node.respAddress, start+drawInput(t, func(padding string) []string {
				bulk := fmt.Sprintf("$%d\r\n%s\r\n", len(padding), padding)
				return []string{
					padding + "\r\n", "MULTI\r\n", "EXEC\r\n", "DISCARD\r\n", "*0\r\n", authCommand, bulk,
					"*2\r\n$4\r\nECHO\r\n" + bulk, "*2\r\n$5\r\nWATCH\r\n" + bulk, "MGET a b" + padding + "\r\n",
					"SEQKV.ASYNC 1 SEQKV.READ 1 a" + padding + "\r\n", "SEQKV.WATCH\r\n", "SCAN 0\r\n",
				}
			}))
		},
		"JSON": func(t *rapid.T, node *testNode) net.Conn {
			return node.sendBytes(node.apiAddress, drawInput(t, func(padding string) (requests []string) {
				for _, path := range []string{readPath, frontend.MethodCommit.GetPath(), "/grpc.health.v1.Health/Check"} {
					body := `{"keys": ["YQ=="]}` + padding
					requests = append(requests, fmt.Sprintf(
						"POST %s%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
						path, authorizedHeaders, len(body), body))
				}
				return requests
			}))
		},
		"gRPC": func(t *rapid.T, node *testNode) net.Conn {
			request := newGRPCRequest(readPath, testToken, newRead(""))
			request.body = []byte(drawInput(t, func(padding string) []string {
				return []string{string(newGRPCRequest(readPath, testToken, newRead(padding)).body)}
			}))
			return node.openStreams(request, 3, rapid.Uint32Max(1<<20).Draw(t, "window bytes"))
		},
		"frames": func(t *rapid.T, node *testNode) net.Conn {
			input := drawInput(t, func(padding string) []string {
				frame := wire.Frame{Type: wire.FirstServiceType, RequestID: 1}
				return []string{string(wire.AppendFrame(nil, frame, newRead(padding))), padding}
			})
			conn := node.sendBytes(node.apiAddress, "GET "+frames.Path+authorizedHeaders+"Upgrade: seqkv-frames/1\r\n\r\n")
			requirePrefix(node.t, conn, "HTTP/1.1 101")
			_, _ = io.WriteString(conn, input)
			return conn
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, &frontendtest.Database{Value: make([]byte, 20000)}, testBudgetBytes)
			rapid.Check(t, func(t *rapid.T) {
				conn := sendInput(t, node)
				defer conn.Close()
				if rapid.Bool().Draw(t, "reads replies") {
					_ = conn.(*net.TCPConn).CloseWrite()
					_, _ = io.Copy(io.Discard, conn)
				}
			})
			waitUntil(t, "both budgets are empty", func() bool {
				return node.gateway.Budget.GetUsedBytes()+node.gateway.UnauthenticatedBudget.GetUsedBytes() == 0
			})
		})
	}
}

// requireChargedMemory compares the growth of the heap with the budget's count. The slack is for fixed buffers.
func (n *testNode) requireChargedMemory() {
	n.t.Helper()
	const slackBytes = 2 << 20
	require.Less(n.t, int64(getLiveBytes()-n.initialHeapBytes), n.gateway.Budget.GetUsedBytes()*3/2+slackBytes)
}

func TestQueuedCommandsAreChargedForTheirMemory(t *testing.T) {
	for name, test := range map[string]struct {
		command      string
		commandCount int
	}{
		"small":  {"PING\r\n", 9999},
		"padded": {"*2\r\n$4\r\nECHO\r\n$1\r\nx\r\n" + strings.Repeat(strings.Repeat(" ", 7999)+"\n", 8), 50},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, &frontendtest.Database{}, frontend.DefaultBudgetBytes)
			for range 8 {
				conn := node.sendBytes(node.respAddress, authCommand+"MULTI\r\n"+strings.Repeat(test.command, test.commandCount))
				requirePrefix(t, conn, "+OK\r\n+OK\r\n"+strings.Repeat("+QUEUED\r\n", test.commandCount))
			}
			node.requireChargedMemory()
		})
	}
}

func TestCommitsInProgressAreChargedForTheirMemory(t *testing.T) {
	id := txn.NewID(1e15).String()
	for name, sendCommits := range map[string]func(*testNode) (commitCount int){
		"SEQKV.ASYNC": func(node *testNode) int {
			command := "SEQKV.ASYNC 1 SEQKV.COMMIT " + id + " PUT a 1\n" + strings.Repeat(strings.Repeat(" ", 7999)+"\n", 16)
			node.sendBytes(node.respAddress, authCommand+strings.Repeat(command, 200))
			return 200
		},
		"JSON": func(node *testNode) int {
			body := `{"transactionId":"` + id + `","mutations":[` + strings.Repeat(`{"put":{"key":"YQ=="}},`, 9999) +
				`{"put":{"key":"YQ=="}}]}`
			for range 8 {
				node.sendBytes(node.apiAddress, fmt.Sprintf("%s %s%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
					http.MethodPost, frontend.MethodCommit.GetPath(), authorizedHeaders, len(body), body))
			}
			return 8
		},
		"gRPC": func(node *testNode) int {
			request := &seqkvv1.CommitRequest{TransactionId: id}
			for range 2000 {
				request.Mutations = append(request.Mutations,
					&seqkvv1.Mutation{Operation: &seqkvv1.Mutation_Put{Put: &seqkvv1.Put{Key: []byte("a")}}})
			}
			node.openStreams(newGRPCRequest(frontend.MethodCommit.GetPath(), testToken, request), 32, 1<<20)
			return 32
		},
	} {
		t.Run(name, func(t *testing.T) {
			database := &frontendtest.Database{OnCommit: func(context.Context, *txn.Transaction) (*txn.Outcome, error) {
				<-t.Context().Done()
				return nil, txn.ErrOverloaded
			}}
			node := startNode(t, database, frontend.DefaultBudgetBytes)
			commitCount := sendCommits(node)
			waitUntil(t, "every commit has begun", func() bool { return len(database.GetTransactions()) == commitCount })
			node.requireChargedMemory()
		})
	}
}
