package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func TestIdentityFormat(t *testing.T) {
	golden.Check(
		t,
		"identity_v1",
		encodeIdentity(&clusterpb.Identity{Name: "s0", Topology: topologytest.NewSampleTopology(t)}),
	)
}

func FuzzIdentity(f *testing.F) {
	f.Add(codec.Encode(&clusterpb.Identity{Name: "s0", Topology: topologytest.NewSampleTopology(f)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeIdentity(data)
		var identity clusterpb.Identity
		if codec.Decode("identity", data, &identity) != nil {
			return
		}
		// A valid topology is safe to use.
		if decoded, err := decodeIdentity(encodeIdentity(&identity)); err == nil {
			require.True(t, decoded.EqualVT(&identity))
			topology.ComputeProgress(&clusterpb.Description{Topology: decoded.Topology})
			topology.ComputeDurableSequences(decoded.Topology, nil)
		}
	})
}
