// Package buildinfo reports the release version of the binary.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

const modulePath = "github.com/seqkv/seqkv"

// release is set with -ldflags "-X github.com/seqkv/seqkv/internal/buildinfo.release=VERSION".
var release string

// GetVersion returns the release version, the module version, or "devel".
var GetVersion = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == modulePath && module.Version != "(devel)" && module.Version != "" {
				return module.Version
			}
		}
	}
	return "devel"
})
