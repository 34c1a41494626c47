package shard

import (
	"testing"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

func TestMetadataFormat(t *testing.T) {
	golden.Check(
		t,
		"metadata_v1",
		codec.Encode(
			&clusterpb.Holdings{
				Extents: topology.ExtentSet{{End: []byte("m"), SlotEnd: 5, FromSequence: 6, FromVersion: 7}},
			},
		),
	)
}
