package wire

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadBufferGrowsOnlyWhenFull(t *testing.T) {
	var source bytes.Buffer
	reader := frameReader{Reader: bufio.NewReaderSize(&source, minReadBufferBytes), source: &source}
	for frameCount, expectedBytes := range []int{minReadBufferBytes, minReadBufferBytes, readBufferBytes, readBufferBytes} {
		body := bytes.Repeat([]byte{byte(frameCount)}, minReadBufferBytes*2/3)
		for range frameCount {
			source.Write(AppendFrame(nil, Frame{Type: TypeReply, Body: body}, nil))
		}
		for range frameCount {
			frame, err := reader.readFrame(MaxFrameBytes)
			require.NoError(t, err)
			require.Equal(t, body, frame.Body)
		}
		require.Equal(t, expectedBytes, reader.Size())
	}
}
