package convert

import (
	"fmt"
	"slices"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/pb"
)

// maxQuietClockLag is the lag of the expiry clock above which the status has a warning.
const maxQuietClockLag = 30 * time.Second

// EncodeStatus joins the reports of the store and of the sequencer, which may be nil.
func EncodeStatus(store *pb.StoreStatus, sequencer *pb.SequencerStatus) *seqkvv1.ClusterStatus {
	state := store.GetState()
	status := &seqkvv1.ClusterStatus{
		ClusterId:      store.ClusterId,
		Backend:        store.Backend,
		Sequencer:      state.GetHolder().GetCandidate().GetName(),
		Standby:        state.GetStandby().GetCandidate().GetName(),
		StoreLeader:    store.Leader,
		Epoch:          state.GetEpoch(),
		Version:        state.GetVersion(),
		QueueDepth:     store.QueueDepth,
		ClusterVersion: state.GetClusterVersion(),
		Warnings:       store.Warnings,
		Stores: mapSlice(store.Members, func(member *pb.Member) *seqkvv1.ClusterStatus_Store {
			return &seqkvv1.ClusterStatus_Store{
				Name: member.Name, Address: member.Address, Role: member.Role, Health: member.Health,
				Sequence: member.Sequence, Build: member.Build, ProtocolVersion: member.MaxVersion,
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
	if state.GetRestoring() {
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
