package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/timestamp"
	"github.com/seqkv/seqkv/internal/txn"
)

// entry is one line, in the form of an entry of 'seqkv scan --json'.
type entry struct {
	Key         *string `json:"key"`
	KeyBase64   *[]byte `json:"key_base64"`
	Value       *string `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
	ExpireTime  *string `json:"expire_time"`
	// ExpiryClockLag is that of the exported cluster, in which the key outlasts ExpireTime by so many microseconds.
	ExpiryClockLag int64 `json:"expiry_clock_lag_microseconds"`
	Exists         *bool `json:"exists"`
	// Version is ignored: an imported key gets the version of its transaction.
	Version uint64 `json:"version"`
}

var strictOptions = json.RejectUnknownMembers(true)

// importedPut is the put of one line, with the lag of the expiry clock that its deadline refers to.
type importedPut struct {
	seqkv.Mutation
	expiryClockLag int64
}

// parseEntry returns the put that line describes.
func parseEntry(line []byte) (put importedPut, err error) {
	var e entry
	if err := json.Unmarshal(line, &e, strictOptions); err != nil {
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return put, errors.New("lines are separated by CR, expected LF or CRLF")
		}
		return put, describeJSONError(err)
	}
	put.Kind, put.expiryClockLag = seqkv.MutationPut, e.ExpiryClockLag
	if put.Key, err = selectBytes("key", e.Key, e.KeyBase64, seqkv.MaxKeyBytes); err != nil {
		return put, err
	}
	if put.Value, err = selectBytes("value", e.Value, e.ValueBase64, seqkv.MaxValueBytes); err != nil {
		return put, err
	}
	switch {
	case len(put.Key) == 0:
		return put, errors.New("key is empty")
	case e.Exists != nil && !*e.Exists:
		return put, errors.New("exists is false; an import cannot delete keys")
	case e.ExpiryClockLag < 0 || e.ExpiryClockLag > txn.MaxExpireTime:
		return put, fmt.Errorf("expiry_clock_lag_microseconds is %d, expected 0 to %d",
			e.ExpiryClockLag, int64(txn.MaxExpireTime))
	case e.ExpireTime != nil:
		expireTime, err := timestamp.Parse(*e.ExpireTime)
		if err != nil {
			return put, fmt.Errorf(`field "expire_time": %w`, err)
		}
		if put.ExpireTime = expireTime.UnixMicro(); put.ExpireTime <= 0 {
			return put, fmt.Errorf("expire_time is %s, expected a time after 1970", expireTime.Format(time.RFC3339))
		} else if put.ExpireTime > txn.MaxExpireTime {
			return put, fmt.Errorf("expire_time is %s, limit is the end of the year 9999 in UTC",
				expireTime.Format(time.RFC3339))
		}
	}
	return put, nil
}

// selectBytes returns the value of whichever of the fields name and name_base64 is present.
func selectBytes(name string, text *string, decoded *[]byte, maxBytes int) (data []byte, err error) {
	switch {
	case (text == nil) == (decoded == nil):
		return nil, fmt.Errorf("expected exactly one of the fields %s and %s_base64", name, name)
	case text != nil:
		data = []byte(*text)
	default:
		data = *decoded
	}
	if len(data) > maxBytes {
		return nil, fmt.Errorf("%s has %d bytes, limit is %d", name, len(data), maxBytes)
	}
	return data, nil
}

func describeJSONError(err error) error {
	const example = `expected one object per line, such as {"key":"a","value":"b"}`
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	switch {
	case !isSemantic:
		return fmt.Errorf("%w; %s", err, example)
	case semantic.JSONPointer == "":
		return errors.New(example)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.64q; %s", semantic.JSONPointer.LastToken(), example)
	case semantic.Err != nil:
		return fmt.Errorf("field %.64q: %.200s", semantic.JSONPointer.LastToken(), semantic.Err.Error())
	default:
		return fmt.Errorf("field %.64q is a JSON %s; %s",
			semantic.JSONPointer.LastToken(), describeKind(byte(semantic.JSONKind)), example)
	}
}

func describeKind(kind byte) string {
	return map[byte]string{
		'{': "object", '[': "array", '0': "number", '"': "string", 't': "boolean", 'f': "boolean",
	}[kind]
}
