package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/gomodule/redigo/redis"

	"github.com/seqkv/seqkv/internal/devcluster"
)

// respNodeCount is the default of "seqkv bench --api-nodes".
const respNodeCount = 4

// respPeer is seqkv behind the client code for Valkey: WATCH, MGET, MULTI, MSET, EXEC and WAITAOF.
type respPeer struct{ connectionCount *atomic.Int64 }

func (respPeer) findPrograms() error { return nil }

func (respPeer) start(ctx context.Context, directory string, options *options) (*deployment, error) {
	binary, err := findSeqkvBinary(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: binary, Directory: filepath.Join(directory, "cluster"), NodeCount: respNodeCount, ServesRESP: true,
		StoreMemoryBytes: devcluster.GetStoreMemoryShare(devcluster.DefaultStoreCount),
	})
	if err != nil {
		return nil, err
	}
	return &deployment{
		address: strings.Join(cluster.GetRESPAddresses(), ","), connectionCount: options.respConnectionCount,
		finishLoad: func(context.Context) error { return nil }, stop: cluster.Close,
	}, nil
}

// isOverloaded reports whether seqkv refused a command.
func isOverloaded(err error) bool {
	reply, ok := errors.AsType[redis.Error](err)
	return ok && strings.HasPrefix(string(reply), "OVERLOADED ")
}

// connect spreads the connections over the nodes in addresses.
func (p respPeer) connect(ctx context.Context, addresses string) (connection, error) {
	nodes := strings.Split(addresses, ",")
	return valkeyPeer{}.connect(ctx, nodes[(os.Getpid()+int(p.connectionCount.Add(1)))%len(nodes)])
}
