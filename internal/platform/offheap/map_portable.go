//go:build !linux || race

package offheap

// IsSupported is false here. The race detector checks only the Go heap.
const IsSupported = false

func mapMemory(int) []byte { return nil }

func prefaultMemory([]byte) {}

func unmapMemory([]byte) {}
