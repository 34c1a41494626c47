//go:build !linux

package platform

// ReadBirthTime returns zero, which means that the creation time of a file is unknown.
func ReadBirthTime(string) int64 { return 0 }

// ReadDeviceID returns zero, which means that the file system of a file is unknown.
func ReadDeviceID(string) uint64 { return 0 }
