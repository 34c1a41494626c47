package bundled

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func TestReadsPreferWarmCopies(t *testing.T) {
	shard := &clusterpb.Shard{Extent: &clusterpb.Extent{}, Placement: &clusterpb.Placement{Members: []string{"cold", "local", "warm"}}}
	r := &routing{topology: &clusterpb.Topology{ReplicaCount: 3}, reports: map[string]*clusterpb.Report{}, peers: map[string]*peer{"cold": {address: "cold"}, "warm": {address: "warm"}}}
	for name, health := range map[string]string{"cold": healthWarming, "local": healthWarming, "warm": HealthReady} {
		r.reports[name] = &clusterpb.Report{Name: name, Health: health, Extents: []*clusterpb.Extent{shard.Extent}}
	}
	r.local = r.reports["local"]
	require.Equal(t, []*peer{r.peers["warm"], nil, r.peers["cold"]}, r.orderCopies(shard))
}
