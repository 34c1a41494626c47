package verdict

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// CountVersions counts the peers of connections by protocol version and build, in that order.
func CountVersions(connections []*wire.Conn) (counts []*pb.SequencerStatus_Version) {
	for _, conn := range connections {
		counts = addVersionCount(counts, conn.Peer.MaxVersion, conn.Peer.Build, 1)
	}
	return counts
}

// FetchNodeVersions counts the nodes of every store process of view. The sequencer's report would
// omit those of a store process to which it has no link, and all of them while there is no sequencer.
func FetchNodeVersions(ctx context.Context, endpoint *wire.Endpoint, view *pb.View,
) (counts []*pb.SequencerStatus_Version, err error) {
	for _, address := range store.ListAddresses(view) {
		report, err := fetchRelayReport(ctx, endpoint, address)
		if err != nil {
			return nil, fmt.Errorf("ask store %s for the versions of its nodes: %w", address, err)
		}
		for _, count := range report.Versions {
			counts = addVersionCount(counts, count.MaxVersion, count.Build, count.NodeCount)
		}
	}
	return counts, nil
}

func fetchRelayReport(ctx context.Context, endpoint *wire.Endpoint, address string) (*pb.RelayReport, error) {
	// The origin of a candidate is odd, so no relay takes this connection for the holder's link.
	const origin = 2
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	conn, err := endpoint.Dial(ctx, address, store.Service)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// The status of another store can be older than a rollback.
	if conn.Version < wire.MaxVersion {
		return nil, txn.ErrIncompatible.Withf("store %q speaks up to version %d", conn.Peer.Name, conn.Version)
	}
	report := &pb.RelayReport{}
	return report, wire.NewCaller(conn, nil).Call(ctx, store.TypeAnnounce, &pb.Announcement{Origin: origin}, report)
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
