package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// evictionInterval is the longest time for which a block of an old table file stays in the page cache.
const evictionInterval = time.Second

func (o *Options) validatePageCacheLimit() error {
	if o.PageCacheBytes > 0 &&
		(runtime.GOOS != "linux" || o.isExternal() || o.Cluster.Backend != devcluster.BackendBundled) {
		return errors.New("--page-cache-mib requires Linux, and excludes store addresses and --backend postgres")
	}
	return nil
}

// startPageCacheLimit evicts table files until the end of the run. Unlike a memory cgroup, that needs no privileges.
func (r *runner) startPageCacheLimit(ctx context.Context) error {
	if r.options.PageCacheBytes == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, store := range r.getStores() {
		group.Go(func() {
			for ; ctx.Err() == nil; wakeup.Sleep(ctx, evictionInterval) {
				for _, path := range listOldTables(store.DataDirectory, r.options.PageCacheBytes) {
					evictFile(path)
				}
			}
		})
	}
	r.cleanups = append(r.cleanups, group.Wait, cancel)
	return nil
}

// evictCaches deletes the list from which a stopped store would warm its cache, and evicts its table files.
func evictCaches(dataDirectory string) error {
	for _, path := range listOldTables(dataDirectory, 0) {
		evictFile(path)
	}
	paths, err := filepath.Glob(filepath.Join(dataDirectory, datadir.StorageDirectoryName, "cache-list-*"))
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// listOldTables returns the paths of the table files under directory, except for the newest that fit keptBytes. Those
// are the upper levels, which a page cache of that size would mostly hold.
func listOldTables(directory string, keptBytes int64) (paths []string) {
	type table struct {
		fs.FileInfo
		path string
	}
	var tables []table
	// The store deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err == nil && (extension == ".sst" || extension == ".blob") {
			if info, err := entry.Info(); err == nil {
				tables = append(tables, table{info, path})
			}
		}
		return nil
	})
	slices.SortFunc(tables, func(a, b table) int { return b.ModTime().Compare(a.ModTime()) })
	for _, table := range tables {
		if keptBytes -= table.Size(); keptBytes < 0 {
			paths = append(paths, table.path)
		}
	}
	return paths
}
