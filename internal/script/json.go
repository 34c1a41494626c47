package script

import (
	"bytes"
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	lua "github.com/yuin/gopher-lua"
)

const (
	// maxNestingDepth also ends the encoding of a table that contains itself.
	maxNestingDepth = 64
	// tokenSteps is the cost of a JSON value, apart from its bytes.
	tokenSteps = 10
)

type jsonDecoder struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
}

func (r *Runtime) listJSONFunctions() map[string]lua.LGFunction {
	return map[string]lua.LGFunction{
		"encode": func(state *lua.LState) int {
			r.checkSingleArgument("cjson.encode")
			r.buffer = r.appendJSON(r.buffer[:0], state.Get(1), 0)
			return r.returnString(string(r.buffer))
		},
		"decode": func(*lua.LState) int {
			r.checkSingleArgument("cjson.decode")
			text := r.checkString(1)
			r.charge(2*tokenSteps + 2*len(text)/scannedBytesPerStep)
			r.input.Reset()
			r.input.WriteString(text)
			r.decoder.Reset(&r.input, jsontext.AllowDuplicateNames(true))
			value := r.decodeJSON(0)
			if _, err := r.decoder.ReadToken(); !errors.Is(err, io.EOF) {
				r.fail("JSON has data after its value")
			}
			return r.returnValue(value)
		},
	}
}

func (r *Runtime) checkSingleArgument(function string) {
	if count := r.state.GetTop(); count != 1 {
		r.fail("%s has %d arguments, expected 1", function, count)
	}
}

func (r *Runtime) checkNestingDepth(depth int) {
	if depth > maxNestingDepth {
		r.fail("value is nested more than %d levels deep", maxNestingDepth)
	}
}

func (r *Runtime) readToken() jsontext.Token {
	r.charge(tokenSteps)
	token, err := r.decoder.ReadToken()
	if err != nil {
		r.fail("JSON is invalid: %v", err)
	}
	return token
}

func (r *Runtime) decodeJSON(depth int) lua.LValue {
	r.checkNestingDepth(depth)
	switch token := r.readToken(); token.Kind() {
	case 'n':
		return r.null
	case 't', 'f':
		return lua.LBool(token.Bool())
	case '"':
		return lua.LString(token.String())
	case '0':
		number, ok := r.convertToNumber(lua.LString(token.String()))
		if !ok || math.IsInf(number, 0) {
			r.fail("JSON number %.32s is out of range", token.String())
		}
		return lua.LNumber(number)
	case '[':
		var elements []lua.LValue
		for r.decoder.PeekKind() != ']' {
			elements = append(elements, r.decodeJSON(depth+1))
		}
		r.readToken()
		table := r.newArray(elements)
		table.Metatable = r.arrayMarker
		return table
	default:
		r.charge(tableSteps)
		table := r.state.CreateTable(0, 1)
		for r.decoder.PeekKind() != '}' {
			name := lua.LString(r.readToken().String())
			r.setElement(table, name, r.decodeJSON(depth+1))
		}
		r.readToken()
		return table
	}
}

func (r *Runtime) appendJSON(buffer []byte, value lua.LValue, depth int) []byte {
	r.checkNestingDepth(depth)
	r.charge(2)
	switch value := value.(type) {
	case lua.LString:
		return r.appendQuoted(buffer, string(value))
	case lua.LNumber:
		return r.appendExactNumber(buffer, value)
	case lua.LBool:
		return strconv.AppendBool(buffer, bool(value))
	case *lua.LTable:
		return r.appendTable(buffer, value, depth)
	case *lua.LFunction:
		r.fail("a function cannot be encoded")
	}
	return append(buffer, "null"...)
}

func (r *Runtime) appendQuoted(buffer []byte, text string) []byte {
	r.charge(2 + len(text)/scannedBytesPerStep)
	quoted, err := jsontext.AppendQuote(buffer, text)
	if err != nil {
		r.fail("string %.32q cannot be encoded as JSON, because it is not UTF-8", text)
	}
	// An escape has up to 6 bytes.
	r.charge((len(quoted) - len(buffer) - len(text)) / scannedBytesPerStep)
	return quoted
}

// maxSparseLength is the length up to which an array may have any number of holes, as in Redis.
const maxSparseLength = 10

// checkDensity ends the call if most of elements are holes, which would be decoded as cjson.null and so as true.
func (r *Runtime) checkDensity(elements []lua.LValue) {
	count := 0
	for _, element := range elements {
		if element != lua.LNil {
			count++
		}
	}
	if len(elements) > max(2*count, maxSparseLength) {
		r.fail("a sparse array cannot be encoded: it has %d elements up to index %d; use string keys", count, len(elements))
	}
}

// appendTable encodes a table with only the indexes from 1 as an array. An empty one is an object, unless it was
// decoded from an array.
func (r *Runtime) appendTable(buffer []byte, table *lua.LTable, depth int) []byte {
	length := r.getLength(table)
	if key, _, _ := r.findNext(table, length); key == lua.LNil && (length > 0 || table.Metatable == r.arrayMarker) {
		r.checkDensity(*getArray(table))
		buffer = append(buffer, '[')
		for index, element := range *getArray(table) {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			buffer = r.appendJSON(buffer, element, depth+1)
		}
		return append(buffer, ']')
	}
	buffer = append(buffer, '{')
	start := len(buffer)
	for key, value, position := r.findNext(table, 0); key != lua.LNil; key, value, position = r.findNext(table, position) {
		name, ok := r.convertToString(key)
		if !ok {
			r.fail("a table key of type %s cannot be encoded", key.Type())
		}
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		buffer = r.appendJSON(append(r.appendQuoted(buffer, name), ':'), value, depth+1)
	}
	return append(buffer, '}')
}
