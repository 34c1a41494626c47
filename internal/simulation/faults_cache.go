package simulation

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/disk"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	// The rows of largeTenantCount tenants take about 1 MB in a row cache.
	largeTenantCount = 64
	cacheListPath    = "/data/" + datadir.StorageDirectoryName + "/cache-list-1"
	// maxSharingDelay exceeds the lifetime of a snapshot and the interval of checkpoints together.
	maxSharingDelay = 10 * time.Second
)

// storageBudgets are those of the storage engine in a layout with large data.
var storageBudgets = []int{256 << 10, 384 << 10, 512 << 10}

// largeDataFlags make a store that has lost its disk copy its shards.
var largeDataFlags = []string{"--log-retention", "256KiB", "--copy-rate", "2MiB"}

var cacheFaults = []Fault{
	{Name: "foreign-cache-list", Target: faultplan.AnyStore, Inject: func(c *Cluster, target *Machine) func() {
		c.replaceCacheList(target, func(list []byte) []byte { return list })
		return nil
	}},
	{Name: "damaged-cache-list", Target: faultplan.AnyStore, Inject: func(c *Cluster, target *Machine) func() {
		c.replaceCacheList(target, func(list []byte) []byte {
			damaged, description := disk.DamageContent(list)
			c.trace.Logf("the cache list is %s", description)
			return damaged
		})
		return nil
	}},
	// The delay lasts until the process ends.
	{Name: "delay-shared-rows", Target: faultplan.AnyStore, IsExclusive: true,
		Inject: func(_ *Cluster, target *Machine) func() {
			target.process.SharingDelay = maxSharingDelay
			time.Sleep(longGap)
			return nil
		}},
}

func (c *Cluster) loadTenants(options workload.Options) {
	c.waitUntil("the tenants are loaded", func(ctx context.Context) error {
		return workload.LoadTenants(ctx, c.clients, options)
	})
}

// replaceCacheList restarts target with what change makes of a list that any store has now, or had at an earlier call.
func (c *Cluster) replaceCacheList(target *Machine, change func(list []byte) []byte) {
	c.waitUntil("a store has saved a cache list", func(context.Context) error {
		for _, store := range c.stores {
			if list := store.disk.ReadFile(cacheListPath); len(list) > 0 {
				c.cacheLists = append(c.cacheLists, list)
			}
		}
		if len(c.cacheLists) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
	target.process.Kill()
	// A store that has just lost its disk has no storage directory.
	err := target.disk.WriteFile(cacheListPath, change(bytes.Clone(pickOne(c.cacheLists...))))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.failf("simulator: cannot replace the cache list of %s: %v", target.name, err)
	}
	c.restartSometimes(target)
}
