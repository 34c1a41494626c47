//go:build !linux

package platform

// AdviseHugeHeap has no effect on this system.
func AdviseHugeHeap() {}
