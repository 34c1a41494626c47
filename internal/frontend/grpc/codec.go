package grpc

import (
	"bytes"
	"runtime"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// largeDecodeSlots limits the JSON requests above lane.MaxSmallBytes that the process decodes at a time. Hundreds of
// them would delay every other goroutine by seconds. The bodies of those that wait are charged to the API's budget.
var largeDecodeSlots = make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)

// envelope is the request or the response of any method. It carries a decoding error to the handler,
// which can give it a reason; connect would answer without one.
type envelope struct {
	message convert.Message
	err     error
}

// protoCodec is binary protobuf for one method.
type protoCodec struct {
	convert.ProtoCodec
	method frontend.Method
}

func (c protoCodec) Marshal(message any) ([]byte, error) {
	if response, ok := message.(*envelope); ok {
		message = response.message
	}
	return c.ProtoCodec.Marshal(message)
}

func (c protoCodec) Unmarshal(data []byte, target any) error {
	request := target.(*envelope)
	request.message, request.err = kvservice.DecodeProto(c.method, bytes.Clone(data))
	return nil
}

// jsonCodec is standard protobuf JSON for one method, and refuses unknown fields. Responses include zero
// values, so that "readVersion": "0" and "exists": false can be copied into a request.
type jsonCodec struct {
	name   string
	method frontend.Method
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(response any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response.(*envelope).message.(proto.Message))
}

func (c jsonCodec) Unmarshal(data []byte, target any) error {
	request := target.(*envelope)
	if len(data) > lane.MaxSmallBytes {
		select {
		case largeDecodeSlots <- struct{}{}:
			defer func() { <-largeDecodeSlots }()
		case <-time.After(timing.AttemptTimeout):
			request.err = c.method.CountError(txn.ErrOverloaded.Withf(
				"a JSON request of %d bytes waited %v for other large ones to be decoded", len(data), timing.AttemptTimeout))
			return nil
		}
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	// Base64 has no commas, so each one separates two fields or elements.
	elementCount := bytes.Count(data, []byte(","))
	request.message, request.err = kvservice.Decode(c.method, elementCount, func(decoded convert.Message) error {
		message := decoded.(proto.Message)
		if err := protojson.Unmarshal(data, message); err != nil {
			return err
		}
		return checkBase64Fields(data, message.ProtoReflect().Descriptor())
	})
	return nil
}
