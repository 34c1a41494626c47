package upgrade

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeThatOneListOmitsBlocksFinalization(t *testing.T) {
	expected := []string{"1 nodes"}
	results := [][]string{nil, expected, nil, {"2 nodes"}, expected, expected}
	blockers, err := listUntilStable(t.Context(), func() (result []string, _ error) {
		result, results = results[0], results[1:]
		return result, nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, blockers)

	ctx, cancel := context.WithCancel(t.Context())
	_, err = listUntilStable(ctx, func() ([]string, error) {
		cancel()
		return nil, nil
	})
	require.ErrorIs(t, err, context.Canceled)
}
