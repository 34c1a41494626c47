//go:build unix

package harness

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	// rollbackDistance is the least history that a rollback loses.
	rollbackDistance = 300 * time.Millisecond
	// powerLossSyncDelay widens the window in which writes are unsynced before a power loss.
	powerLossSyncDelay = 30 * time.Millisecond
	maxCorruptBytes    = 64
)

// Faults of the disks of the bundled store.
var (
	SlowSync = Fault{Name: "slow-fsync", Target: faultplan.AnyStore,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			delay := pickElement(i.Random, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, time.Hour})
			i.LogEvent("fsync delay is %s", delay)
			return func() error { return i.SetSyncDelay(0, target) }, i.SetSyncDelay(delay, target)
		}}

	// FailSync ends with the loss of the writes that were not synced, as in the Linux page cache.
	FailSync = Fault{Name: "failing-fsync", Target: faultplan.AnyStore,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			i.mayExit[target] = true
			random := rand.New(rand.NewPCG(i.Random.Uint64(), 0))
			return func() error {
				target.Kill()
				return errors.Join(i.dropUnsynced(target, random),
					i.UpdateSettings(target, func(settings *faultfs.Settings) { settings.FailSync = false }))
			}, i.UpdateSettings(target, func(settings *faultfs.Settings) { settings.FailSync = true })
		}}

	FullDisk = Fault{Name: "full-disk", Target: faultplan.AnyStore, MayBlock: true,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			return func() error { return i.SetDiskFull(false, target) }, i.SetDiskFull(true, target)
		}}

	PowerLoss = Fault{Name: "power-loss", Target: faultplan.AnyStore,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			return nil, i.cutPower(target)
		}}

	PowerLossAll = Fault{Name: "power-loss-all", Target: faultplan.WholeCluster, MayBlock: true,
		Inject: func(_ context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
			err := i.SetSyncDelay(powerLossSyncDelay, i.Stores...)
			time.Sleep(3*powerLossSyncDelay + i.pickDuration(powerLossSyncDelay))
			return nil, errors.Join(err, i.cutPower(i.Stores...), i.SetSyncDelay(0, i.Stores...))
		}}

	DiskLoss = newDiskDamage("disk-loss", func(_ *Injector, store *devcluster.Process) error {
		return os.RemoveAll(store.DataDirectory)
	})

	DiskRollback = Fault{Name: "disk-rollback", Target: faultplan.AnyStore, IsDestructive: true, Inject: rollBackDisk}

	Truncation = newFileDamage("truncation", func(i *Injector, content []byte) []byte {
		return content[:i.pickOffset(content)]
	})

	Corruption = newFileDamage("corruption", (*Injector).corruptContent)
)

func (i *Injector) corruptContent(content []byte) []byte {
	damaged := content[i.pickOffset(content):]
	for index := range min(len(damaged), 1+i.Random.IntN(maxCorruptBytes)) {
		damaged[index] ^= byte(1 + i.Random.IntN(255))
	}
	return content
}

// SetSyncDelay adds delay to each fsync of stores.
func (c *Cluster) SetSyncDelay(delay time.Duration, stores ...*devcluster.Process) (err error) {
	for _, store := range stores {
		err = errors.Join(err, c.UpdateSettings(store, func(settings *faultfs.Settings) { settings.SyncDelay = delay }))
	}
	return err
}

// SetDiskFull fills or frees the disks of stores.
func (c *Cluster) SetDiskFull(isFull bool, stores ...*devcluster.Process) (err error) {
	for _, store := range stores {
		err = errors.Join(err, c.UpdateSettings(store, func(settings *faultfs.Settings) { settings.IsFull = isFull }))
	}
	return err
}

// cutPower kills stores together and drops their unsynced writes.
func (i *Injector) cutPower(stores ...*devcluster.Process) (err error) {
	i.killProcesses(stores)
	for _, store := range stores {
		err = errors.Join(err, i.dropUnsynced(store, i.Random))
	}
	return err
}

func (c *Cluster) dropUnsynced(store *devcluster.Process, random *rand.Rand) error {
	if _, err := os.Stat(store.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return faultfs.DropUnsynced(c.getControlDirectory(store), store.DataDirectory, random)
}

// damageDisk runs damage on the stopped store, which then restarts at once or after the round.
func (i *Injector) damageDisk(store *devcluster.Process, damage func() error) error {
	store.Kill()
	if err := errors.Join(damage(), faultfs.ForgetUnsynced(i.getControlDirectory(store))); err != nil {
		return err
	}
	if i.Random.IntN(3) == 0 {
		i.mayExit[store] = true
		return nil
	}
	return store.Start()
}

func newDiskDamage(name string, damage func(*Injector, *devcluster.Process) error) Fault {
	return Fault{Name: name, Target: faultplan.AnyStore, IsDestructive: true,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			return nil, i.damageDisk(target, func() error { return damage(i, target) })
		}}
}

// newFileDamage returns a fault that rewrites one random file of the corruptible store.
func newFileDamage(name string, damage func(*Injector, []byte) []byte) Fault {
	return newDiskDamage(name, func(i *Injector, store *devcluster.Process) error {
		paths, err := listNonEmptyFiles(store.DataDirectory)
		if err != nil || len(paths) == 0 {
			return errors.Join(err, errors.New(store.DataDirectory+" has no file to damage"))
		}
		path := pickElement(i.Random, paths)
		i.LogEvent("damaged file is %s", path)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, damage(i, content), 0o600)
	}).WithTarget(faultplan.DamagedStore)
}

// pickOffset returns an index in content, before the zeros that pad a preallocated file.
func (i *Injector) pickOffset(content []byte) int {
	end := len(content)
	for end > 1 && content[end-1] == 0 {
		end--
	}
	return i.Random.IntN(end)
}

func listNonEmptyFiles(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// rollBackDisk replaces the data of target with a copy made now or at its previous rollback.
func rollBackDisk(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
	copyDirectory := filepath.Join(i.getControlDirectory(target), "copy")
	if _, err := os.Stat(copyDirectory); i.Random.IntN(2) == 0 || err != nil {
		err := errors.Join(os.RemoveAll(copyDirectory), SendSignal(target, syscall.SIGSTOP))
		time.Sleep(pollInterval) // A signal stops the threads of a process asynchronously.
		err = errors.Join(err, os.CopyFS(copyDirectory, os.DirFS(target.DataDirectory)),
			SendSignal(target, syscall.SIGCONT))
		if err != nil {
			return nil, err
		}
		time.Sleep(rollbackDistance)
	}
	return nil, i.damageDisk(target, func() error {
		return errors.Join(os.RemoveAll(target.DataDirectory), os.CopyFS(target.DataDirectory, os.DirFS(copyDirectory)))
	})
}
