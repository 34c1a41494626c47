package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictFile removes the clean pages of the file at path, if it still exists, from the page cache.
func evictFile(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}
