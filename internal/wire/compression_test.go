package wire

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func TestSendCompressedDependsOnContent(t *testing.T) {
	for name, test := range map[string]struct {
		value        []byte
		expectedType Type
	}{
		"compressible":   {bytes.Repeat([]byte("item"), 1000), TypeCompressed},
		"incompressible": {newRandomBytes(4000), TypeReply},
	} {
		t.Run(name, func(t *testing.T) {
			expected := &pb.Row{Value: test.value}
			conn, err := new(Endpoint).Dial(t.Context(), startEndpoint(t, &Endpoint{}, func(conn *Conn) {
				conn.SendCompressed(Frame{Type: TypeReply, RequestID: 7, IDs: []txn.ID{{1}}}, expected)
				conn.SendCompressed(Frame{Type: TypeReply, RequestID: 7, IDs: []txn.ID{{1}}}, expected)
				_, _ = conn.Receive()
			}), "test")
			require.NoError(t, err)
			defer conn.Close()
			outer, err := conn.ReceiveLimited(MaxFrameBytes)
			require.NoError(t, err)
			require.Equal(t, test.expectedType, outer.Type)
			inner, err := conn.Receive()
			require.NoError(t, err)
			body, _ := expected.MarshalVT()
			require.Equal(t,
				Frame{Type: TypeReply, Version: MaxVersion, RequestID: 7, IDs: []txn.ID{{1}}, Body: body}, inner)
		})
	}
}

func TestDecompressedSizeIsLimited(t *testing.T) {
	_, err := decompressFrame(binary.AppendUvarint(nil, 2*MaxFrameBytes))
	require.ErrorContains(t, err, "has no size of at most")
}

func FuzzDecompressFrame(f *testing.F) {
	block, _ := AppendCompressed(nil, AppendFrame(nil, Frame{Type: TypeReply, Body: make([]byte, 100)}, nil))
	f.Add(block)
	f.Fuzz(func(t *testing.T, block []byte) {
		if _, err := decompressFrame(block); err != nil {
			require.ErrorIs(t, err, txn.ErrMalformed)
		}
	})
}
