package convert

import (
	"fmt"
	"slices"
	"strings"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// maxQuietClockLag is the lag of the expiry clock above which the status has a warning.
const maxQuietClockLag = 30 * time.Second

// EncodeStatus joins the reports of the store and of the sequencer, which may be nil.
func EncodeStatus(stores *pb.StoreStatus, sequencer *pb.SequencerStatus) *seqkvv1.ClusterStatus {
	state := stores.GetState()
	status := &seqkvv1.ClusterStatus{
		ClusterId:      stores.ClusterId,
		Backend:        stores.Backend,
		Sequencer:      state.GetHolder().GetCandidate().GetName(),
		Standby:        state.GetStandby().GetCandidate().GetName(),
		StoreLeader:    stores.Leader,
		Epoch:          state.GetEpoch(),
		Version:        state.GetVersion(),
		QueueDepth:     stores.QueueDepth,
		ClusterVersion: state.GetClusterVersion(),
		Warnings:       stores.Warnings,
		Stores: mapSlice(stores.Members, func(member *pb.Member) *seqkvv1.ClusterStatus_Store {
			return &seqkvv1.ClusterStatus_Store{
				Name: member.Name, Address: member.Address, Role: member.Role, Health: member.Health,
				Sequence: member.Sequence, Build: member.Build, ProtocolVersion: member.MaxVersion, FreeDiskBytes: member.FreeBytes,
			}
		}),
		NodeVersions: mapSlice(
			sequencer.GetVersions(),
			func(version *pb.SequencerStatus_Version) *seqkvv1.ClusterStatus_NodeVersion {
				return &seqkvv1.ClusterStatus_NodeVersion{
					Build:           version.Build,
					ProtocolVersion: version.MaxVersion,
					NodeCount:       version.NodeCount,
				}
			},
		),
		HotKeys: mapSlice(
			sequencer.GetHotKeys(),
			func(hotKey *pb.SequencerStatus_HotKey) *seqkvv1.ClusterStatus_HotKey {
				return &seqkvv1.ClusterStatus_HotKey{
					Key: hotKey.Key, ConflictCount: hotKey.ConflictCount, RefusalCount: hotKey.RefusalCount,
				}
			},
		),
	}
	if status.Sequencer != "" {
		status.Throughput = stores.Sequencer.GetThroughput()
	}
	if archive := state.GetArchive(); archive != nil {
		status.Archive = &seqkvv1.ClusterStatus_Archive{
			LagSeconds: float64(max(stores.Time-archive.CoveredTime, 0)) / 1e6, HasBase: archive.HasBase,
		}
	}
	if replication := state.GetReplication(); replication != nil {
		status.Pair = encodePair(replication, stores.Time)
	}
	if state.GetRestoring() && state.Replication.GetCopy() != nil {
		status.Warnings = append(status.Warnings, "this standby cluster is still copying, and cannot take over")
	} else if state.GetRestoring() {
		status.Warnings = append(
			[]string{"a restore is running or was interrupted; the cluster serves no reads or commits"},
			status.Warnings...)
	}
	if lag := state.GetCommitClock().GetLag(); lag > maxQuietClockLag.Microseconds() {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"the expiry clock is %d s behind cluster time, so keys outlast their expire_time; "+
				"if the wall clocks of the stores are right, run 'seqkv clock advance'", lag/1e6))
	}
	// A warning names no key, because a token may not be allowed to see it.
	if slices.ContainsFunc(status.HotKeys, func(key *seqkvv1.ClusterStatus_HotKey) bool { return key.RefusalCount > 0 }) {
		status.Warnings = append(status.Warnings, "admission was limited by contention in the last 30 s: a key gets "+
			"more read-modify-write transactions than it can commit; 'seqkv top' names it; use an add or a script")
	}
	for _, version := range status.NodeVersions {
		status.NodeCount += version.NodeCount
	}
	return status
}

func encodePair(replication *pb.Replication, now int64) *seqkvv1.ClusterStatus_Pair {
	pair := &seqkvv1.ClusterStatus_Pair{
		Role: strings.ToLower(strings.TrimPrefix(replication.Role.String(), "ROLE_")), PeerClusterId: replication.Peer.GetClusterId(),
	}
	if lag, isKnown := store.GetStandbyLag(replication, now); isKnown && replication.Copy == nil && !replication.IsStandbyCopying {
		pair.LagSeconds = new(lag.Seconds())
	}
	return pair
}
