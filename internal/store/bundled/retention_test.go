package bundled

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// smallDisk reports the free space of a disk with capacity bytes, and refuses no write.
type smallDisk struct {
	vfs.FS
	capacity atomic.Int64
}

func newSmallDisk(fs vfs.FS, capacity int64) *smallDisk {
	disk := &smallDisk{FS: fs}
	disk.capacity.Store(capacity)
	return disk
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacity := d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: uint64(capacity), AvailBytes: uint64(max(capacity-d.measure("data"), 0))}, nil
}

func (d *smallDisk) measure(path string) (byteCount int64) {
	if info, err := d.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path)
	for _, name := range names {
		byteCount += d.measure(d.PathJoin(path, name))
	}
	return byteCount
}

// TestLogForAnAbsentCopyIsLimited has the default --log-retention, which is far above either limit.
func TestLogForAnAbsentCopyIsLimited(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*Config){
		"free space": func(config *Config) { config.FS = newSmallDisk(config.FS, wal.MaxReserveBytes+16<<20) },
		"memory":     func(config *Config) { config.logIndexBytes = 512 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
				useShortLog(config)
				config.LogRetentionBytes = DefaultLogRetentionBytes
				limit(config)
			}))
			w, absent := c.startWorkload(), c.processes[2]
			w.applyBatches(2)
			c.stop(absent)
			sequence := w.State.Sequence
			w.applyUntil(func() error {
				return errors.Join(checkTruncated(c.processes[0], sequence), checkTruncated(c.processes[1], sequence))
			})
			c.start(absent)
			c.waitUntil(absent.CheckReady)
			w.checkAll()
		})
	}
}

// TestFullLogIndexRefusesTransactionsUntilTheLogIsTruncated keeps the log by its minimum age.
func TestFullLogIndexRefusesTransactionsUntilTheLogIsTruncated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		config.truncationPointBytes, config.logIndexBytes, config.minLogAge = 1<<10, 4<<10, 3*time.Second
	}))
	w := c.startWorkload()
	enqueue := func() error {
		entry := txn.EncodeEntry(&w.NewWinner(storetest.Put("key", "value")).Transaction, 1)
		return storetest.WaitForCallback(func(done func(error)) { c.processes[0].Enqueue(entry, done) })
	}
	c.waitUntil(func() error {
		if err := enqueue(); !errors.Is(err, txn.ErrOverloaded) {
			return fmt.Errorf("enqueue returned %w", errors.Join(err, errors.New("no refusal")))
		}
		return nil
	})
	require.ErrorContains(t, enqueue(), "--memory cannot index more")

	// The refusal ends without a further transaction, once a batch has consumed the queue.
	query := w.NewWinner()
	query.IsQuery, query.Outcome.Status = true, txn.StatusAborted
	w.Apply(query)
	c.waitUntil(enqueue)
}

func TestFullDiskGivesUpStorageThatPeersHave(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useShortLog))
	w, stale := c.startWorkload(), c.processes[2]
	w.applyBatches(2)
	c.stop(stale)
	sequence := w.State.Sequence
	w.applyUntil(func() error {
		return errors.Join(checkTruncated(c.processes[0], sequence), checkTruncated(c.processes[1], sequence))
	})

	// The disk is full until this file is deleted with the old storage.
	const fileBytes = 32 << 20
	disk := newSmallDisk(stale.config.FS, 0)
	path := disk.PathJoin(stale.config.Dir, datadir.StorageDirectoryName, "large")
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, fileBytes))
	require.NoError(t, errors.Join(err, file.Close()))
	disk.capacity.Store(disk.measure("data") + 255<<20)
	stale.config.FS = disk
	c.start(stale)
	c.waitUntil(stale.CheckReady)
	w.checkAll()
}
