package verdict

import (
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

// CountVersions counts the peers of connections by protocol version and build, in that order.
func CountVersions(connections []*wire.Conn) (counts []*pb.SequencerStatus_Version) {
	for _, conn := range connections {
		counts = addVersionCount(counts, conn.Peer.MaxVersion, conn.Peer.Build, 1)
	}
	return counts
}

func addVersionCount(counts []*pb.SequencerStatus_Version, version uint32, build string, nodeCount uint32,
) []*pb.SequencerStatus_Version {
	index, isFound := slices.BinarySearchFunc(counts, build, func(count *pb.SequencerStatus_Version, build string) int {
		return cmp.Or(cmp.Compare(count.MaxVersion, version), cmp.Compare(count.Build, build))
	})
	if !isFound {
		counts = slices.Insert(counts, index, &pb.SequencerStatus_Version{MaxVersion: version, Build: build})
	}
	counts[index].NodeCount += nodeCount
	return counts
}
