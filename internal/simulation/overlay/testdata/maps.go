// This file is added to package internal/runtime/maps.

package maps

import (
	"internal/abi"
	"unsafe"
)

// hashKey gives all keys that may be addresses one hash, because addresses differ between runs and
// would decide the order of iteration.
func hashKey(mapType *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	hash := mapType.Hasher(key, seed)
	switch mapType.Key.Kind() {
	case abi.Pointer, abi.UnsafePointer, abi.Chan, abi.Interface:
		return 0
	}
	return hash
}
