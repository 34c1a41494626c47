package bundled

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seqkv/seqkv/internal/store/storetest"
)

// The backlog spans several groups of batches and several chunks of entries, and each key is written many times.
func TestRestartedStoreReplaysLongBacklog(t *testing.T) {
	const batchCount, batchSize, keyCount, valueBytes = 48, 100, 1500, 1000
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	for batch := range batchCount {
		decisions := make([]*storetest.Decision, batchSize)
		for offset := range decisions {
			index := batch*batchSize + offset
			value := fmt.Sprint(index, strings.Repeat("v", valueBytes))
			decisions[offset] = w.NewWinner(storetest.Put(fmt.Sprint("key", index%keyCount), value))
		}
		w.Apply(decisions...)
	}
	c.restartProcesses()
	w.Backends = c.getBackends()
	w.CheckContent()
}
