package store

import (
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
)

// MaxStandbyLag is the lag above which a standby is behind. It exceeds txn.ProgressInterval plus a failover.
const MaxStandbyLag = 5 * time.Second

// MaxClockLead limits the step of cluster time in a switch. Commit times and the dates of IDs take that step.
const MaxClockLead = 30 * time.Second

// GetStandbyLag returns the age of the last batch that the standby is known to have, at the time now of the cluster with
// replication.
func GetStandbyLag(replication *pb.Replication, now int64) (lag time.Duration, isKnown bool) {
	batchTime := replication.GetPosition().GetTime()
	if replication.GetRole() == pb.Replication_ROLE_STANDBY {
		now -= replication.Position.GetClockLead()
	}
	return time.Duration(max(now-batchTime, 0)) * time.Microsecond, batchTime != 0 && replication.GetPeer() != nil
}

// ListReplicationWarnings returns the warnings of a status about the pair of the cluster with state, at its time now.
func ListReplicationWarnings(state *pb.State, now int64) (warnings []string) {
	replication := state.GetReplication()
	switch lag, isKnown := GetStandbyLag(replication, now); {
	case replication.GetFailure() != "":
		// The failure may name a key.
		warnings = append(warnings, "the standby cluster has stopped; 'seqkv standby status' says why")
	case replication.GetIsStandbyCopying():
		warnings = append(warnings, "the standby cluster is still copying, and cannot take over")
	case isKnown && lag > MaxStandbyLag:
		warnings = append(warnings, fmt.Sprintf("the standby cluster is %s behind", lag.Round(time.Second)))
	}
	if lead := time.Duration(replication.GetPosition().GetClockLead()) * time.Microsecond; lead.Abs() > MaxClockLead {
		warnings = append(warnings, fmt.Sprintf("the standby's cluster time minus the primary's is %s, so a switch is refused, "+
			"and a promotion waits until the standby's time has passed the primary's", lead.Round(time.Second)))
	}
	for _, succession := range ListUnfenced(replication) {
		if !IsPrimary(state) {
			break
		}
		warnings = append(warnings, fmt.Sprintf("the former primary %q is not fenced yet, and may take commits; if it is "+
			"gone for good, run 'seqkv standby remove --cluster-id %[1]s'", succession.Predecessor.GetClusterId()))
	}
	return warnings
}
