package txn

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// GetConsumerPartition returns the partition of key among the members of a consumer. It is part of the stored format.
func GetConsumerPartition(key []byte) int { return int(xxh3.Hash(key) % MaxConsumerMembers) }

// SkipPartitions returns request with the hint that its caller ignores the partitions whose bits are set in partitions.
// A store before protocol version 7 still sends their changes.
func SkipPartitions(request WatchRequest, partitions uint64) WatchRequest {
	request.skippedPartitions = partitions
	return request
}

// GetSkippedPartitions returns the argument of SkipPartitions, or zero.
func GetSkippedPartitions(request WatchRequest) uint64 { return request.skippedPartitions }

// DeletePartitions deletes those changes of one transaction that are in the partitions whose bits are set in partitions.
// It keeps all of a transaction with a range delete, which one member gets whole.
func DeletePartitions(changes []Change, partitions uint64) []Change {
	if partitions == 0 {
		return changes
	}
	for index := range changes {
		if changes[index].Kind == MutationDeleteRange {
			return changes
		}
	}
	return slices.DeleteFunc(changes, func(change Change) bool { return partitions>>GetConsumerPartition(change.Key)&1 != 0 })
}
