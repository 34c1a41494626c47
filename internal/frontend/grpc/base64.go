package grpc

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkBase64Fields returns an error unless every bytes field of data is canonical base64. protojson
// skips line breaks and drops the unused bits of the last character, so it decodes the plain text
// "trade/8812" and "trade/8813" to the same key.
//
// protojson must have accepted data as a message of type root. The scan relies on that for the syntax.
func checkBase64Fields(data []byte, root protoreflect.MessageDescriptor) error {
	var (
		// parents has the field that contains each open object; nil for the outermost one.
		parents []protoreflect.FieldDescriptor
		// field is the member whose value is being scanned.
		field protoreflect.FieldDescriptor
	)
	for offset := 0; offset < len(data); offset++ {
		switch data[offset] {
		case '{':
			parents = append(parents, field)
		case '}':
			field, parents = parents[len(parents)-1], parents[:len(parents)-1]
		case '"':
			text, length, err := parseJSONString(data[offset:])
			if err != nil {
				return err
			}
			offset += length - 1
			if bytes.HasPrefix(bytes.TrimLeft(data[offset+1:], " \t\r\n"), []byte(":")) {
				message := root
				if len(parents) > 1 {
					message = getMessageType(parents[len(parents)-1])
				}
				field = findField(message, string(text))
			} else if field != nil && field.Kind() == protoreflect.BytesKind && !isCanonicalBase64(text) {
				return fmt.Errorf("%s is %.64q, which is not canonical base64: it does not encode back to itself; "+
					"send bytes fields as base64 without line breaks, not as plain text", field.Name(), text)
			}
		}
	}
	return nil
}

func getMessageType(field protoreflect.FieldDescriptor) protoreflect.MessageDescriptor {
	if field == nil {
		return nil
	}
	return field.Message()
}

// findField returns the field of message that has name in JSON, or nil.
func findField(message protoreflect.MessageDescriptor, name string) protoreflect.FieldDescriptor {
	if message == nil {
		return nil
	}
	if field := message.Fields().ByJSONName(name); field != nil {
		return field
	}
	return message.Fields().ByTextName(name)
}

// parseJSONString returns the value and the encoded length of the valid string at the start of data.
func parseJSONString(data []byte) (text []byte, length int, err error) {
	text, _, _ = bytes.Cut(data[1:], []byte(`"`))
	if bytes.IndexByte(text, '\\') < 0 {
		return text, len(text) + 2, nil
	}
	var unescaped string
	decoder := json.NewDecoder(bytes.NewReader(data))
	err = decoder.Decode(&unescaped)
	return []byte(unescaped), int(decoder.InputOffset()), err
}

var strictBase64Encodings = [...]*base64.Encoding{base64.RawStdEncoding.Strict(), base64.RawURLEncoding.Strict()}

// isCanonicalBase64 reports whether text, which protojson has decoded, encodes back to itself,
// padding and alphabet aside. Only the last group of four characters can have unused bits.
func isCanonicalBase64(text []byte) bool {
	if bytes.IndexByte(text, '\n') >= 0 || bytes.IndexByte(text, '\r') >= 0 {
		return false
	}
	text = bytes.TrimRight(text, "=")
	var decoded [3]byte
	for _, encoding := range strictBase64Encodings {
		if _, err := encoding.Decode(decoded[:], text[len(text)-len(text)%4:]); err == nil {
			return true
		}
	}
	return false
}
