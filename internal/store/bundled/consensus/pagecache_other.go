//go:build !linux

package consensus

func (*segmentFile) dropCachedPages() {}
