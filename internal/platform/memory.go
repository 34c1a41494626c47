// Package platform reads the limits that the operating system sets for this process, and adapts
// the process to them.
package platform

import (
	"errors"
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
)

// GetMemoryBytes returns the memory that this process can use, or zero if it is unknown: the lowest
// of the machine's memory and the limits of its cgroup and that cgroup's ancestors, in v1 or v2.
func GetMemoryBytes() int64 { return selectMemoryBytes(memory.TotalMemory(), memlimit.FromCgroup) }

func selectMemoryBytes(machineBytes uint64, readCgroupLimit memlimit.Provider) int64 {
	limitBytes, err := readCgroupLimit()
	switch {
	case err == nil:
		return int64(min(machineBytes, limitBytes))
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup),
		errors.Is(err, memlimit.ErrCgroupsNotSupported):
	default:
		slog.Warn("cannot read the cgroup memory limit; assuming the machine's memory", "error", err)
	}
	return int64(machineBytes)
}
