//go:build !linux

package raftlog

func (*segmentFile) dropCachedPages() {}
