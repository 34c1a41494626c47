package devcluster

import (
	"slices"
	"strings"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
)

// IsSequencerSettled reports whether the lease has reached the process that default priorities prefer:
// the store leader, or any gateway. With other priorities, any holder counts.
func (c *Cluster) IsSequencerSettled(status *seqkvv1.ClusterStatus) bool {
	hasPriorityFlag := slices.ContainsFunc(c.GetProcesses(), func(process *Process) bool {
		return slices.ContainsFunc(process.Command, func(argument string) bool {
			return strings.HasPrefix(argument, "--priority") || strings.HasPrefix(argument, "--sequencer-priority")
		})
	})
	switch holder := c.FindProcess(status.GetSequencer()); {
	case status.GetSequencer() == "":
		return false
	case hasPriorityFlag:
		return true
	case holder == nil || holder.Role != RoleStore:
		return false
	default:
		return status.Backend != BackendBundled || status.Sequencer == status.StoreLeader
	}
}
