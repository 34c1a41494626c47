package vnet

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// createNamespace returns a handle of a new network namespace.
func createNamespace() (*os.File, error) {
	const path = "/proc/thread-self/ns/net"
	runtime.LockOSThread()
	original, err := os.Open(path)
	if err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	defer original.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		runtime.UnlockOSThread()
		return nil, os.NewSyscallError("unshare", err)
	}
	created, openErr := os.Open(path)
	if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
		// The thread stays locked, so that no other goroutine runs in the wrong namespace.
		return nil, os.NewSyscallError("setns", err)
	}
	runtime.UnlockOSThread()
	return created, openErr
}
