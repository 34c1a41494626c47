package client

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// minWeight keeps the order of the processes with the highest penalty defined.
const minWeight = 1e-6

// orderAddresses sorts a copy of addresses by weighted rendezvous hashing. Over all seeds, an address
// is first in proportion to 100 minus its element of penalties, which may be missing. A change of one
// penalty moves only the clients that it must, so slow processes lose nodes without herding.
func orderAddresses(addresses []string, penalties []uint32, seed uint64) []string {
	scores := make(map[string]float64, len(addresses))
	for index, address := range addresses {
		weight := 100.0
		if index < len(penalties) {
			weight = max(weight-float64(penalties[index]), minWeight)
		}
		uniform := (float64(xxh3.HashStringSeed(address, seed)>>11) + 1) / (1 << 53)
		scores[address] = -math.Log(uniform) / weight
	}
	return slices.SortedFunc(slices.Values(addresses), func(left, right string) int {
		return cmp.Compare(scores[left], scores[right])
	})
}
