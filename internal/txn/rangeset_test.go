package txn

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetMatchesBitmap(t *testing.T) {
	const keyCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	// Key 0 is the empty start, and an end of keyCount is unbounded.
	getKey := func(index int) []byte { return make([]byte, index%keyCount) }
	createRange := func() (Range, uint) {
		start, end := random.IntN(keyCount), 1+random.IntN(keyCount)
		return Range{Start: getKey(start), End: getKey(end)}, (1<<end - 1) &^ (1<<start - 1)
	}
	createSet := func() (set RangeSet, bitmap uint) {
		for range random.IntN(4) {
			keyRange, bits := createRange()
			set, bitmap = set.Add(keyRange), bitmap|bits
		}
		return set, bitmap
	}
	checkSet := func(expected uint, actual RangeSet) {
		for index := range keyCount {
			require.Equal(t, expected>>index&1 == 1, actual.Contains(getKey(index)), "%v", actual)
		}
		require.Equal(t, NewRangeSet(actual...), actual)
	}
	for range 5000 {
		first, firstBits := createSet()
		second, secondBits := createSet()
		checkSet(firstBits|secondBits, first.Add(second...))
		checkSet(firstBits&^secondBits, first.Subtract(second))
		checkSet(firstBits&secondBits, first.Intersect(second))
		keyRange, bits := createRange()
		require.Equal(t, bits&^firstBits == 0, first.Covers(keyRange))
		require.Equal(t, bits&firstBits != 0, first.Overlaps(keyRange))
	}
}
