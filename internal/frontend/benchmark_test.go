package frontend_test

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// BenchmarkSmallReads times the client and the front end for reads of 12 keys, without a store.
func BenchmarkSmallReads(b *testing.B) {
	const keyCount, batchSize = 12, 16
	gateway := frontend.NewGateway(security.Policy{})
	gateway.SetDatabase(&frontendtest.Database{Value: make([]byte, 100)})
	apiListener, respListener := listenOnLoopback(b), listenOnLoopback(b)
	defer grpc.StartServer(apiListener, gateway).Close()
	defer resp.StartServer(respListener, gateway).Close()
	var request txn.ReadRequest
	for range keyCount {
		request.Keys = append(request.Keys, []byte("key"))
	}
	links := map[string]func(string, client.Config) client.Link{"frames": nil, "gRPC": client.NewGRPCLink}
	for name, newLink := range links {
		b.Run(name, func(b *testing.B) {
			config := client.Config{Endpoints: []string{apiListener.Addr().String()}, NewLink: newLink}
			remote, err := client.Dial(b.Context(), config)
			require.NoError(b, err)
			defer remote.Close()
			b.SetParallelism(batchSize)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := remote.Read(b.Context(), request); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
	b.Run("RESP", func(b *testing.B) {
		conn, err := net.Dial("tcp", respListener.Addr().String())
		require.NoError(b, err)
		defer conn.Close()
		batch := strings.Repeat("SEQKV.ASYNC tag SEQKV.READ 12"+strings.Repeat(" key", keyCount)+"\r\n", batchSize)
		lines := bufio.NewScanner(conn)
		for range (b.N + batchSize - 1) / batchSize {
			_, err := io.WriteString(conn, batch)
			require.NoError(b, err)
			for replyCount := 0; replyCount < batchSize && lines.Scan(); {
				if string(lines.Bytes()) == "*24" {
					replyCount++
				}
			}
		}
	})
}
