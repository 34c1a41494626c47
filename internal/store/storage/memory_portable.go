//go:build !linux || race

package storage

// Chunks are on the Go heap here, where the race detector can check them.
const chunkPages = 256

func mapChunk() *[chunkPages]page { return new([chunkPages]page) }

func prefaultChunk(*[chunkPages]page) {}

func unmapChunk(*[chunkPages]page) {}

const isPoolOffHeap = false
