//go:build !linux

package bench

func listCPUs() []int { return nil }

func setAffinity([]int) {}
