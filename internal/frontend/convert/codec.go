package convert

import (
	"bytes"

	"google.golang.org/protobuf/proto"
)

// Message is a message of the network API, with its generated code.
type Message interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT([]byte) (int, error)
	// UnmarshalVTUnsafe makes the byte fields of the message alias its argument.
	UnmarshalVTUnsafe([]byte) error
}

// ProtoCodec is a connect.Codec that uses generated code instead of reflection where a message has it.
type ProtoCodec struct{}

// Name implements connect.Codec.
func (ProtoCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (ProtoCodec) Marshal(message any) ([]byte, error) {
	if generated, ok := message.(interface{ MarshalVT() ([]byte, error) }); ok {
		return generated.MarshalVT()
	}
	return proto.Marshal(message.(proto.Message))
}

// Unmarshal implements connect.Codec. The byte fields of message share one copy of data.
func (ProtoCodec) Unmarshal(data []byte, message any) error {
	if generated, ok := message.(interface{ UnmarshalVTUnsafe([]byte) error }); ok {
		return generated.UnmarshalVTUnsafe(bytes.Clone(data))
	}
	return proto.Unmarshal(data, message.(proto.Message))
}
