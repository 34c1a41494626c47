package shard

import (
	"time"

	"github.com/seqkv/seqkv/internal/simulation/process"
)

func simulateStorageDelay() {
	if delay := process.GetCurrent().StorageDelay; delay > 0 {
		time.Sleep(delay)
	}
}
