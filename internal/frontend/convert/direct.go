package convert

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seqkv/seqkv/internal/txn"
)

// The functions of this file translate between package txn and the protobuf encoding of the most frequent
// messages, without the generated structs, which were half of a node's allocations. They leave everything
// unusual, malformed input included, to the generated code. FuzzDirectDecoding compares the two.

// Tags of kv.proto. Each takes one byte.
const (
	tagReadKeys    = 1<<3 | byte(protowire.BytesType)
	tagReadVersion = 2<<3 | byte(protowire.VarintType)

	tagCommitID             = 1<<3 | byte(protowire.BytesType)
	tagCommitIdempotencyKey = 2<<3 | byte(protowire.BytesType)
	tagCommitReadVersion    = 3<<3 | byte(protowire.VarintType)
	tagCommitReadKeys       = 4<<3 | byte(protowire.BytesType)
	tagCommitMutations      = 7<<3 | byte(protowire.BytesType)
	tagCommitBackground     = 11<<3 | byte(protowire.VarintType)
	tagCommitFirstAttempt   = 12<<3 | byte(protowire.VarintType)
	tagCommitLabel          = 13<<3 | byte(protowire.BytesType)
	tagCommitTimeout        = 14<<3 | byte(protowire.VarintType)
	tagMutationPut          = 1<<3 | byte(protowire.BytesType)

	// Put and Entry have the same first fields.
	tagKey          = 1<<3 | byte(protowire.BytesType)
	tagValue        = 2<<3 | byte(protowire.BytesType)
	tagEntryVersion = 3<<3 | byte(protowire.VarintType)
	tagEntryExists  = 4<<3 | byte(protowire.VarintType)

	tagResponseReadVersion = 1<<3 | byte(protowire.VarintType)
	tagResponseID          = 2<<3 | byte(protowire.BytesType)
	tagResponseEntries     = 3<<3 | byte(protowire.BytesType)
	tagResponseClockLag    = 15<<3 | byte(protowire.VarintType)
)

// fieldReader consumes the fields of a message in the order of their numbers, in which encoders write them.
type fieldReader struct{ unread []byte }

// takeVarint consumes the next field if it has tag and is complete.
func (r *fieldReader) takeVarint(tag byte) (number uint64, isPresent bool) {
	if len(r.unread) == 0 || r.unread[0] != tag {
		return 0, false
	}
	number, length := protowire.ConsumeVarint(r.unread[1:])
	if length < 0 {
		return 0, false
	}
	r.unread = r.unread[1+length:]
	return number, true
}

// takeBytes is like takeVarint. It returns nil if it consumes nothing.
func (r *fieldReader) takeBytes(tag byte) []byte {
	if len(r.unread) == 0 || r.unread[0] != tag {
		return nil
	}
	content, length := protowire.ConsumeBytes(r.unread[1:])
	if length < 0 {
		return nil
	}
	r.unread = r.unread[1+length:]
	return slices.Clip(content)
}

// countList returns the number of next fields with tag, up to txn.MaxOperations.
func (r *fieldReader) countList(tag byte) (count int) {
	for probe := *r; count < txn.MaxOperations && probe.takeBytes(tag) != nil; {
		count++
	}
	return count
}

func (r *fieldReader) takeList(tag byte) (elements [][]byte) {
	if count := r.countList(tag); count > 0 {
		elements = make([][]byte, count)
	}
	for index := range elements {
		elements[index] = r.takeBytes(tag)
	}
	return elements
}

// DecodeSimpleRead returns the ReadRequest in data, which it aliases, or nil unless that has only keys and a
// read version.
func DecodeSimpleRead(data []byte) *txn.ReadRequest {
	reader := fieldReader{data}
	request := &txn.ReadRequest{Keys: reader.takeList(tagReadKeys)}
	request.ReadVersion, request.HasReadVersion = reader.takeVarint(tagReadVersion)
	if len(reader.unread) > 0 {
		return nil
	}
	return request
}

// DecodeSimpleCommit returns the CommitRequest in data, which it aliases, or nil unless that has only a valid
// ID, an idempotency key, read keys with their version, puts without expiry, flags, a label and a timeout.
func DecodeSimpleCommit(data []byte) (_ *txn.Transaction, timeoutMilliseconds uint32) {
	reader := fieldReader{data}
	id, err := txn.ParseID(string(reader.takeBytes(tagCommitID)))
	if err != nil {
		return nil, 0
	}
	transaction := &txn.Transaction{ID: id, IdempotencyKey: reader.takeBytes(tagCommitIdempotencyKey)}
	transaction.ReadVersion, transaction.HasReadVersion = reader.takeVarint(tagCommitReadVersion)
	transaction.ReadKeys = reader.takeList(tagCommitReadKeys)
	if count := reader.countList(tagCommitMutations); count > 0 {
		transaction.Mutations = make([]txn.Mutation, count)
	}
	for index := range transaction.Mutations {
		operation := fieldReader{reader.takeBytes(tagCommitMutations)}
		put, mutation := fieldReader{operation.takeBytes(tagMutationPut)}, &transaction.Mutations[index]
		mutation.Kind, mutation.Key, mutation.Value = txn.MutationPut, put.takeBytes(tagKey), put.takeBytes(tagValue)
		if mutation.Key == nil || len(put.unread)+len(operation.unread) > 0 {
			return nil, 0
		}
	}
	background, _ := reader.takeVarint(tagCommitBackground)
	firstAttempt, _ := reader.takeVarint(tagCommitFirstAttempt)
	transaction.Background, transaction.FirstAttempt = background != 0, firstAttempt != 0
	transaction.Label = string(reader.takeBytes(tagCommitLabel))
	timeout, _ := reader.takeVarint(tagCommitTimeout)
	if len(reader.unread) > 0 {
		return nil, 0
	}
	return transaction, uint32(timeout)
}

// idTextBytes is the length of the text form of an ID.
const idTextBytes = 36

// SimpleReadResponse encodes a response without deadlines as EncodeReadResponse and the generated code do.
type SimpleReadResponse struct {
	*txn.ReadResponse
	size int
}

// NewSimpleReadResponse returns nil if an entry of response has a deadline.
func NewSimpleReadResponse(response *txn.ReadResponse) *SimpleReadResponse {
	size := getVarintFieldSize(response.ReadVersion) + getBytesFieldSize(idTextBytes) +
		getVarintFieldSize(uint64(response.ExpiryClockLag))
	for index := range response.Entries {
		item := &response.Entries[index]
		if item.ExpireTime != 0 {
			return nil
		}
		size += 1 + protowire.SizeBytes(getEntrySize(item))
	}
	return &SimpleReadResponse{ReadResponse: response, size: size}
}

// SizeVT implements wire.Message.
func (r *SimpleReadResponse) SizeVT() int { return r.size }

// MarshalToSizedBufferVT implements wire.Message.
func (r *SimpleReadResponse) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	data := appendVarintField(buffer[len(buffer)-r.size:][:0], tagResponseReadVersion, r.ReadVersion)
	data = append(append(data, tagResponseID, idTextBytes), r.TransactionID.String()...)
	for index := range r.Entries {
		item := &r.Entries[index]
		data = protowire.AppendVarint(append(data, tagResponseEntries), uint64(getEntrySize(item)))
		data = appendBytesField(appendBytesField(data, tagKey, item.Key), tagValue, item.Value)
		data = appendVarintField(data, tagEntryVersion, item.Version)
		data = appendVarintField(data, tagEntryExists, protowire.EncodeBool(item.Exists))
	}
	return len(appendVarintField(data, tagResponseClockLag, uint64(r.ExpiryClockLag))), nil
}

func getEntrySize(item *txn.Item) int {
	return getBytesFieldSize(len(item.Key)) + getBytesFieldSize(len(item.Value)) +
		getVarintFieldSize(item.Version) + getVarintFieldSize(protowire.EncodeBool(item.Exists))
}

// A field with its zero value is omitted by the following functions.

func getVarintFieldSize(number uint64) int {
	if number == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(number)
}

func getBytesFieldSize(length int) int { return getVarintFieldSize(uint64(length)) + length }

func appendVarintField(data []byte, tag byte, number uint64) []byte {
	if number == 0 {
		return data
	}
	return protowire.AppendVarint(append(data, tag), number)
}

func appendBytesField(data []byte, tag byte, content []byte) []byte {
	return append(appendVarintField(data, tag, uint64(len(content))), content...)
}
