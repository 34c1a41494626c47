//go:build unix

package main

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// laggingDatabase has one key with expireTime, and an expiry clock with lag.
type laggingDatabase struct {
	frontendtest.Database
	expireTime, lag int64
}

func (d *laggingDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	response, err := d.Database.Read(ctx, request)
	if err == nil {
		response.ExpiryClockLag = d.lag
	}
	return response, err
}

func (d *laggingDatabase) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	response, err := d.Database.Scan(ctx, request)
	if err == nil {
		response.More = false
		response.Entries = []txn.Item{{Key: []byte("lock"), Version: 1, Exists: true, ExpireTime: d.expireTime}}
	}
	return response, err
}

func TestImportKeepsKeyThatIsLiveUnderExportedExpiryClock(t *testing.T) {
	source := &laggingDatabase{expireTime: time.Now().Add(-time.Hour).UnixMicro(), lag: 2 * time.Hour.Microseconds()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gateway := frontend.NewGateway(security.Policy{})
	gateway.SetDatabase(source)
	t.Cleanup(grpc.StartServer(listener, gateway).Close)
	export := newRunner(t, "SEQKV_ENDPOINT="+listener.Addr().String()).runProgram(os.Args[0], "export")
	require.Zero(t, export.exitCode, export.stderr)

	target := seqkvtest.StartCluster(t)
	newRunner(t, "SEQKV_ENDPOINT="+target.Endpoint).withStdin(export.stdout).requireExit(0, "import")
	response, err := target.DB.Read(t.Context(), txn.ReadRequest{Keys: [][]byte{[]byte("lock")}})
	require.NoError(t, err)
	require.Equal(t, source.expireTime+source.lag, response.Entries[0].ExpireTime)
}
