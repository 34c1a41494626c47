//go:build unix

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// regionRoundTrip is the round trip between the stores of a pair.
const regionRoundTrip = 80 * time.Millisecond

// clusterPair is two clusters whose clients share the recorder of the first primary.
type clusterPair struct {
	t                *testing.T
	primary, standby *harness.Cluster
	// recording is the first primary. Its Clients are those of the history.
	recording    *harness.Cluster
	tlsDirectory string
}

// startPair starts two clusters without nodes, which do not know each other yet.
func startPair(t *testing.T, primaryOptions, standbyOptions devcluster.Options) *clusterPair {
	p := &clusterPair{t: t, tlsDirectory: primaryOptions.TLSDirectory}
	var group errgroup.Group
	for cluster, options := range map[**harness.Cluster]devcluster.Options{&p.primary: primaryOptions, &p.standby: standbyOptions} {
		options.Binary, options.Directory, options.TLSDirectory = getBinary(t), createDirectory(t), p.tlsDirectory
		group.Go(func() (err error) {
			if *cluster, err = harness.Start(t.Context(), harness.Options{Options: options}); err == nil {
				t.Cleanup((*cluster).Close)
				(*cluster).Network.AddRule(proxy.Rule{Matches: isBetweenRegions, Delay: regionRoundTrip / 2})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	p.recording = p.primary
	t.Cleanup(func() {
		if t.Failed() {
			require.NoError(t, p.recording.SaveHistory())
		}
	})
	return p
}

func isBetweenRegions(link proxy.Link) bool {
	return strings.HasSuffix(link.From, standby.PeerNameSuffix) || strings.HasSuffix(link.To, standby.PeerNameSuffix)
}

// cutLink holds all frames between the stores of the two clusters.
func (p *clusterPair) cutLink() (heal func()) {
	healPrimary, healStandby := p.primary.Network.AddRule(proxy.Rule{Matches: isBetweenRegions}),
		p.standby.Network.AddRule(proxy.Rule{Matches: isBetweenRegions})
	return func() { healPrimary(); healStandby() }
}

func (p *clusterPair) openNode(name string, cluster *harness.Cluster, config seqkv.Config) *seqkv.DB {
	ctx, cancel := context.WithTimeout(p.t.Context(), harness.RecoveryTimeout)
	defer cancel()
	config.Name, config.StoreAddresses, config.ExcludeFromLease, config.TLSDirectory = name, cluster.StoreAddresses, true, p.tlsDirectory
	db, err := seqkv.Open(ctx, config)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = db.Close() })
	return db
}

// addPairedClients replaces the clients of the history with nodes that have both clusters, in either order.
func (p *clusterPair) addPairedClients() []*workload.Client {
	p.recording.Clients = nil
	for index, order := range [][]*harness.Cluster{{p.primary, p.standby}, {p.standby, p.primary}} {
		name := fmt.Sprintf("paired-%d", index+1)
		db := p.openNode(name, order[0], seqkv.Config{StandbyStoreAddresses: order[1].StoreAddresses})
		p.recording.Clients = append(p.recording.Clients, workload.NewClient(name, db, p.recording.Recorder))
	}
	return p.recording.Clients
}

// runStandbyCommand runs "seqkv standby" with the stores of cluster.
func runStandbyCommand(ctx context.Context, cluster *harness.Cluster, arguments ...string) ([]byte, error) {
	return cluster.RunCommand(ctx,
		slices.Concat([]string{"standby"}, arguments, []string{"--json", "--stores", strings.Join(cluster.StoreAddresses, ",")})...)
}

func (p *clusterPair) startStandby(flags ...string) {
	_, err := runStandbyCommand(p.t.Context(), p.standby,
		append([]string{"start", "--from", strings.Join(p.primary.StoreAddresses, ",")}, flags...)...)
	require.NoError(p.t, err)
}

func fetchStandbyStatus(ctx context.Context, cluster *harness.Cluster) (status standby.Status, err error) {
	output, err := runStandbyCommand(ctx, cluster, "status")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

func (p *clusterPair) waitForStatus(cluster *harness.Cluster, isExpected func(standby.Status) bool) (status standby.Status) {
	p.t.Helper()
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) (err error) {
		if status, err = fetchStandbyStatus(ctx, cluster); err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	}))
	return status
}

// waitUntilCaughtUp waits until the standby has every version that the primary has now.
func (p *clusterPair) waitUntilCaughtUp() {
	p.t.Helper()
	version := p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "primary" }).Version
	p.waitForStatus(p.standby, func(status standby.Status) bool {
		return status.Role == "standby" && status.State == standby.StateFollowing && status.AppliedVersion >= version
	})
}

// switchRoles repeats the command until it succeeds, as an operator would during faults.
func (p *clusterPair) switchRoles() {
	p.t.Helper()
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) error {
		_, err := runStandbyCommand(ctx, p.standby, "switch")
		p.recording.LogEvent("switch: %v", err)
		return err
	}))
	p.primary, p.standby = p.standby, p.primary
}

func (p *clusterPair) connect(cluster *harness.Cluster) *standby.Connection {
	identity := &wire.Endpoint{Name: "test", ClientTLS: cluster.Network.ClientTLS}
	var connection *standby.Connection
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) (err error) {
		connection, err = standby.Connect(ctx, identity, "", cluster.StoreAddresses)
		return err
	}))
	p.t.Cleanup(connection.Client.Close)
	return connection
}

// readContent returns every row and every outcome of a cluster.
func readContent(ctx context.Context, stores *client.Client) (content []string, err error) {
	for _, request := range []*pb.PageRequest{{}, {HasOutcomes: true}} {
		if err := stores.ReadPages(ctx, request, func(page *pb.Dump) error {
			for _, row := range page.Rows {
				content = append(content, fmt.Sprintf("%q=%q at %d until %d", row.Key, row.Value, row.Version, row.ExpireTime))
			}
			for _, record := range page.Outcomes {
				content = append(content, fmt.Sprintf("outcome %x", record))
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.Sort(content)
	return content, nil
}

// requireEqualContent requires that the clusters come to have the same rows and outcomes. The clients must have stopped.
func (p *clusterPair) requireEqualContent() {
	p.t.Helper()
	primary, standby := p.connect(p.primary).Client, p.connect(p.standby).Client
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) error {
		expected, err := readContent(ctx, primary)
		if err != nil {
			return err
		}
		actual, err := readContent(ctx, standby)
		if err == nil && (len(expected) == 0 || !slices.Equal(expected, actual)) {
			index := 0
			for index < min(len(expected), len(actual))-1 && expected[index] == actual[index] {
				index++
			}
			err = fmt.Errorf("the primary has %d records and the standby %d; they differ from %.200q and %.200q", len(expected),
				len(actual), expected[index:min(index+1, len(expected))], actual[index:min(index+1, len(actual))])
		}
		return err
	}))
}

func killStores(stores ...*devcluster.Process) {
	for _, store := range stores {
		store.Kill()
	}
}

func (p *clusterPair) restartStores(stores ...*devcluster.Process) {
	for _, store := range stores {
		require.NoError(p.t, store.Start())
	}
}

func (p *clusterPair) findLogLeader(cluster *harness.Cluster) (leader *devcluster.Process) {
	stores := p.connect(cluster).Client
	defer stores.Close()
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) error {
		status, err := stores.GetStatus(ctx)
		if leader = cluster.FindProcess(status.GetLeader()); leader == nil {
			return fmt.Errorf("the log has no leader: %w", err)
		}
		return nil
	}))
	return leader
}
