package shard

import (
	"cmp"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/process"
)

func simulateStorageDelay() {
	if delay := process.GetCurrent().StorageDelay; delay > 0 {
		time.Sleep(delay)
	}
}

func runAfterSharingDelay(task func()) {
	if delay := process.GetCurrent().SharingDelay; delay > 0 {
		time.AfterFunc(rand.N(delay), task)
	} else {
		task()
	}
}

func getSimulatedStorageBytes(defaultBytes int64) int64 {
	storageBytes, _ := strconv.ParseInt(os.Getenv("SIMULATED_STORAGE_BYTES"), 10, 64)
	return cmp.Or(storageBytes, defaultBytes)
}
