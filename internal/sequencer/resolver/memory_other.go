//go:build !linux

package resolver

// mapMemory returns nil, which makes the caller use the Go heap.
func mapMemory(int) []byte { return nil }

func unmapMemory([]byte) {}
