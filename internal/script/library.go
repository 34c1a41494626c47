package script

import (
	"context"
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
	stringMetatable := r.newLibrary(r.listCoercions())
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

// numberPadding has the characters that may surround a number in a string.
const numberPadding = " \t\n\v\f\r"

// maxNumberBytes keeps the conversion of a string short.
const maxNumberBytes = 64

// convertToNumber follows Lua 5.1. The interpreter's own conversion would take "010" for an octal number.
func (r *Runtime) convertToNumber(value lua.LValue) (float64, bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		if len(value) > maxNumberBytes {
			return 0, false
		}
		r.charge(conversionSteps / 2)
		text := strings.Trim(string(value), numberPadding)
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return float64(integer), true
		}
		r.charge(slowConversionSteps)
		if strings.ContainsAny(text, "xX") {
			number, err := strconv.ParseFloat(text+"p0", 64)
			return number, err == nil && !strings.Contains(text, "_")
		}
		return r.parseFloat(text)
	}
	return 0, false
}

// slowConversionSteps is the cost of a conversion to a number that is no integer.
const slowConversionSteps = 30

// parseFloat parses a finite decimal number of at most maxNumberBytes.
func (r *Runtime) parseFloat(text string) (float64, bool) {
	// Many digits or an exponent can need arbitrary precision.
	if len(text) > 20 || strings.ContainsAny(text, "eE") {
		r.charge(100 * slowConversionSteps)
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil && !math.IsInf(number, 0) && !math.IsNaN(number) && !strings.Contains(text, "_")
}

// listCoercions returns the arithmetic of strings.
func (r *Runtime) listCoercions() map[string]lua.LGFunction {
	newOperator := func(operate func(x, y float64) float64) lua.LGFunction {
		return func(state *lua.LState) int {
			r.charge(2 * functionSteps)
			x, isLeftValid := r.convertToNumber(state.Get(1))
			y, isRightValid := r.convertToNumber(state.Get(state.GetTop()))
			if !isLeftValid || !isRightValid {
				r.fail("arithmetic on a value that is not a number")
			}
			return r.returnNumber(operate(x, y))
		}
	}
	return map[string]lua.LGFunction{
		"__add": newOperator(func(x, y float64) float64 { return x + y }),
		"__sub": newOperator(func(x, y float64) float64 { return x - y }),
		"__mul": newOperator(func(x, y float64) float64 { return x * y }),
		"__div": newOperator(func(x, y float64) float64 { return x / y }),
		"__mod": newOperator(func(x, y float64) float64 { return x - math.Floor(x/y)*y }),
		"__pow": newOperator(math.Pow),
		"__unm": newOperator(func(x, _ float64) float64 { return -x }),
	}
}

func (r *Runtime) newMathLibrary() *lua.LTable {
	functions := map[string]lua.LGFunction{
		"min": r.newReduction(math.Min), "max": r.newReduction(math.Max), "pow": r.newReduction(math.Pow),
		"fmod": r.newReduction(func(x, y float64) float64 {
			r.charge(getRemainderSteps(lua.LNumber(x), lua.LNumber(y)))
			return math.Mod(x, y)
		}),
	}
	for name, function := range map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt, "exp": math.Exp, "log": math.Log,
		"log10": computeLog10, "sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos,
		"atan": math.Atan,
	} {
		functions[name] = func(*lua.LState) int { return r.returnNumber(function(r.checkNumber(1))) }
	}
	library := r.newLibrary(functions)
	library.RawSetString("huge", lua.LNumber(math.Inf(1)))
	library.RawSetString("pi", lua.LNumber(math.Pi))
	return library
}

// computeLog10 is exact for a power of ten, unlike math.Log10.
func computeLog10(number float64) float64 {
	logarithm := math.Log10(number)
	if exponent := math.Round(logarithm); math.Abs(exponent) <= 308 && math.Pow10(int(exponent)) == number {
		return exponent
	}
	return logarithm
}

func (r *Runtime) newReduction(combine func(x, y float64) float64) lua.LGFunction {
	return func(state *lua.LState) int {
		r.charge(2 * state.GetTop())
		result := r.checkNumber(1)
		for index := 2; index <= state.GetTop(); index++ {
			result = combine(result, r.checkNumber(index))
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
			if element := r.checkTable(1).RawGetInt(index); element != lua.LNil {
				return r.returnNumber(float64(index)) + r.returnValue(element)
			}
			return 0
		}, lua.LNumber(0)),
		"select":   r.selectArguments,
		"tonumber": r.convertArgumentToNumber,
		"tostring": func(state *lua.LState) int { return r.returnString(r.formatValue(state.Get(1))) },
		"type":     func(state *lua.LState) int { return r.returnString(state.Get(1).Type().String()) },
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

// formatValue is tostring, which shows no addresses.
func (r *Runtime) formatValue(value lua.LValue) string {
	if text, ok := r.convertToString(value); ok {
		return text
	}
	if value.Type() == lua.LTNil || value.Type() == lua.LTBool {
		return value.String()
	}
	return value.Type().String()
}

func (r *Runtime) convertArgumentToNumber(state *lua.LState) int {
	if base := r.checkOptionalInteger(2, 10); base != 10 {
		r.charge(slowConversionSteps)
		if text := r.checkString(1); len(text) <= maxNumberBytes && base != 0 {
			if text = strings.Trim(text, numberPadding); base == 16 {
				text = strings.TrimPrefix(strings.ToLower(text), "0x")
			}
			if integer, err := strconv.ParseInt(text, base, 64); err == nil {
				return r.returnNumber(float64(integer))
			}
		}
	} else if number, ok := r.convertToNumber(state.Get(1)); ok {
		return r.returnNumber(number)
	}
	return r.returnValue(lua.LNil)
}

func (r *Runtime) selectArguments(state *lua.LState) int {
	count := state.GetTop() - 1
	if state.Get(1) == lua.LString("#") {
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
