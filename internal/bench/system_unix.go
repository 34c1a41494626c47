//go:build unix

package bench

import (
	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/devcluster"
)

// tmpfsMagic is the file system type of tmpfs on Linux.
const tmpfsMagic = 0x01021994

func isInMemory(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == tmpfsMagic
}

func pauseChild(child *devcluster.Child) error { return child.Signal(unix.SIGSTOP) }

func resumeChild(child *devcluster.Child) error { return child.Signal(unix.SIGCONT) }
