package shmconn

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// namePrefix is in the abstract namespace of Unix sockets, which belongs to a network namespace like a TCP port. Its
	// number is the version of the memory's layout.
	namePrefix = "@seqkv-shmconn-1/"
	// descriptorCount is what the server sends: the memory, and the socket of each direction.
	descriptorCount = 3
)

type listener struct{ *net.UnixListener }

// Listen returns a listener whose connections are of type *Conn.
func Listen(name string) (net.Listener, error) {
	// Where a sandbox forbids this, clients must find no listener.
	memory, err := createMemory()
	if err != nil {
		return nil, err
	}
	closeDescriptors(memory)
	sockets, err := net.ListenUnix("unix", &net.UnixAddr{Name: namePrefix + name})
	if err != nil {
		return nil, err
	}
	return listener{sockets}, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

// Accept implements net.Listener.
func (l listener) Accept() (net.Conn, error) {
	for {
		client, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		conn, err := shareMemory(client)
		_ = client.Close()
		if err == nil {
			return conn, nil
		} else if !errors.Is(err, unix.EPIPE) {
			// Otherwise the client has left.
			return nil, err
		}
	}
}

func createMemory() (int, error) {
	memory, err := unix.MemfdCreate("seqkv-shmconn", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		if err = unix.Ftruncate(memory, mappingBytes); err == nil {
			// An access beyond the end of a file would crash the process.
			_, err = unix.FcntlInt(uintptr(memory), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
		}
		if err == nil {
			return memory, nil
		}
		closeDescriptors(memory)
	}
	return 0, fmt.Errorf("create shared memory of %d bytes: %w", mappingBytes, err)
}

// shareMemory creates a connection, and sends its other end to client. That does not block, because client is new.
func shareMemory(client *net.UnixConn) (*Conn, error) {
	memory, err := createMemory()
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(memory)
	var ownSockets, clientSockets []int
	for range 2 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			closeDescriptors(append(ownSockets, clientSockets...)...)
			return nil, fmt.Errorf("socketpair: %w", err)
		}
		ownSockets, clientSockets = append(ownSockets, pair[0]), append(clientSockets, pair[1])
	}
	defer closeDescriptors(clientSockets...)
	if _, _, err := client.WriteMsgUnix([]byte{0}, unix.UnixRights(append(clientSockets, memory)...), nil); err != nil {
		closeDescriptors(ownSockets...)
		return nil, err
	}
	return newConn(client.LocalAddr(), memory, [2]int(ownSockets), 0)
}

// Dial connects to the listener with name. It fails at once if there is none.
func Dial(ctx context.Context, name string) (*Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "unix", namePrefix+name)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.SetDeadline(time.Now()) })()
	control := make([]byte, unix.CmsgSpace(descriptorCount*4))
	_, controlBytes, _, _, err := server.(*net.UnixConn).ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	var descriptors []int
	if messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]); len(messages) > 0 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	if len(descriptors) != descriptorCount || !hasFixedSize(descriptors[2]) {
		closeDescriptors(descriptors...)
		return nil, fmt.Errorf("listener %q sent %d descriptors, expected two sockets and sealed memory of %d bytes",
			name, len(descriptors), mappingBytes)
	}
	defer closeDescriptors(descriptors[2])
	return newConn(server.RemoteAddr(), descriptors[2], [2]int(descriptors), 1)
}

func hasFixedSize(memory int) bool {
	var status unix.Stat_t
	seals, err := unix.FcntlInt(uintptr(memory), unix.F_GET_SEALS, 0)
	return err == nil && seals&unix.F_SEAL_SHRINK != 0 && unix.Fstat(memory, &status) == nil && status.Size == mappingBytes
}
