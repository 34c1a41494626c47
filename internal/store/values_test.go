package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestExceedsMaxBytesIgnoresTheErrorMessage(t *testing.T) {
	request := &pb.ReadRequest{MaxBytes: 1000}
	fromPeer := wire.EncodeError(ErrReadTooLarge)
	fromPeer.Message = "the wording of another release"
	forwarded := wire.DecodeError(fromPeer)
	require.ErrorIs(t, forwarded, txn.ErrInvalidArgument)
	require.True(t, ExceedsMaxBytes(request, NewFailedResult(forwarded), 0))

	sameMessage := txn.ErrInvalidArgument.Withf("%s", ErrReadTooLarge.Message)
	require.False(t, ExceedsMaxBytes(request, NewFailedResult(sameMessage), 0))
}
