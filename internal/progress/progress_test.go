package progress

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentOperationsShareAnOutput(t *testing.T) {
	const operationCount = 100
	var output strings.Builder
	var operations sync.WaitGroup
	for range operationCount {
		_, finish := Start(&output, "copy", 0, Bytes)
		operations.Go(finish)
	}
	operations.Wait()
	require.Equal(t, operationCount, strings.Count(output.String(), "copy: 0 bytes in"))
}
