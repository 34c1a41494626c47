package codec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	require.ErrorIs(t, Decode("snapshot", []byte{FormatVersion + 1}, &clusterpb.Snapshot{}), txn.ErrIncompatible)
}
