//go:build !linux

package bench

func evictFile(string) {}
