package overlay

import (
	"cmp"
	_ "embed"
	"path/filepath"
	"regexp"
)

var (
	//go:embed testdata/bind.go
	bindSource string
	//go:embed testdata/wire.go
	wireSource string
	//go:embed testdata/shard.go
	shardSource string
	//go:embed testdata/engine.go
	engineSource string
)

// replacedFiles, in internal/wire, give way to wireSource.
var replacedFiles = []string{
	"poller_linux.go", "poller_other.go", "rawio_linux.go", "rawio_other.go", "sharedmemory_linux.go", "sharedmemory_other.go",
}

// initialVersionPatch lets a layout start at an earlier cluster version, as after an upgrade.
var initialVersionPatch = Patch{
	"internal/store/bundled", "ClusterVersion: wire.MaxVersion", "ClusterVersion: wire.GetSimulatedClusterVersion()",
}

// storageDelayPatch stands in for the CPU time of storage, which is not simulated.
var storageDelayPatch = Patch{
	"internal/store/bundled/storage/shard", "d.engine.SetCaughtUp(", "simulateStorageDelay()\nd.engine.SetCaughtUp(",
}

// tableImportPatches stand in for the size of a shard whose import writes tables.
var tableImportPatches = []Patch{
	{"internal/store/bundled/storage/shard", "written := newWriteSet(", "j.target.SimulateLargeStart(j.ctx)\nwritten := newWriteSet("},
	{"internal/store/bundled/storage/shard", "size := dump.SizeVT()", "j.target.SimulateLargePage()\nsize := dump.SizeVT()"},
	{
		"internal/store/bundled/storage/shard", "pages = d.engine.NewRowReader(",
		"options.MaxBytes = engine.GetSimulatedPageBytes(pageBytes)\npages = d.engine.NewRowReader(",
	},
}

// reducedConstants make a run of a few seconds and megabytes write checkpoints, recycle log files and
// truncate the log, give tables prefix filters, and send its larger requests in fragments and to the followers.
// Each Original is the name of a constant, and each Replacement its value.
var reducedConstants = []Patch{
	{"internal/store", "defaultCheckpointInterval", "2 * time.Second"},
	{"internal/store/changefeed", "maxOverdraftBytes", "256"},
	{"internal/store/client", "minWindowBytes", "1 << 10"},
	{"internal/store", "defaultTruncationPointBytes", "16 << 10"},
	{"internal/store/bundled", "maxSegmentBytes", "128 << 10"},
	{"internal/store/bundled", "zeroFillStepBytes", "64 << 10"},
	{"internal/store/bundled/log/partition", "minMulticastBytes", "100"},
	{"internal/lane", "MaxSmallBytes", "256"},
	{"internal/lane", "MaxMediumBytes", "8 << 10"},
	{"internal/lane", "minFragmentBytes", "64"},
	{"internal/lane", "initialWindowBytes", "256"},
}

func (o *Overlay) setConstant(constant Patch) error {
	pattern := regexp.MustCompile(`\b` + constant.Original + ` += .*`)
	patch := Patch{constant.Path, constant.Original + " = ", constant.Original + " = " + constant.Replacement}
	if err := o.visitSources(filepath.Join(o.moduleRoot, constant.Path), func(_, content string) {
		patch.Original = cmp.Or(pattern.FindString(content), patch.Original)
	}); err != nil {
		return err
	}
	return o.applyPatches(o.moduleRoot, []Patch{patch})
}

func (o *Overlay) patchProduct() error {
	o.files[filepath.Join(o.moduleRoot, "internal/simulation/process/bind.go")] = bindSource
	o.files[filepath.Join(o.moduleRoot, "internal/wire/simulation.go")] = wireSource
	o.files[filepath.Join(o.moduleRoot, "internal/store/bundled/storage/shard/simulation.go")] = shardSource
	o.files[filepath.Join(o.moduleRoot, "internal/store/bundled/storage/engine/simulation.go")] = engineSource
	for _, name := range replacedFiles {
		o.files[filepath.Join(o.moduleRoot, "internal/wire", name)] = ""
	}
	for _, constant := range reducedConstants {
		if err := o.setConstant(constant); err != nil {
			return err
		}
	}
	return o.applyPatches(o.moduleRoot, append([]Patch{initialVersionPatch, storageDelayPatch}, tableImportPatches...))
}
