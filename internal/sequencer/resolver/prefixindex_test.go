package resolver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The reads begin with one family of keys, so the rules that they activate later need a shorter stem and a
// longer prefix. The puts are hashed queueLength steps before their commit, so some have outdated rules.
func TestRangeSearchEqualsLinearSearchWhileRulesChange(t *testing.T) {
	const stepCount, queueLength = 6000, 100
	random, w := rand.New(rand.NewPCG(1, 1)), newWindow(GetLimits(0), 0)
	defer w.free()
	w.searchSteps = math.MaxInt
	var written [][]byte
	var queued []*item
	formatKey := func(family, number int) []byte { return fmt.Appendf(nil, "family%d/%05d", family, number) }
	for step := range stepCount {
		key := formatKey(random.IntN(3), random.IntN(3000))
		w.appendExpiry(hashKey(key), key)
		w.finishVersion(txn.ID{})
		written = append(written, key)

		put := txn.Mutation{Kind: txn.MutationPut, Key: formatKey(random.IntN(3), random.IntN(3000))}
		entry := txn.EncodeEntry(&txn.Transaction{ID: txn.NewID(1), Mutations: []txn.Mutation{put}}, 1)
		segment := DecodeSegment([][]byte{entry}, []int64{0})
		segment.HashPrefixes(w.prefixes.rules)
		if queued = append(queued, &segment.items[0]); len(queued) > queueLength {
			w.commit(queued[0], nil, &pb.Batch{}, new(store.AddExpiries))
			written, queued = append(written, queued[0].transaction.Mutations[0].Key), queued[1:]
		}

		family, first := random.IntN(1+3*step/stepCount), random.IntN(3000)
		keyRange := txn.Range{Start: formatKey(family, first), End: formatKey(family, first+1+random.IntN(20))}
		readVersion := max(len(written)-random.IntN(1000), 0)
		position := w.findWriteInRange(keyRange, w.getPositionAfter(uint64(readVersion)))
		require.Equal(t, slices.ContainsFunc(written[readVersion:], keyRange.Contains), position != 0, "step %d", step)
	}
	require.True(t, slices.ContainsFunc(w.prefixes.chains, func(c *prefixChains) bool {
		return c.rule.byteCount > 0 && len(c.stem) == 0
	}), "no rule has a longer prefix for all families")
}
