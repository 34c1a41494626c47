package admin

import (
	"context"
	"maps"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/wire"
)

// lateReportCluster is a Cluster whose first lateViewCount views lack the report of lateName.
type lateReportCluster struct {
	mutex          sync.Mutex
	layout         *clusterpb.Topology
	lateName       string
	lostNames      []string
	lateViewCount  int
	viewCount      int
	clusterVersion uint32
}

func (c *lateReportCluster) GetView() *membership.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := &membership.View{Topology: c.layout, Reports: map[string]*clusterpb.Report{}, Lost: c.lostNames}
	for _, process := range c.layout.Processes {
		view.Reports[process.Name] = &clusterpb.Report{Name: process.Name}
	}
	view.LastReports = maps.Clone(view.Reports)
	if c.viewCount++; c.viewCount <= c.lateViewCount {
		delete(view.Reports, c.lateName)
	}
	return view
}

func (c *lateReportCluster) GetState() *pb.State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &pb.State{ClusterVersion: c.clusterVersion, BulkLoad: &pb.BulkLoad{Number: 1, RequestedPhase: pb.BulkLoad_PHASE_RESERVED}}
}

func (c *lateReportCluster) GetOfferedTopology() *clusterpb.Topology {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout
}

func (c *lateReportCluster) OfferTopology(layout *clusterpb.Topology) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.layout = layout
	return true
}

// newLateReportCluster has four shards on "s0", "s1" and "s2". The stores "s3" and "s4" are empty.
func newLateReportCluster(t *testing.T, lateViewCount int) *lateReportCluster {
	layout, err := topology.PlanCluster("cluster", topologytest.NewProcesses(0, 3),
		&clusterpb.InitRequest{SplitKeys: [][]byte{[]byte("g"), []byte("m"), []byte("t")}})
	require.NoError(t, err)
	layout.Processes = append(layout.Processes, topologytest.NewProcesses(3, 2)...)
	return &lateReportCluster{layout: layout, lateName: "s4", lateViewCount: lateViewCount}
}

// startController serves the changes of cluster, and returns an Operator for it.
func startController(t *testing.T, cluster Cluster) *Operator {
	controller := NewController(ControllerConfig{
		Cluster: cluster, CommitTopology: func(context.Context, *clusterpb.Topology) error { return nil },
	})
	endpoint := &wire.Endpoint{Name: "s0"}
	endpoint.Handle(transport.ServiceName, func(conn *wire.Conn) {
		frame, err := conn.Receive()
		if err != nil {
			return
		}
		serve := controller.ServeChange
		if frame.Type == transport.TypeSpread {
			serve = controller.ServeSpread
		}
		if err := serve(t.Context(), conn, frame); err != nil {
			conn.Reply(frame, nil, err)
		}
		conn.Flush()
		// The operator closes the connection once it has the reply.
		_, _ = conn.Receive()
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { endpoint.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return NewOperator(&wire.Endpoint{Name: "operator"}, []string{listener.Addr().String()})
}

func TestLateReportDoesNotChangeThePlan(t *testing.T) {
	newChange := func(request *clusterpb.ChangeRequest) func(context.Context, *Operator) (uint64, error) {
		return func(ctx context.Context, operator *Operator) (uint64, error) { return operator.Change(ctx, request) }
	}
	for name, sendRequest := range map[string]func(context.Context, *Operator) (uint64, error){
		"rebalance":      newChange(&clusterpb.ChangeRequest{Rebalance: true}),
		"remove":         newChange(&clusterpb.ChangeRequest{RemoveNames: []string{"s2"}}),
		"set-replicas":   newChange(&clusterpb.ChangeRequest{ReplicaCount: 5}),
		"set-partitions": newChange(&clusterpb.ChangeRequest{PartitionCount: 3}),
		"bulk load": func(ctx context.Context, operator *Operator) (uint64, error) {
			return operator.Spread(ctx, &clusterpb.SpreadRequest{
				Range: &clusterpb.KeyRange{Start: []byte("a"), End: []byte("f")}, ByteCount: 1 << 30,
				SplitKeys: [][]byte{[]byte("b"), []byte("c"), []byte("d"), []byte("e")},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			punctual, late := newLateReportCluster(t, 0), newLateReportCluster(t, 4)
			for _, cluster := range []*lateReportCluster{punctual, late} {
				version, err := sendRequest(t.Context(), startController(t, cluster))
				require.NoError(t, err)
				require.EqualValues(t, 2, version)
			}
			expected, actual := punctual.GetOfferedTopology(), late.GetOfferedTopology()
			require.True(t, expected.EqualVT(actual), "expected %v, got %v", expected, actual)
		})
	}
}

func TestChangeWaitsOnlyForAReportThatCanAffectIt(t *testing.T) {
	const lateViewCount = maxReportPolls / 2
	for name, test := range map[string]struct {
		request   *clusterpb.ChangeRequest
		lostNames []string
		isInvalid bool
	}{
		"split":                       {request: &clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte("c")}}},
		"removal of the late store":   {request: &clusterpb.ChangeRequest{RemoveNames: []string{"s4"}}},
		"removal beside a lost store": {request: &clusterpb.ChangeRequest{RemoveNames: []string{"s2"}}, lostNames: []string{"s4"}},
		"invalid request":             {request: &clusterpb.ChangeRequest{ReplicaCount: 4}, isInvalid: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newLateReportCluster(t, lateViewCount)
			cluster.lostNames = test.lostNames
			_, err := startController(t, cluster).Change(t.Context(), test.request)
			require.Equal(t, test.isInvalid, err != nil, "error is %v", err)
			require.False(t, cluster.GetView().IsLive("s4"))
		})
	}
}
