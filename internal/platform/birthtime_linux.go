package platform

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns the creation time of the file at path in nanoseconds, or zero if the file system
// does not report it. No program can set that time, so a copy of the file has another.
func ReadBirthTime(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil ||
		status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}

// ReadDeviceID returns the device of the file system that has the file at path, or zero if that is unknown.
func ReadDeviceID(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) != nil {
		return 0
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor)
}
