//go:build !linux

package wal

func (*segmentFile) dropCachedPages() {}
