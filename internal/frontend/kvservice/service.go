// Package kvservice serves the protobuf messages of seqkv.v1.KVService, for every protocol that carries them.
package kvservice

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxElements limits the fields of a request before it is decoded, because an empty list element
// takes two bytes on the wire and about a hundred in memory. An operation has at most five fields.
const maxElements = 6 * txn.MaxOperations

// Call is one request, from before its body is read until its response has been sent.
type Call struct {
	method  frontend.Method
	session *frontend.Session
	// Charge has the bytes of the request, which the caller adds, and of the response.
	Charge budget.Charge
}

// BeginCall returns an error if the call is not authorized or does not fit gateway.Budget. Otherwise the caller
// releases Call.Charge when the response has been sent.
func BeginCall(gateway *frontend.Gateway, method frontend.Method, session *frontend.Session) (Call, error) {
	call := Call{method: method, session: session, Charge: gateway.Budget.NewCharge()}
	if _, err := session.Authorize(method); err != nil {
		return call, method.CountError(err)
	}
	if err := call.Charge.AddCall(method.GetPriority()); err != nil {
		return call, method.CountError(err)
	}
	return call, nil
}

// GetSession returns the argument of BeginCall.
func (c *Call) GetSession() *frontend.Session { return c.session }

// Serve answers request, which comes from Decode or DecodeProto.
func (c *Call) Serve(ctx context.Context, request convert.Message) (convert.Message, error) {
	return handlers[c.method].serve(ctx, c, request)
}

// ServeProto answers the request that data encodes. The response aliases data.
func (c *Call) ServeProto(ctx context.Context, data []byte) (wire.Message, error) {
	switch c.method {
	case frontend.MethodRead:
		if request := convert.DecodeSimpleRead(data); request != nil {
			return c.serveSimpleRead(ctx, request)
		}
	case frontend.MethodCommit:
		if transaction, timeout := convert.DecodeSimpleCommit(data); transaction != nil {
			return c.commit(ctx, transaction, timeout)
		}
	default:
	}
	request, err := DecodeProto(c.method, data)
	if err != nil {
		return nil, err
	}
	return c.Serve(ctx, request)
}

// Decode returns the request of method that unmarshal fills. elementCount is an upper bound of its fields
// and list elements.
func Decode(method frontend.Method, elementCount int, unmarshal func(convert.Message) error) (convert.Message, error) {
	if elementCount > maxElements {
		return nil, method.CountError(txn.ErrInvalidArgument.Withf(
			"request has %d fields and list elements; the limit is %d operations", elementCount, txn.MaxOperations))
	}
	request := handlers[method].newRequest()
	if err := unmarshal(request); err != nil {
		return nil, method.CountError(txn.ErrInvalidArgument.Withf("cannot decode request: %.300s", err.Error()))
	}
	return request, nil
}

// DecodeProto returns the request of method in data, which it aliases.
func DecodeProto(method frontend.Method, data []byte) (convert.Message, error) {
	// A field takes at least two bytes.
	elementCount := len(data) / 2
	if elementCount > maxElements {
		// The only nested lists are those of Mutation.script.
		const mutationsField, scriptField = 7, 20
		elementCount = countFields(data, mutationsField, scriptField)
	}
	return Decode(method, elementCount, func(request convert.Message) error { return request.UnmarshalVTUnsafe(data) })
}

// countFields counts the top-level fields of data, and those of the nested messages at the field numbers of path.
func countFields(data []byte, path ...protowire.Number) (count int) {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			// The generated decoder skips some malformed fields, so assume the worst about the rest.
			return count + len(data)/2
		}
		if len(path) > 0 && number == path[0] && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagLength:])
			// The field of a list element and its only field count as one.
			count += max(countFields(nested, path[1:]...)-1, 0)
		}
		data, count = data[length:], count+1
	}
	return count
}
