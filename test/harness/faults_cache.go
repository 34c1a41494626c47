//go:build unix

package harness

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/test/faultplan"
)

// Faults that restart a store with a cache list that any store has now, or had at an earlier one of them.
var (
	ForeignCacheList = newCacheListFault("foreign-cache-list", func(_ *Injector, list []byte) []byte { return list })
	DamagedCacheList = newCacheListFault("damaged-cache-list", (*Injector).corruptContent)
)

func getCacheListPath(store *devcluster.Process) string {
	return filepath.Join(store.DataDirectory, datadir.StorageDirectoryName, "cache-list-1")
}

func newCacheListFault(name string, change func(*Injector, []byte) []byte) Fault {
	return Fault{Name: name, Target: faultplan.AnyStore,
		Inject: func(ctx context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			if err := WaitUntil(ctx, i.collectCacheLists); err != nil {
				return nil, err
			}
			target.Kill()
			path, list := getCacheListPath(target), change(i, bytes.Clone(pickElement(i.Random, i.cacheLists)))
			// A store that has just lost its disk has no storage directory.
			if err := os.WriteFile(path, list, 0o600); err != nil && !os.IsNotExist(err) {
				return nil, err
			}
			return nil, target.Start()
		}}
}

// collectCacheLists fails until some store has saved a list.
func (i *Injector) collectCacheLists(context.Context) error {
	for _, store := range i.Stores {
		if list, _ := os.ReadFile(getCacheListPath(store)); len(list) > 0 {
			i.cacheLists = append(i.cacheLists, list)
		}
	}
	if len(i.cacheLists) == 0 {
		return errors.New("no store has saved a cache list")
	}
	return nil
}
