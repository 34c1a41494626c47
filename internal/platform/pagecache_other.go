//go:build !linux

package platform

// DropCachedPages has an effect only on Linux.
func DropCachedPages(uintptr) {}
