package script

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// A script sees only the functions that are listed here, each of which charges for its work. Those of the interpreter
// are used only where that work is constant.

func (r *Runtime) openState() {
	state := lua.NewState(lua.Options{CallStackSize: maxCallDepth, RegistrySize: maxStackValues, SkipOpenLibs: true})
	*r = Runtime{
		state: state, call: r.call, result: r.result, programs: r.programs,
		readOnlyMarker: state.NewTable(), arrayMarker: state.NewTable(), null: state.NewUserData(),
	}
	r.globals = r.newLibrary(r.listBaseFunctions())
	stringLibrary, jsonLibrary := r.newLibrary(r.listStringFunctions()), r.newLibrary(r.listJSONFunctions())
	jsonLibrary.RawSetString("null", r.null)
	r.globals.RawSetString("string", stringLibrary)
	r.globals.RawSetString("cjson", jsonLibrary)
	r.globals.RawSetString("math", r.newMathLibrary())
	r.globals.RawSetString("table", r.newLibrary(r.listTableFunctions()))
	r.globals.RawSetString("seqkv", r.newLibrary(r.listKeyspaceFunctions()))
	r.globals.RawSetString("redis", r.newRedisLibrary())
	r.globals.Metatable = r.newLibrary(map[string]lua.LGFunction{"__index": func(state *lua.LState) int {
		r.fail("global variable %.64q does not exist", state.Get(2).String())
		return 0
	}})
	stringMetatable := r.newLibrary(nil)
	stringMetatable.RawSetString("__index", stringLibrary)
	state.SetMetatable(lua.LString(""), stringMetatable)
	state.G.Registry.RawSetInt(1, state.NewFunction(r.runProgram))
	state.SetContext(&instructionHook{Context: context.Background(), runtime: r})
}

// newLibrary returns a read-only table. Its order is fixed, because pairs shows it.
func (r *Runtime) newLibrary(functions map[string]lua.LGFunction) *lua.LTable {
	table := r.state.CreateTable(0, len(functions))
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		table.RawSetString(name, r.state.NewFunction(functions[name]))
	}
	table.Metatable = r.readOnlyMarker
	return table
}

func (r *Runtime) returnValue(value lua.LValue) int {
	r.state.Push(value)
	return 1
}

func (r *Runtime) returnNumber(number float64) int { return r.returnValue(lua.LNumber(number)) }
func (r *Runtime) returnString(text string) int    { return r.returnValue(lua.LString(text)) }

func (r *Runtime) failArgument(index int, expected string) {
	r.fail("argument %d has type %s, expected %s", index, r.state.Get(index).Type(), expected)
}

// checkValuePresent returns the argument at index, which may be nil but not missing.
func (r *Runtime) checkValuePresent(index int) lua.LValue {
	if r.state.GetTop() < index {
		r.fail("argument %d is missing, expected a value", index)
	}
	return r.state.Get(index)
}

// checkReturnCount ends the call if the current function may not return count values.
func (r *Runtime) checkReturnCount(count int) {
	if count > maxReturnedValues-r.state.GetTop() {
		r.fail("too many results: %d values and %d arguments, limit is %d in all", count, r.state.GetTop(), maxReturnedValues)
	}
}

func (r *Runtime) checkTable(index int) *lua.LTable {
	table, ok := r.state.Get(index).(*lua.LTable)
	if !ok {
		r.failArgument(index, "table")
	}
	return table
}

func (r *Runtime) checkString(index int) string {
	text, ok := r.convertToString(r.state.Get(index))
	if !ok {
		r.failArgument(index, "string")
	}
	return text
}

func (r *Runtime) checkNumber(index int) float64 {
	number, ok := r.convertToNumber(r.state.Get(index))
	if !ok {
		r.failArgument(index, "number")
	}
	return number
}

// checkInteger returns the argument at index, truncated and limited to 32 bits.
func (r *Runtime) checkInteger(index int) int {
	number := r.checkNumber(index)
	if math.IsNaN(number) {
		return 0
	}
	return int(min(max(number, math.MinInt32), math.MaxInt32))
}

func (r *Runtime) checkOptionalInteger(index, defaultValue int) int {
	if r.state.Get(index) == lua.LNil {
		return defaultValue
	}
	return r.checkInteger(index)
}

// checkOptionalIndex is checkOptionalInteger for a table index, which would name another element if it were limited.
func (r *Runtime) checkOptionalIndex(index, defaultValue int) int {
	integer := r.checkOptionalInteger(index, defaultValue)
	if integer == math.MinInt32 || integer == math.MaxInt32 {
		r.fail("argument %d is %v, expected an index of less than 2^31-1 in magnitude", index, r.checkNumber(index))
	}
	return integer
}

func (r *Runtime) convertToString(value lua.LValue) (string, bool) {
	switch value := value.(type) {
	case lua.LString:
		return string(value), true
	case lua.LNumber:
		return r.formatNumber(value), true
	}
	return "", false
}

// formatNumber rounds to 14 digits as Lua does, except for the integers that are exact.
func (r *Runtime) formatNumber(value lua.LNumber) string {
	r.charge(conversionSteps)
	number := float64(value)
	if number == math.Trunc(number) && math.Abs(number) <= maxExactInteger {
		return strconv.FormatInt(int64(number), 10)
	}
	if text, ok := formatNonFinite(number); ok {
		return text
	}
	return strconv.FormatFloat(number, 'g', 14, 64)
}

// formatNonFinite returns the name that Lua has for number, if that is infinite or NaN.
func formatNonFinite(number float64) (string, bool) {
	switch {
	case math.IsNaN(number):
		return "nan", true
	case math.IsInf(number, 1):
		return "inf", true
	}
	return "-inf", math.IsInf(number, -1)
}

// appendExactNumber appends a text that converts back to value. It ends the call if value may have been rounded.
func (r *Runtime) appendExactNumber(buffer []byte, value lua.LNumber) []byte {
	r.checkExact(value)
	r.charge(conversionSteps)
	if integer := int64(value); lua.LNumber(integer) == value {
		return strconv.AppendInt(buffer, integer, 10)
	}
	if math.Abs(float64(value)) < 1 {
		return strconv.AppendFloat(buffer, float64(value), 'g', -1, 64)
	}
	return strconv.AppendFloat(buffer, float64(value), 'f', -1, 64)
}

// convertToNumber follows Lua 5.1.
func (r *Runtime) convertToNumber(value lua.LValue) (float64, bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		if r.charge(conversionSteps / 2); !hasNumeralPrefix(string(value)) {
			return 0, false
		}
		r.charge(len(value) / scannedBytesPerStep)
		text := trimNumeral(string(value))
		// Only parseNumeral keeps the sign of zero.
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil && (integer != 0 || text[0] != '-') {
			return float64(integer), true
		}
		r.charge(getParseSteps(text))
		return parseNumeral(text)
	}
	return 0, false
}

func (r *Runtime) newMathLibrary() *lua.LTable {
	functions := map[string]lua.LGFunction{
		"min": r.newReduction(func(x, y float64) bool { return x < y }),
		"max": r.newReduction(func(x, y float64) bool { return x > y }),
		"pow": func(*lua.LState) int {
			return r.returnNumber(computePower(r.checkNumber(1), r.checkNumber(2)))
		},
		"fmod": func(*lua.LState) int {
			x, y := r.checkNumber(1), r.checkNumber(2)
			r.charge(getRemainderSteps(x, y))
			return r.returnNumber(math.Mod(x, y))
		},
	}
	// addFunctions charges largeSteps for an argument above maxSmallAngle.
	addFunctions := func(largeSteps int, added map[string]func(float64) float64) {
		for name, function := range added {
			functions[name] = func(*lua.LState) int {
				x := r.checkNumber(1)
				if math.Abs(x) > maxSmallAngle {
					r.charge(largeSteps)
				}
				return r.returnNumber(function(x))
			}
		}
	}
	addFunctions(0, map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt, "exp": computeExp, "log": computeLog,
		"log10": computeLog10, "asin": computeAsin, "acos": computeAcos, "atan": computeAtan,
	})
	addFunctions(largeAngleSteps, map[string]func(float64) float64{"sin": computeSin, "cos": computeCos, "tan": computeTan})
	library := r.newLibrary(functions)
	library.RawSetString("huge", lua.LNumber(math.Inf(1)))
	library.RawSetString("pi", lua.LNumber(math.Pi))
	return library
}

// newReduction returns a function that selects one of its arguments. As in Lua, only the first can be selected if it is NaN.
func (r *Runtime) newReduction(isPreferred func(x, y float64) bool) lua.LGFunction {
	return func(state *lua.LState) int {
		r.charge(2 * state.GetTop())
		result := r.checkNumber(1)
		for index := 2; index <= state.GetTop(); index++ {
			if number := r.checkNumber(index); isPreferred(number, result) {
				result = number
			}
		}
		return r.returnNumber(result)
	}
}

func (r *Runtime) listBaseFunctions() map[string]lua.LGFunction {
	newIterator := func(advance lua.LGFunction, start lua.LValue) lua.LGFunction {
		function := r.state.NewFunction(advance)
		return func(state *lua.LState) int {
			table := r.checkTable(1)
			return r.returnValue(function) + r.returnValue(table) + r.returnValue(start)
		}
	}
	return map[string]lua.LGFunction{
		"assert": func(state *lua.LState) int {
			if lua.LVIsFalse(state.Get(1)) {
				r.failWith(state.Get(2), "assertion failed")
			}
			return state.GetTop()
		},
		"error": func(state *lua.LState) int {
			r.failWith(state.Get(1), "error without a message")
			return 0
		},
		"next": r.advancePairs, "pairs": newIterator(r.advancePairs, lua.LNil),
		"ipairs": newIterator(func(*lua.LState) int {
			index := r.checkInteger(2) + 1
			if element := r.checkTable(1).RawGet(lua.LNumber(index)); element != lua.LNil {
				return r.returnNumber(float64(index)) + r.returnValue(element)
			}
			return 0
		}, lua.LNumber(0)),
		"select":   r.selectArguments,
		"tonumber": r.convertArgumentToNumber,
		"tostring": func(*lua.LState) int { return r.returnString(r.formatValue(r.checkValuePresent(1))) },
		"type":     func(*lua.LState) int { return r.returnString(r.checkValuePresent(1).Type().String()) },
		"unpack":   r.unpackTable,
	}
}

// failWith ends the call with message, which is a string or a table with the field err.
func (r *Runtime) failWith(message lua.LValue, defaultText string) {
	if table, ok := message.(*lua.LTable); ok {
		if reply, ok := table.RawGetString("err").(lua.LString); ok {
			r.failWithReply(string(reply))
		}
	}
	if text, ok := r.convertToString(message); ok {
		defaultText = text[:min(len(text), maxErrorBytes)]
	}
	r.fail("%s", defaultText)
}

// formatValue is tostring. In place of an address it shows a number that is the same in every execution of the call.
func (r *Runtime) formatValue(value lua.LValue) string {
	if text, ok := r.convertToString(value); ok {
		return text
	}
	if value.Type() == lua.LTNil || value.Type() == lua.LTBool {
		return value.String()
	}
	if value == r.null {
		return "userdata: (nil)"
	}
	r.charge(hashEntrySteps)
	number, isFound := r.objectNumbers[value]
	if !isFound {
		if r.objectNumbers == nil {
			r.objectNumbers = map[lua.LValue]int{}
		}
		number = len(r.objectNumbers) + 1
		r.objectNumbers[value] = number
	}
	return fmt.Sprintf("%s: 0x%08x", value.Type(), number)
}

func (r *Runtime) convertArgumentToNumber(*lua.LState) int {
	if base := r.checkOptionalInteger(2, 10); base != 10 {
		text := r.checkString(1)
		if base < 2 || base > 36 {
			r.fail("base of tonumber is %d, expected 2 to 36", base)
		}
		r.charge(2*conversionSteps + len(text)/scannedBytesPerStep)
		if number, ok := parseUnsigned(trimNumeral(text), base); ok {
			return r.returnNumber(number)
		}
	} else if number, ok := r.convertToNumber(r.checkValuePresent(1)); ok {
		return r.returnNumber(number)
	}
	return r.returnValue(lua.LNil)
}

func (r *Runtime) selectArguments(state *lua.LState) int {
	count := state.GetTop() - 1
	if text, _ := state.Get(1).(lua.LString); strings.HasPrefix(string(text), "#") {
		return r.returnNumber(float64(count))
	}
	index := r.checkInteger(1)
	if index < 0 {
		index += count + 1
	}
	if index < 1 {
		r.fail("index of select is out of range")
	}
	return max(count-index+1, 0)
}
