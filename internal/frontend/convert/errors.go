package convert

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// Response metadata that repeats ErrorDetail for clients that cannot decode error details.
const (
	reasonHeader        = "Seqkv-Reason"
	transactionIDHeader = "Seqkv-Transaction-Id"
)

// EncodeError returns the error that the network API sends for err.
func EncodeError(err error) *connect.Error {
	classified := txn.AsError(err)
	encoded := connect.NewError(connect.Code(classified.Code), errors.New(classified.Error()))
	message := &seqkvv1.ErrorDetail{Reason: classified.Reason}
	encoded.Meta().Set(reasonHeader, message.Reason)
	if !classified.TransactionID.IsZero() {
		message.TransactionId = classified.TransactionID.String()
		encoded.Meta().Set(transactionIDHeader, message.TransactionId)
	}
	if detail, err := connect.NewErrorDetail(message); err == nil {
		encoded.AddDetail(detail)
	}
	return encoded
}

// DecodeError is the inverse of EncodeError.
func DecodeError(err error) *txn.Error {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return txn.AsError(err)
	}
	if decoded := DecodeStatus(txn.Code(encoded.Code()), encoded.Message(), encoded.Meta().Get); decoded != nil {
		return decoded
	}
	return txn.ErrUnavailable.Withf("%w", encoded.Unwrap())
}

// DecodeStatus returns the error of a gRPC status, or nil if it has no reason. Such a status comes from
// the transport or a proxy and, whatever its code, proves nothing about the outcome.
func DecodeStatus(code txn.Code, message string, getMetadata func(name string) string) *txn.Error {
	decoded := &txn.Error{Code: code, Reason: getMetadata(reasonHeader)}
	if decoded.Reason == "" {
		return nil
	}
	decoded.TransactionID, _ = txn.ParseID(getMetadata(transactionIDHeader))
	// With an empty Message, Error returns the prefix that EncodeError added.
	decoded.Message = strings.TrimPrefix(message, decoded.Error())
	return decoded
}

// IsRefusal reports whether err proves that the one request it answers was not enqueued.
func IsRefusal(err *txn.Error) bool {
	switch err.Code {
	case txn.CodeInvalidArgument,
		txn.CodeAlreadyExists,
		txn.CodeResourceExhausted,
		txn.CodeUnauthenticated,
		txn.CodePermissionDenied:
		return true
	default:
		return errors.Is(err, txn.ErrStandby)
	}
}
