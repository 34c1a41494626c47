package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

// redisCallSteps is the cost of redis.call, apart from its arguments and its reply.
const redisCallSteps = 30

// redisPrefix starts every result of WrapForRedis.
const redisPrefix = "return redis.encode_reply((function(...) "

// WrapForRedis returns a script whose result is the RESP encoding of what source returns. It keeps the line numbers.
// source must pass CheckSyntax.
func WrapForRedis(source string, protocolVersion int) string {
	return fmt.Sprintf("%s%s\nend)(), %d)", redisPrefix, source, protocolVersion)
}

func (r *Runtime) newRedisLibrary() *lua.LTable {
	newReplyFunction := func(field string) lua.LGFunction {
		return func(state *lua.LState) int {
			text, ok := state.Get(1).(lua.LString)
			switch {
			case !ok || state.GetTop() != 1:
				r.fail("a reply has %d arguments and the first has type %s, expected one string", state.GetTop(), state.Get(1).Type())
			case field == "err":
				r.charge(len(text) / scannedBytesPerStep)
				text = lua.LString(normalizeErrorReply(string(text)))
			}
			return r.returnValue(r.newReplyTable(field, string(text)))
		}
	}
	return r.newLibrary(map[string]lua.LGFunction{
		"call":        func(*lua.LState) int { return r.callRedis(false) },
		"pcall":       func(*lua.LState) int { return r.callRedis(true) },
		"error_reply": newReplyFunction("err"), "status_reply": newReplyFunction("ok"),
		"encode_reply": func(state *lua.LState) int {
			r.buffer = r.appendReply(r.buffer[:0], state.Get(1), r.checkInteger(2) == 3, 0)
			return r.returnString(string(r.buffer))
		},
		// Scripts for Redis before version 5 call this.
		"replicate_commands": func(*lua.LState) int { return r.returnValue(lua.LTrue) },
	})
}

// normalizeErrorReply returns text as an error code and a message, as redis.error_reply does in Redis.
func normalizeErrorReply(text string) string {
	code, message, hasCode := strings.Cut(strings.TrimPrefix(text, "-"), " ")
	if !hasCode {
		code, message = "ERR", code
	}
	return code + " " + strings.Trim(message, "\r\n")
}

func (r *Runtime) newReplyTable(field, text string) *lua.LTable {
	r.charge(tableSteps + hashEntrySteps + firstHashSteps)
	table := r.state.CreateTable(0, 1)
	table.RawSetString(field, lua.LString(text))
	return table
}

// failWithReply ends the call with an error that starts with its code, as in Redis, and so has no line.
func (r *Runtime) failWithReply(reply string) {
	r.setFailure(reply)
	r.halt(StatusFailed)
}

// callRedis is redis.pcall if returnsError is set, and otherwise redis.call.
func (r *Runtime) callRedis(returnsError bool) int {
	argumentCount := max(r.state.GetTop()-1, 0)
	r.charge(redisCallSteps + argumentCount*elementSteps)
	target := &r.redisTarget
	*target = redisTarget{runtime: r, arguments: target.arguments[:0], returnsError: returnsError}
	for index := 1; index <= argumentCount+1; index++ {
		if kind := r.state.Get(index).Type(); kind != lua.LTString && kind != lua.LTNumber {
			target.writeArgumentError(fmt.Sprintf("argument %d has type %s, expected string", index, kind))
			return 1
		}
	}
	name := r.checkString(1)
	for index := range argumentCount {
		argument := r.checkValue(2 + index)
		if len(argument) > txn.MaxValueBytes {
			target.writeArgumentError(fmt.Sprintf("argument %d has %d bytes, limit is %d", 2+index, len(argument), txn.MaxValueBytes))
			return 1
		}
		r.charge(len(argument) / storedBytesPerStep)
		target.arguments = append(target.arguments, viewBytes(argument))
	}
	var keyword rediscommand.Keyword
	upperName := keyword.ConvertToUpper(viewBytes(name))
	switch spec, isKnown := rediscommand.Specs[string(upperName)]; {
	case string(upperName) == "TIME" && argumentCount == 0:
		target.WriteArrayHeader(2)
		for _, number := range []int64{r.call.CommitTime / 1e6, r.call.CommitTime % 1e6} {
			target.WriteValue(rediscommand.State{Exists: true, Value: strconv.AppendInt(nil, number, 10)})
		}
	case !isKnown || strings.HasSuffix(string(upperName), "WATCH"):
		target.WriteError(fmt.Errorf("ERR unknown command %.64q in a script; seqkv supports a subset of Redis", name))
	case argumentCount < spec.MinArguments || argumentCount > spec.MaxArguments:
		target.WriteError(rediscommand.NewArgumentCountError(name))
	default:
		if operation, err := spec.Parse(target.arguments); err != nil {
			target.writeArgumentError(txn.AsError(err).Message)
		} else {
			operation.Evaluate(target)
		}
	}
	clear(target.arguments)
	return 1
}

// redisTarget implements rediscommand.Target. It pushes the reply, converted as Redis does.
type redisTarget struct {
	runtime      *Runtime
	arguments    [][]byte
	returnsError bool
	// array is the reply if that is an array.
	array *lua.LTable
}

func (t *redisTarget) GetState(key []byte) rediscommand.State {
	s := t.runtime.getSlot(viewString(key))
	return rediscommand.State{
		Exists: s.exists(), Value: viewBytes(s.Data), Expiry: rediscommand.Expiry{ExpireTime: s.ExpireTime},
	}
}

func (t *redisTarget) SetState(key []byte, state rediscommand.State) {
	r, expireTime := t.runtime, state.Expiry.ExpireTime
	if state.Expiry.TTL != 0 {
		expireTime = r.call.ExpiryClock + state.Expiry.TTL.Microseconds()
	}
	if s := r.getSlot(viewString(key)); state.Exists {
		r.putValue(s, viewString(state.Value), expireTime)
	} else {
		s.deleteValue()
	}
}

func (t *redisTarget) GetExpiryClock() int64 { return t.runtime.call.ExpiryClock }

func (t *redisTarget) WriteStatus(status string) {
	t.runtime.returnValue(t.runtime.newReplyTable("ok", status))
}

func (t *redisTarget) WriteInteger(number int64) { t.runtime.returnNumber(float64(number)) }

func (t *redisTarget) WriteValue(state rediscommand.State) {
	var value lua.LValue = lua.LFalse
	if state.Exists {
		value = lua.LString(viewString(state.Value))
	}
	if t.array != nil {
		t.array.Append(value)
	} else {
		t.runtime.returnValue(value)
	}
}

func (t *redisTarget) WriteArrayHeader(count int) {
	t.runtime.charge(count * elementSteps)
	t.array = t.runtime.newArray(make([]lua.LValue, 0, count))
	t.runtime.returnValue(t.array)
}

func (t *redisTarget) WriteError(err error) {
	if !t.returnsError {
		t.runtime.failWithReply(err.Error())
	}
	t.runtime.returnValue(t.runtime.newReplyTable("err", err.Error()))
}

// writeArgumentError is WriteError for a message without a code. If it ends the call, it adds the line.
func (t *redisTarget) writeArgumentError(message string) {
	if !t.returnsError {
		t.runtime.fail("%s", message)
	}
	t.runtime.returnValue(t.runtime.newReplyTable("err", "ERR "+message))
}

// typedReplyFields has the fields that make a table a typed reply in Redis, if they have that type.
var typedReplyFields = []struct {
	name string
	kind lua.LValueType
}{
	{"double", lua.LTNumber}, {"big_number", lua.LTString}, {"verbatim_string", lua.LTTable}, {"map", lua.LTTable},
	{"set", lua.LTTable},
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// appendReply encodes value as Redis does for the result of a script.
func (r *Runtime) appendReply(buffer []byte, value lua.LValue, isRESP3 bool, depth int) []byte {
	r.checkNestingDepth(depth)
	r.charge(conversionSteps / 2)
	appendLine := func(marker byte, number int64) []byte {
		return append(strconv.AppendInt(append(buffer, marker), number, 10), "\r\n"...)
	}
	switch value := value.(type) {
	case lua.LString:
		return append(r.appendString(appendLine('$', int64(len(value))), string(value)), "\r\n"...)
	case lua.LNumber:
		r.checkExact(value)
		return appendLine(':', int64(math.Trunc(float64(value))))
	case *lua.LTable:
		for index, field := range []string{"err", "ok"} {
			if text, ok := value.RawGetString(field).(lua.LString); ok {
				r.charge(len(text) / scannedBytesPerStep)
				return append(r.appendString(append(buffer, "-+"[index]), lineBreakReplacer.Replace(string(text))), "\r\n"...)
			}
		}
		for _, field := range typedReplyFields {
			if value.RawGetString(field.name).Type() == field.kind {
				r.fail("a reply with the field %q is not supported; return a string or an array", field.name)
			}
		}
		length := 0
		for ; value.RawGetInt(length+1) != lua.LNil; length++ {
			r.charge(1)
		}
		buffer = appendLine('*', int64(length))
		for _, element := range (*getArray(value))[:length] {
			buffer = r.appendReply(buffer, element, isRESP3, depth+1)
		}
		return buffer
	}
	if value == lua.LTrue {
		return appendLine(':', 1)
	} else if isRESP3 {
		return append(buffer, "_\r\n"...)
	}
	return appendLine('$', -1)
}
