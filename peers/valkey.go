package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	valkeyProgram      = "valkey-server"
	valkeyServerCount  = 3
	valkeyStartTimeout = time.Minute
	valkeyPollInterval = 50 * time.Millisecond
	// valkeySyncTimeout bounds WAITAOF.
	valkeySyncTimeout = 30 * time.Second
)

// valkeySettings sync every write. They turn off snapshots and log rewrites, whose forks would stall
// the server, although a production server needs the rewrites.
var valkeySettings = []string{
	"--bind", "127.0.0.1", "--appendonly", "yes", "--appendfsync", "always",
	"--save", "", "--auto-aof-rewrite-percentage", "0",
	"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
}

type valkeyPeer struct{}

func (valkeyPeer) findPrograms() error {
	_, err := exec.LookPath(valkeyProgram)
	return err
}

func (valkeyPeer) start(ctx context.Context, directory string, options *options) (*deployment, error) {
	var cleanups []func()
	result := &deployment{connectionCount: options.valkeyConnectionCount, finishLoad: func(context.Context) error {
		return nil
	}}
	result.stop = func() {
		for _, cleanup := range cleanups {
			cleanup()
		}
	}
	roleSettings := []string{"--io-threads", strconv.Itoa(options.valkeyIOThreadCount)}
	for index := range valkeyServerCount {
		port, err := devcluster.ReservePort(0)
		if err != nil {
			result.stop()
			return nil, err
		}
		child, err := startValkeyServer(filepath.Join(directory, fmt.Sprint("valkey-", index+1)),
			port.Number, roleSettings)
		cleanups = append(cleanups, child.Kill, port.Release)
		if err != nil {
			result.stop()
			return nil, err
		}
		if index == 0 {
			result.address, roleSettings = port.Address, []string{"--replicaof", "127.0.0.1", strconv.Itoa(port.Number)}
		}
	}
	if err := waitForValkeyReplicas(ctx, result.address); err != nil {
		result.stop()
		return nil, fmt.Errorf("%w; end of the primary's log:\n%s", err,
			devcluster.ReadLogTail(filepath.Join(directory, "valkey-1.log")))
	}
	return result, nil
}

func startValkeyServer(directory string, port int, settings []string) (*devcluster.Child, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	arguments := slices.Concat([]string{valkeyProgram, "--dir", directory, "--port", strconv.Itoa(port)},
		valkeySettings, settings)
	return devcluster.StartChild(devcluster.NewCommand(arguments, nil), directory+".log")
}

func waitForValkeyReplicas(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, valkeyStartTimeout,
		fmt.Errorf("the replicas are not online after %s", valkeyStartTimeout))
	defer cancel()
	for {
		if conn, err := redis.DialContext(ctx, "tcp", address); err == nil {
			info, _ := redis.String(conn.Do("INFO", "replication"))
			_ = conn.Close()
			if strings.Count(info, "state=online") == valkeyServerCount-1 {
				return nil
			}
		}
		if err := loadgen.SleepUntil(ctx, loadgen.Now().Add(valkeyPollInterval)); err != nil {
			return err
		}
	}
}

type valkeyConnection struct{ conn redis.Conn }

func (valkeyPeer) connect(ctx context.Context, address string) (connection, error) {
	conn, err := redis.DialContext(ctx, "tcp", address)
	return valkeyConnection{conn}, err
}

func (c valkeyConnection) close() { _ = c.conn.Close() }

func (c valkeyConnection) insertRows(_ context.Context, keys, values [][]byte) error {
	var arguments []any
	for index, key := range keys {
		arguments = append(arguments, key, values[index])
	}
	return c.commitValues(arguments)
}

func (c valkeyConnection) readValues(_ context.Context, keys [][]byte) ([][]byte, error) {
	return redis.ByteSlices(c.conn.Do("MGET", redis.Args{}.AddFlat(keys)...))
}

// runAttempt takes two round trips. An error of Send is repeated by the next Do.
func (c valkeyConnection) runAttempt(_ context.Context, transaction *workload.Transaction) error {
	arguments := make([]any, len(transaction.Keys), 2*len(transaction.Keys))
	for index, key := range transaction.Keys {
		arguments[index] = key
	}
	_ = c.conn.Send("WATCH", arguments...)
	values, err := redis.ByteSlices(c.conn.Do("MGET", arguments...))
	if err != nil {
		return err
	}
	writes, err := computeWrites(transaction, values)
	if err != nil {
		return err
	}
	arguments = arguments[:0]
	for _, write := range writes {
		arguments = append(arguments, write.key, write.value)
	}
	return c.commitValues(arguments)
}

// commitValues sets the keys and values in arguments unless a watched key has changed, and waits
// until the primary and one replica have synced them.
func (c valkeyConnection) commitValues(arguments []any) error {
	_ = c.conn.Send("MULTI")
	_ = c.conn.Send("MSET", arguments...)
	_ = c.conn.Send("EXEC")
	_ = c.conn.Send("WAITAOF", 1, 1, valkeySyncTimeout.Milliseconds())
	replies, err := redis.Values(c.conn.Do(""))
	if err != nil {
		return err
	}
	if _, err := redis.Values(replies[2], nil); errors.Is(err, redis.ErrNil) {
		return errConflict
	} else if err != nil {
		return err
	}
	counts, err := redis.Ints(replies[3], nil)
	if err == nil && slices.Min(counts) < 1 {
		return fmt.Errorf("WAITAOF returned %v, expected the primary and one replica", counts)
	}
	return err
}
