//go:build unix

package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	pageCount = 3
	// pageValueBytes makes one page larger than the buffer of a pipe.
	pageValueBytes = 200 << 10
)

// pagedDatabase has the keys "0" to pageCount-1, one per page, and counts its long snapshots.
type pagedDatabase struct {
	frontendtest.Database
	// createErr fails CreateSnapshot. onCreate runs inside it.
	createErr error
	onCreate  func()
	// losesSnapshot expires the long snapshot before the last page. losesVersion also expires its version.
	losesSnapshot, losesVersion bool
	createCount, releaseCount   atomic.Int64
}

func (d *pagedDatabase) CreateSnapshot(context.Context) (txn.SnapshotID, error) {
	if d.createErr != nil {
		return txn.SnapshotID{}, d.createErr
	}
	d.createCount.Add(1)
	if d.onCreate != nil {
		d.onCreate()
	}
	return txn.SnapshotID{Nonce: 1, Version: 1}, nil
}

func (d *pagedDatabase) ReleaseSnapshot(context.Context, txn.SnapshotID) error {
	d.releaseCount.Add(1)
	return nil
}

func (d *pagedDatabase) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	response, err := d.Database.Scan(ctx, request)
	if err != nil {
		return nil, err
	}
	index := 0
	_, _ = fmt.Sscan(string(request.Start), &index)
	response.ReadVersion, response.More = 1, index < pageCount-1
	if response.More {
		response.ContinueKey = fmt.Append(nil, index+1)
	} else if d.losesSnapshot && request.SnapshotID != "" || d.losesVersion && request.HasReadVersion {
		return nil, txn.ErrSnapshotExpired
	} else if d.losesVersion {
		response.ReadVersion = 2
	}
	value := bytes.Repeat([]byte("v"), pageValueBytes)
	response.Entries = []txn.Item{{Key: fmt.Append(nil, index), Value: value, Version: 1, Exists: true}}
	return response, nil
}

func (d *pagedDatabase) serve(t *testing.T) runner {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gateway := frontend.NewGateway(security.Policy{})
	gateway.SetDatabase(d)
	t.Cleanup(grpc.StartServer(listener, gateway).Close)
	return newRunner(t, "SEQKV_ENDPOINT="+listener.Addr().String())
}

func TestExportSucceedsOnlyWithOneVersion(t *testing.T) {
	for name, database := range map[string]*pagedDatabase{
		"lost snapshot":      {losesSnapshot: true, losesVersion: true},
		"no long snapshots":  {createErr: txn.ErrIncompatible, losesVersion: true},
		"too many snapshots": {createErr: txn.ErrOverloaded, losesVersion: true},
	} {
		t.Run(name, func(t *testing.T) {
			cli := database.serve(t)
			failed := cli.runProgram(os.Args[0], "export")
			require.Equal(t, 10, failed.exitCode, failed.stderr)
			require.Equal(t, pageCount-1, strings.Count(failed.stdout, "\n"))
			require.Contains(t, failed.stderr, "--allow-inconsistent")
			require.Contains(t, failed.stderr, `run: seqkv export --quoted --start '"1\x00"'`)
			require.Equal(t, 10, cli.runProgram(os.Args[0], "scan").exitCode)

			allowed := cli.runProgram(os.Args[0], "export", "--allow-inconsistent")
			require.Zero(t, allowed.exitCode, allowed.stderr)
			require.Equal(t, pageCount, strings.Count(allowed.stdout, "\n"))
			require.Contains(t, allowed.stderr, "versions 1 to 2")
		})
	}
}

func TestExportOutlastsSnapshotWhileVersionIsReadable(t *testing.T) {
	result := (&pagedDatabase{losesSnapshot: true}).serve(t).runProgram(os.Args[0], "export")
	require.Zero(t, result.exitCode, result.stderr)
	require.Equal(t, pageCount, strings.Count(result.stdout, "\n"))
}

func TestInterruptedCommandReleasesSnapshot(t *testing.T) {
	for _, commandName := range []string{"export", "scan"} {
		for _, interrupt := range []syscall.Signal{syscall.SIGPIPE, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
			t.Run(commandName+"/"+interrupt.String(), func(t *testing.T) {
				if interrupt == syscall.SIGHUP && signal.Ignored(interrupt) {
					t.Skip("the command would inherit the ignored SIGHUP")
				}
				database := &pagedDatabase{}
				process := database.serve(t).newProcess(os.Args[0], commandName)
				var stderr bytes.Buffer
				process.Stderr = &stderr
				output, err := process.StdoutPipe()
				require.NoError(t, err)
				require.NoError(t, process.Start())
				defer time.AfterFunc(30*time.Second, func() { _ = process.Process.Kill() }).Stop()
				// Nothing reads the rest, so the command blocks in a write.
				_, err = output.Read(make([]byte, 1))
				require.NoError(t, err)
				if interrupt == syscall.SIGPIPE {
					require.NoError(t, output.Close())
				} else {
					require.NoError(t, process.Process.Signal(interrupt))
				}
				require.Error(t, process.Wait())
				require.EqualValues(t, 1, database.createCount.Load())
				require.EqualValues(t, 1, database.releaseCount.Load())
				require.NotContains(t, stderr.String(), "broken pipe")
			})
		}
	}
}

func TestInterruptDuringCreationReleasesSnapshot(t *testing.T) {
	processes := make(chan *os.Process, 1)
	database := &pagedDatabase{onCreate: func() {
		_ = (<-processes).Signal(syscall.SIGINT)
		// A command that abandoned the call would have done so by then.
		time.Sleep(200 * time.Millisecond)
	}}
	process := database.serve(t).newProcess(os.Args[0], "export")
	require.NoError(t, process.Start())
	processes <- process.Process
	require.Error(t, process.Wait())
	require.EqualValues(t, 1, database.releaseCount.Load())
}
