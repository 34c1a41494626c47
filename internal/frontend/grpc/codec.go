package grpc

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxElements limits the fields of a request before it is decoded, because an empty list element
// takes two bytes on the wire and about a hundred in memory. An operation has at most five fields.
const maxElements = 6 * txn.MaxOperations

// decodedRequest carries a decoding error to the handler, which can give it a reason; connect
// would answer without one.
type decodedRequest[Message any] struct {
	message Message
	err     error
}

type requestDecoder interface {
	decode(elementCount int, unmarshal func(proto.Message) error)
}

func (r *decodedRequest[Message]) decode(elementCount int, unmarshal func(proto.Message) error) {
	if elementCount > maxElements {
		r.err = txn.ErrInvalidArgument.Withf("request has %d fields and list elements; the limit is %d operations", elementCount, txn.MaxOperations)
	} else if err := unmarshal(any(&r.message).(proto.Message)); err != nil {
		r.err = txn.ErrInvalidArgument.Withf("cannot decode request: %.300s", err.Error())
	}
}

type protoCodec struct{ convert.ProtoCodec }

func (c protoCodec) Unmarshal(data []byte, target any) error {
	request, ok := target.(requestDecoder)
	if !ok {
		return c.ProtoCodec.Unmarshal(data, target)
	}
	request.decode(countFields(data), func(message proto.Message) error { return c.ProtoCodec.Unmarshal(data, message) })
	return nil
}

// countFields counts the top-level fields of data. Requests have no nested lists.
func countFields(data []byte) (count int) {
	for len(data) > 0 {
		_, _, length := protowire.ConsumeField(data)
		if length < 0 {
			// The generated decoder skips some malformed fields, so assume the worst about the rest.
			return count + len(data)/2
		}
		data, count = data[length:], count+1
	}
	return count
}

// jsonCodec is standard protobuf JSON that refuses unknown fields. Responses include zero values,
// so that "readVersion": "0" and "exists": false can be copied into a request. Its value is its name.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	// Base64 has no commas, so each one separates two fields or elements.
	target.(requestDecoder).decode(bytes.Count(data, []byte(",")), func(message proto.Message) error {
		if err := protojson.Unmarshal(data, message); err != nil {
			return err
		}
		return checkBase64Fields(data, message.ProtoReflect().Descriptor())
	})
	return nil
}
