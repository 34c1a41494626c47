// This file is added to package engine.

package engine

import (
	"context"
	"math/rand/v2"
	"os"
	"time"
)

const (
	simulatedPageBytes    = 512
	maxSimulatedPageDelay = 20 * time.Millisecond
)

func simulatesTableImports() bool { return os.Getenv("SIMULATED_TABLE_IMPORTS") == "true" }

// GetSimulatedPageBytes divides the few rows of a shard into many pages.
func GetSimulatedPageBytes(pageBytes int) int {
	if simulatesTableImports() {
		return simulatedPageBytes
	}
	return pageBytes
}

// SimulateLargeStart waits until the import can write tables.
func (i *Importer) SimulateLargeStart(ctx context.Context) {
	if e := i.engine; simulatesTableImports() && e.importer.Load() == i {
		_ = e.pollUntil(ctx, func() bool {
			e.requestCheckpointFrom(i.startStamp)
			return e.base.Load().stamp >= i.startStamp
		})
	}
}

// SimulateLargePage lets batches and checkpoints come between two pages.
func (i *Importer) SimulateLargePage() {
	if i.usesTables && simulatesTableImports() {
		time.Sleep(rand.N(maxSimulatedPageDelay))
	}
}
