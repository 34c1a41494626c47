package faultplan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundLimitsDestructiveAndExclusiveFaults(t *testing.T) {
	plain, destructive := Fault[int]{Name: "plain"}, Fault[int]{Name: "destructive", IsDestructive: true}
	exclusive := Fault[int]{Name: "exclusive", IsExclusive: true}
	// The first draw is the number of faults less one.
	draws := []int{5, 0, 1, 2, 1, 2, 0}
	actual := PickFaults([]Fault[int]{plain, destructive, exclusive}, 6, 1, func(int) (index int) {
		index, draws = draws[0], draws[1:]
		return index
	})
	require.Equal(t, []Fault[int]{exclusive, plain, destructive, plain}, actual)
}
