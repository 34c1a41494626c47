//go:build unix

package test

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

const slowHandoffPattern = `"transferring leadership".* is_slow=true|phase=finishing .*renewals take`

// roleChangePattern matches the log lines in which a process gives up or loses a role. They sort by their time.
var roleChangePattern = regexp.MustCompile(
	`(?m)^time=.*(` + slowHandoffPattern + `|knows no leader|phase=(finishing|vacating|ended)).*$`)

// roleWatch has the roles of a cluster at one moment.
type roleWatch struct {
	clusterStatus
	t          *testing.T
	cluster    *harness.Cluster
	logOffsets map[*devcluster.Process]int64
}

func watchRoles(t *testing.T, cluster *harness.Cluster) *roleWatch {
	w := &roleWatch{t: t, cluster: cluster, logOffsets: make(map[*devcluster.Process]int64)}
	for _, process := range cluster.GetProcesses() {
		info, err := os.Stat(process.LogPath)
		require.NoError(t, err)
		w.logOffsets[process] = info.Size()
	}
	w.clusterStatus = getStatus(t, cluster)
	return w
}

// requireNoFailover requires isUnchanged of the current roles, unless the first change was that the store leader
// or the sequencer handed over because it was slower than its peers. Other work on the machine can cause that.
func (w *roleWatch) requireNoFailover(isUnchanged func(after clusterStatus) bool) {
	w.t.Helper()
	if isUnchanged(getStatus(w.t, w.cluster)) {
		return
	}
	var changes []string
	for _, process := range []*devcluster.Process{w.storeLeader, w.sequencer} {
		log, err := os.ReadFile(process.LogPath)
		require.NoError(w.t, err)
		changes = append(changes, roleChangePattern.FindAllString(string(log[w.logOffsets[process]:]), -1)...)
	}
	require.NotEmpty(w.t, changes, "a role has changed, and its holder has logged no cause")
	require.Regexp(w.t, slowHandoffPattern, slices.Min(changes), "a role was lost")
	w.t.Log("a slow process handed over:", slices.Min(changes))
}
