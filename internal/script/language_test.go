package script

import (
	"fmt"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkOutputs runs the first element of each case, and expects the second as its result.
func checkOutputs(t *testing.T, cases [][2]string) {
	t.Helper()
	var r Runtime
	for _, test := range cases {
		result := r.Run(newCall(test[0], "bow"))
		assert.Equal(t, test[1], string(result.Output), "%.300s", test[0])
		assert.Equal(t, StatusReturned, result.Status, "%.300s", test[0])
	}
}

// repeatFormat concatenates format for each integer from 1 to count.
func repeatFormat(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index+1)
	}
	return text.String()
}

func TestIteratorMayStartWithCall(t *testing.T) {
	var cases [][2]string
	for _, constants := range []string{"", "local _ = {" + repeatFormat("%d.5,", 301) + "} "} {
		for iterator, expected := range map[string]string{
			`(seqkv.get("old") .. "," .. ARGV[1]):gmatch("[^,]+")`: `["10","bow"]`,
			`(seqkv.get("old") .. ","):gmatch("(.-),")`:            `["10"]`,
			`seqkv.get("old"):gmatch(".")`:                         `["1","0"]`,
			`cjson.decode('{"a":"x y"}').a:gmatch("%a")`:           `["x","y"]`,
			`(function() return ipairs end)()({5, 6})`:             `[1,2]`,
			`(... .. ARGV[1]):gmatch("..")`:                        `["ab","ow"]`,
		} {
			cases = append(cases, [2]string{"return (function(...) " + constants + "local t = {} for item in " + iterator +
				" do t[#t + 1] = item end return t end)('a')", expected})
		}
	}
	checkOutputs(t, cases)
}

// checkFailures runs each key of cases, and expects an error that contains its value.
func checkFailures(t *testing.T, cases map[string]string) {
	t.Helper()
	var r Runtime
	for source, expected := range cases {
		result := r.Run(newCall(source, "bow"))
		assert.Equal(t, StatusFailed, result.Status, "%.300s", source)
		assert.Contains(t, string(result.Output), expected, "%.300s", source)
	}
}

// The expected values in this file are those of Lua 5.1 in Valkey, unless a comment gives another reason.

func TestValidProgramsAreAccepted(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`local function f(a, ...) return arg.n .. #arg .. arg[2] end return f(4, 5, 6)`, "226"},
		{`local function f(...) return type(arg), ... end return f(1)`, "nil"},
		{`local function f(...) return function() return arg[1] end end return f(7)()`, "7"},
		{`local function f(...) return math.max(...) end local function g(...) return (f(...)) end
			return g(("\1"):rep(1023):gsub("$", "\9"):byte(1, -1))`, "9"},
		{`return select("#", unpack({}, 1, 7990))`, "7990"},
		{`local goto = {goto = 4} return goto.goto`, "4"},
		{"--[=== prices ===]\nreturn 1 --[==[ ]] \n ]==] + 1 --", "2"},
		{"return [[\r\na\n\rb]] .. '\\\r\n\\0011\\q'", "a\nb\n\x011q"},
		{`local id = 400 if id == 0 then ` + repeatFormat("elseif id == %d then return %[1]d ", 450) + "end", "400"},
		{`local a = 1 return a` + strings.Repeat(" + a", 999), "1000"},
		{`local a = false return a` + strings.Repeat(" or a", 999) + " or 3", "3"},
		{`local t = {` + repeatFormat("%d,", 50) + `x = 1, ("ab"):byte(1, 2)} return #t .. t[1] .. t[52]`, "52198"},
		{`local n, t = 0, {} local function f() n = n + 1 return n end t[n] = f() return t`, "[1]"},
		{`local t = {} local old = t local function f() t = {} return 1 end t.x, t.y = f(), 2 return {old.x or 0, t.x}`, "[0,1]"},
	})
}

func TestInvalidProgramsFail(t *testing.T) {
	checkFailures(t, map[string]string{
		`return "caf\303\251"`:                    "escape sequence is 303",
		`local t = {}; ("a").b = 1 return t`:      "attempt to index",
		`return 1and 2`:                           "malformed number",
		"\n\nreturn 'a\n'":                        "script line:3: syntax error",
		`return [==[ ]]`:                          "unfinished long string",
		`return '\`:                               "unfinished string",
		`goto a ::a::`:                            "syntax error",
		`local a; (a) = 1`:                        "expected a variable or a call",
		`return 1 return 2`:                       "expected '<eof>'",
		`local function f() return ... end`:       "outside a vararg function",
		"local f = type\n(f)(1)":                  "ambiguous",
		WrapForRedis("return arg", 2):             `global variable "arg"`,
		"local a" + repeatFormat(",a%d", 200):     "more than 200 local variables",
		"type(1" + repeatFormat(",%d", 250) + ")": "250 registers",
		"return " + strings.Repeat("{", 300):      "more than 200 levels",
		"local a" + repeatFormat(",a%d", 60) + " return function() return a" + repeatFormat(",a%d", 60) + " end": "60 upvalues",
	})
}

func TestArithmeticFollowsLua(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`local a, b = 0.5, 0.05 return {a % b, 2.5 % 0.1, "0.5" % b, -1 % 4, 1e17 % -7}`, "[0,0,0,3,0]"},
		{`local zero = 0 return {1 / (zero * -1) < 0, 1 / (-zero - zero) < 0, 1 / tonumber("-0") < 0}`, "[true,true,true]"},
		{`local rate = 1.0001 return math.floor(1e12 * rate ^ 20000)`, "7388317279514"},
		{`return {8 ^ (1 / 3), 100 * 64 ^ 1.5, math.pow(2, 3, 2), "1.05" ^ 100}`, "[2,51200,8,131.50125784630401]"},
		{`return ("%.12g"):format(math.acos(0.99999999))`, "0.00014142135671"},
		{`return {math.min(5, 0 / 0), math.max(5, 0 / 0), math.fmod(17, ("1 0"):gsub(" ", ""))}`, "[5,5,7]"},
		{`for power = 0, 22 do assert(math.log10(10 ^ power) == power) end return 1`, "1"},
	})
}

func TestConversionsFollowLua(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`return tonumber("inf") .. tonumber("-Infinity") .. tonumber("1e999") .. tonumber("nan(a)")`, "inf-infinfnan"},
		{`return {tonumber(("0"):rep(70) .. "1"), tonumber("0x1p4"), tonumber("5\0x"), tonumber("nanx") or 0}`, "[1,16,5,0]"},
		{`return {tonumber("8000000000000000", 16) == 2 ^ 63, tonumber("-1", 2) == 2 ^ 64, tonumber(("9"):rep(30) .. "g", 16) or 0}`,
			"[true,true,0]"},
		{`local a, b = {}, {} return {tostring(a) == tostring(a), tostring(a) == tostring(b), tostring(next) == tostring(type)}`,
			"[true,false,false]"},
		{`return ("%#06x %#x %+.0d %#.0e %#g %+5E %#o %05s"):format(255, 0, 0, 2, 1.5, 1 / 0, 0, "a")`,
			"0x00ff 0 + 2.e+00 1.50000  +INF 0     a"},
		{`local text = ("{}"):rep(250000) return {tonumber(text) or 0, text:find(text, 1, true)}`, "[0,1,500000]"},
		{`return {("gg :)"):find(":)")}`, "[4,5]"},
		{`return {(("aa"):find("()%1")) or 0}`, "[0]"},
	})
}

func TestTableFunctionsFollowLua(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`local t = {} table.insert(t, 3, "bow") return t[3]`, "bow"},
		{`local t = {[0] = "a", "b"} table.insert(t, 0, "c") return table.concat(t, ",", 0, 2)`, "c,a,b"},
		{`return cjson.encode({[10] = 1}) .. #cjson.encode({1, 1, 1, 1, 1, [12] = 1})`, "[" + strings.Repeat("null,", 9) + "1]43"},
	})
}

func TestInvalidArgumentsFail(t *testing.T) {
	checkFailures(t, map[string]string{
		`return ("%s"):format(seqkv.get("new"))`: "argument 2 has type nil",
		`return ("%s"):format(cjson.null)`:       "argument 2 has type userdata",
		`return cjson.encode()`:                  "has 0 arguments",
		`return cjson.decode("1", 2)`:            "has 2 arguments",
		`return tonumber()`:                      "argument 1 is missing",
		`return tostring()`:                      "argument 1 is missing",
		`return type()`:                          "argument 1 is missing",
		`return math.fmod(17)`:                   "argument 2 has type nil",
		`return math.pow(2)`:                     "argument 2 has type nil",
		`return tonumber("1", 37)`:               "expected 2 to 36",
		`return ("a"):gsub("b")`:                 "argument 3 has type nil",
		`return ("ab"):find("%b")`:               "two characters",
		`return ("f"):find("%f")`:                "lacks a '['",
		`table.sort({}, 1)`:                      "expected function",
		`return cjson.encode({[1001] = 1})`:      "sparse array",
		`return {items = {[11] = 1}}`:            "sparse array",
		// Lua has a result for these that no program can want: a zero byte, and the element 1.
		`return ("a"):gsub("a", "100%")`:             "replacement ends with '%'",
		`return unpack({5}, 2 ^ 32 + 1, 2 ^ 32 + 1)`: "expected an index",
	})
}

func TestTypedRedisRepliesFail(t *testing.T) {
	cases := map[string]string{}
	for _, reply := range []string{
		"{double = 2.5}", "{1, {map = {gold = 40}}}", "{set = {sword = true}}", "{big_number = '1'}",
		"{verbatim_string = {format = 'txt', string = 'sold'}}",
	} {
		cases[WrapForRedis("seqkv.put('new', 1) return "+reply, 2)] = "is not supported"
	}
	checkFailures(t, cases)
	checkOutputs(t, [][2]string{{WrapForRedis("return {1, map = 'forest'}", 2), "*1\r\n:1\r\n"}})
}

func TestRedisPcallReturnsErrorsOfArguments(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`return redis.pcall("SET", "old", redis.call("GET", "new")).err`, "ERR argument 3 has type boolean, expected string"},
		{`return redis.pcall().err`, "ERR argument 1 has type nil, expected string"},
		{`return redis.pcall("GET", "").err:sub(1, 4) .. redis.pcall("SET", "old", ("x"):rep(262145)).err:sub(1, 4)`, "ERR ERR "},
		{`return redis.error_reply("-LOCKED by a trade\r\n").err .. redis.error_reply("word").err`, "LOCKED by a tradeERR word"},
	})
	checkFailures(t, map[string]string{`redis.call("SET", "old", false)`: "script:1: argument 3 has type boolean"})
}

func TestAddReturnsNoRoundedSum(t *testing.T) {
	checkOutputs(t, [][2]string{
		{`return {seqkv.add("new", "9007199254740991"), seqkv.add("new", 2)}`, `[9007199254740991,"9007199254740993"]`},
		{`return {seqkv.add("new", "-9007199254740991"), seqkv.add("new", -1)}`, `[-9007199254740991,"-9007199254740992"]`},
	})
	checkFailures(t, map[string]string{`return seqkv.add("new", "9007199254740993") > 2 ^ 53`: "attempt to compare"})
}

func TestOrdinaryFloatsAreCheap(t *testing.T) {
	const maxStepsPerNumber = 200
	var r Runtime
	for _, number := range []string{"-4.371139E-08", "-0.0012345678901234567", "5e-05", "1.17549435E-38", "0.0E+00", "12345678.25"} {
		for _, source := range []string{
			`cjson.encode(cjson.decode("[" .. (ARGV[1] .. ","):rep(99) .. "1]"))`,
			`local x = tonumber(ARGV[1]) / 1e20 + 0.25 for _ = 1, 100 do string.format("%.2f", x) end`,
		} {
			r.Run(newCall(source, number))
			result := r.Run(newCall(source, number))
			assert.Equal(t, StatusReturned, result.Status, "%s with %s: %s", source, number, result.Output)
			assert.Less(t, result.StepCount, 100*maxStepsPerNumber, "%s with %s", source, number)
		}
	}
}

// The recursion fills three quarters of the stack. count is the smallest number of further values that overflows it.
func TestStackLimitIsIndependentOfEarlierCalls(t *testing.T) {
	source := fmt.Sprintf(`local function f(depth, ...)
			if depth == 1 then unpack({}, 1, ARGV[1]) else f(depth - 1, ...) end
		end
		f(6, unpack({}, 1, %d))`, maxStackValues/8)
	var r Runtime
	exceedsLimit := func(count int) bool { return r.Run(newCall(source, fmt.Sprint(count))).Status == StatusFailed }
	count := sort.Search(maxStackValues/2, exceedsLimit)
	for range 100 {
		require.True(t, exceedsLimit(count))
		require.Contains(t, string(r.result.Output), "registry overflow")
	}
	require.False(t, exceedsLimit(count-1))
}

func TestStackOverflowInTailCallFailsTheScript(t *testing.T) {
	locals := "local a" + repeatFormat(",a%d", 180)
	cases := map[string]string{}
	for _, parameters := range []string{"", "b, c", "b, ..."} {
		cases[fmt.Sprintf(`local function leaf(%s) %s, d, e, f, g, h, i, j end local function forward() return leaf(1) end
			local function visit() %[2]s forward() visit() end visit()`, parameters, locals)] = "registry overflow"
	}
	checkFailures(t, cases)
}

// Without the lines of a function, the interpreter panics again while it reports an error.
func TestPanicOfInterpreterFailsOnlyTheScript(t *testing.T) {
	const source = "return #ARGV[1]"
	var r Runtime
	require.Equal(t, StatusReturned, r.Run(newCall(source, "a")).Status)
	r.programs.bySource[source].function.Proto.DbgSourcePositions = nil
	require.Equal(t, StatusFailed, r.Run(newCall(source)).Status)
	require.Equal(t, "2", string(r.Run(newCall(source, "ab")).Output))
}

func TestCompileCostOfExponentsIsBounded(t *testing.T) {
	for _, unit := range []string{"1e999", "'3e412ab07e999c1',", "a1e300 "} {
		source := strings.Repeat(unit, 16000/len(unit))
		require.Equal(t, getCompileSteps(strings.Repeat(" ", len(source))), getCompileSteps(source), unit)
	}
	require.Greater(t, getCompileSteps(strings.Repeat("5e-324,", 500)), MaxSteps)
	require.Greater(t, getCompileSteps(strings.Repeat("5e-324,", 100)), MaxSteps)
	require.Less(t, getCompileSteps(strings.Repeat("5e-324,", 2300)), 3_300_000)
}

// The counts are within the step limit of earlier releases.
func TestStepLimitAllowsEarlierWork(t *testing.T) {
	const sortTable = " table.sort(t, function(a, b) return a > b end)"
	var cases [][2]string
	for _, source := range []string{
		"local t = {} for i = 1, 2500 do t[i] = -i end t[#t + 1] = -1250.5" + sortTable,
		"local t = {} for i = 1, 3400 do t[i] = i end" + sortTable,
		"local t = {} for i = 1, 3400 do t[i] = 7 end" + sortTable,
		"local t = {1, 1, 2, 2, 2} table.sort(t, function(a, b) return a >= b end)",
		"local function f(a, b, c) local d = a + b return d * c end for i = 1, 4990 do f(i, 1, 2) end",
		"local x = 0 for i = 1, 19900 do x = x + i * 2 - 1 end",
		"local x = 0 for i = 1, 6600 do x = x + i ^ 1.5 end",
		"local x = 0 for i = 1, 5850 do x = x + math.sin(i) end",
		"local x = 0 for i = 1, 3100 do x = x + math.log(i) + math.exp(1 / i) end",
	} {
		cases = append(cases, [2]string{source + " return 1", "1"})
	}
	checkOutputs(t, cases)
}
