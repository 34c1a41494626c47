//go:build !linux

package platform

func readBootClock() BootClock { return BootClock{} }
