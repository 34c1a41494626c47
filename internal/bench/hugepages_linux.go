package bench

import (
	"os"
	"reflect"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes  = 2 << 20
	heapArenaBytes = 64 << 20
)

var heapObject *[64]byte

func useHugePages() {
	heapObject = new([64]byte)
	address := uintptr(unsafe.Pointer(heapObject))
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, address&^(heapArenaBytes-1), 2*heapArenaBytes, unix.MADV_HUGEPAGE)
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, address&^(hugePageBytes-1), hugePageBytes, unix.MADV_COLLAPSE)
	end := reflect.ValueOf(useHugePages).Pointer()
	for page := uintptr(0x400000); page < end; page += hugePageBytes {
		if _, _, errno := unix.RawSyscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE); errno != 0 {
			os.Stderr.WriteString("collapse: " + errno.Error() + "\n")
		}
	}
}
