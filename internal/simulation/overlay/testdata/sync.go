// This file is added to package sync.

package sync

import "runtime"

func countLock(delta int32) { runtime.Simulator{}.CountLock(delta) }

func countAttempt(isLocked *bool) {
	if *isLocked {
		runtime.Simulator{}.CountAcquiredLock()
	}
}
