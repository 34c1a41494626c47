package resp

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/security"
)

// parseAll parses input, which arrives in pieces of pieceBytes. It formats the arguments only at the
// end, so that it notices a chunk that was overwritten.
func parseAll(t *testing.T, input []byte, pieceBytes int) (commands [][][]byte, text string) {
	source, gateway := bytes.NewReader(input), frontend.NewGateway(security.Policy{})
	reader := commandReader{
		budget: gateway.Budget, maxCommandBytes: frontend.MaxRequestBytes, errTooLarge: frontend.ErrRequestTooLarge,
		read: func(buffer []byte, _ bool) (int, error) {
			require.NotEmpty(t, buffer)
			return source.Read(buffer[:min(len(buffer), pieceBytes)])
		},
	}
	for {
		parsed, err := reader.readCommand()
		parsed.charge.Release()
		if err != nil {
			require.Zero(t, gateway.Budget.GetUsedBytes())
			return commands, fmt.Sprintf("%q %v", commands, err)
		}
		if parsed.err == nil {
			commands = append(commands, parsed.arguments)
		}
	}
}

func encodeCommands(commands [][][]byte) []byte {
	var encoded encoder
	for _, arguments := range commands {
		encoded.writeArrayHeader(len(arguments))
		for _, argument := range arguments {
			encoded.writeBulk(argument)
		}
	}
	return encoded.data
}

// FuzzReadCommand checks that the result does not depend on how the input is split, and survives encoding.
func FuzzReadCommand(f *testing.F) {
	f.Add([]byte("*2\r\n$3\r\nGET\r\n$0\r\n\r\nPING\r\n\r\n*0\r\nset a  b\n*1\r\n$999999999\r\n"), uint16(1))
	f.Add([]byte("*-1\r\n"), uint16(2))
	large := [][]byte{[]byte("SET"), []byte("key"), bytes.Repeat([]byte("value"), 4000)}
	f.Add(encodeCommands([][][]byte{large, large[:2], large}), uint16(3000))
	f.Fuzz(func(t *testing.T, input []byte, pieceBytes uint16) {
		commands, expected := parseAll(t, input, len(input)+1)
		_, actual := parseAll(t, input, int(pieceBytes)+1)
		require.Equal(t, expected, actual)
		_, actual = parseAll(t, encodeCommands(commands), int(pieceBytes)+1)
		require.Equal(t, fmt.Sprintf("%q %v", commands, io.EOF), actual)
	})
}
