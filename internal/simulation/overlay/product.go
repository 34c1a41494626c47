package overlay

import (
	"cmp"
	_ "embed"
	"path/filepath"
	"regexp"
	"strings"
)

//go:embed testdata/bind.go
var bindSource string

// portableDirectories are compiled as for a system other than Linux, because their Linux code calls
// the kernel directly.
var portableDirectories = []string{"internal/wire"}

// reducedConstants make a run of a few seconds and megabytes write checkpoints, recycle log files and
// truncate the log. Each Original is the name of a constant, and each Replacement its value.
var reducedConstants = []Patch{
	{"internal/store", "defaultCheckpointInterval", "2 * time.Second"},
	{"internal/store", "defaultTruncationPointBytes", "16 << 10"},
	{"internal/store/bundled", "maxSegmentBytes", "128 << 10"},
	{"internal/store/bundled", "zeroFillStepBytes", "64 << 10"},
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
	for _, constant := range reducedConstants {
		if err := o.setConstant(constant); err != nil {
			return err
		}
	}
	for _, directory := range portableDirectories {
		if err := o.visitSources(filepath.Join(o.moduleRoot, directory), func(path, content string) {
			if strings.HasSuffix(path, "_linux.go") {
				o.files[path] = ""
			} else if portable, ok := strings.CutPrefix(content, "//go:build !linux"); ok {
				o.files[path] = "//" + portable
			}
		}); err != nil {
			return err
		}
	}
	return nil
}
