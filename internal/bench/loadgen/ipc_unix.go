//go:build unix

package loadgen

import (
	"errors"
	"net"
	"os"
	"syscall"
)

func mapFile(file *os.File, size int) ([]byte, error) {
	return syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func unmapFile(memory []byte) { _ = syscall.Munmap(memory) }

func createSocketPair() (net.Conn, *os.File, error) {
	// ForkLock keeps a concurrent start from inheriting the descriptors.
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	local, remote := os.NewFile(uintptr(descriptors[0]), "control"), os.NewFile(uintptr(descriptors[1]), "control")
	defer local.Close()
	connection, err := net.FileConn(local)
	if err != nil {
		return nil, nil, errors.Join(err, remote.Close())
	}
	return connection, remote, nil
}
