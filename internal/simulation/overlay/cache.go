package overlay

import (
	"fmt"
	"path/filepath"
)

// CachePaths are the code paths of data larger than memory that process.PathCounts counts, by name. Each is the
// statement Original in the package at Path.
var CachePaths = map[string]Patch{
	"eviction":         {Path: enginePath, Original: "freedPages += rows.SweepSegment("},
	"disk-load":        {Path: enginePath, Original: "diskLoadCounter.Inc()"},
	"shared-range":     {Path: enginePath, Original: "sharedRangeCounter.Inc()"},
	"indexed-read":     {Path: enginePath, Original: "return !reverse || !isFull"},
	"filtered-key":     {Path: enginePath, Original: "r.setRecord(m, rowcache.VersionAbsent, nil)\n\t\t\t\treturn true"},
	"saved-cache-list": {Path: enginePath, Original: "pages = append(pages, page)"},
	"saved-rows":       {Path: enginePath, Original: "return w.loadPage(bytes.Clone(iterator.Value()),"},
	"warm-copy":        {Path: enginePath, Original: "return e.reportError(e.newWarmer(ctx,"},
	"second-reply":     {Path: "internal/store/bundled/relay/router", Original: "*s.misses[index] = result"},
}

const enginePath = "internal/store/bundled/storage/engine"

// countPathSource is added to each package of CachePaths.
const countPathSource = `package %s

import "github.com/seqkv/seqkv/internal/simulation/process"

func countPath(name string) { process.PathCounts[name]++ }
`

var cachePatches = []Patch{
	// A layout can have a budget below the least --memory.
	{
		"internal/store/bundled/storage/shard", "MemoryBytes: m.config.MemoryBytes,",
		"MemoryBytes: getSimulatedStorageBytes(m.config.MemoryBytes),",
	},
	// The delay stands in for a queue of frames that outlasts a checkpoint.
	{
		"internal/store/bundled/storage/shard", "data.queueSharedRanges(shared)",
		"runAfterSharingDelay(func() { data.queueSharedRanges(shared) })",
	},
}

func (o *Overlay) patchCache() error {
	for name, path := range CachePaths {
		o.files[filepath.Join(o.moduleRoot, path.Path, "countpath.go")] =
			fmt.Sprintf(countPathSource, filepath.Base(path.Path))
		path.Replacement = fmt.Sprintf("countPath(%q)\n%s", name, path.Original)
		if err := o.applyPatches(o.moduleRoot, []Patch{path}); err != nil {
			return err
		}
	}
	return o.applyPatches(o.moduleRoot, cachePatches)
}
