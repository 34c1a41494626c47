package script

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	testVersion = 7_200_000_000_000_001
	testTime    = 1_800_000_000_000_000
)

// newCall returns a call with the absent key "new", and the key "old", which has the value 10 and a deadline in 5 s.
func newCall(source string, arguments ...string) Call {
	s := &txn.Script{Source: source, Keys: [][]byte{[]byte("new"), []byte("old")}}
	for _, argument := range arguments {
		s.Arguments = append(s.Arguments, []byte(argument))
	}
	return Call{
		Script: s, Values: []Value{{}, {Data: "10", Version: 3, ExpireTime: testTime + 5e6}},
		Version: testVersion, CommitTime: testTime + 1, ExpiryClock: testTime, StepLimit: MaxSteps,
	}
}

func describeWrites(writes []txn.Mutation) string {
	var descriptions []string
	for _, write := range writes {
		description := fmt.Sprintf("%s=%s", write.Key, write.Value)
		if write.Kind == txn.MutationDelete {
			description = "-" + string(write.Key)
		} else if write.ExpireTime != 0 {
			description += fmt.Sprintf("@%d", write.ExpireTime-testTime)
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, " ")
}

func TestLayoutOfInterpreterIsSupported(t *testing.T) { require.NoError(t, errLayout) }

func TestScriptsReadAndWriteKeys(t *testing.T) {
	var r Runtime
	for _, test := range []struct{ source, result, writes string }{
		{`return {seqkv.get("new") == nil, seqkv.get(KEYS[2]), seqkv.get_version("old"), ARGV[1]}`, `[true,"10",3,"x"]`, ""},
		{`seqkv.put("new", "a") seqkv.put("new", 5) return seqkv.get("new")`, "5", "new=5"},
		{`seqkv.put("old", "a") return seqkv.get_version("old")`, "7200000000000001", "old=a"},
		{`seqkv.put("new", "", 1.5)`, "", "new=@1500"},
		{`seqkv.delete("old") seqkv.delete("new") return seqkv.get("old")`, "", "-old"},
		{`return seqkv.add("old", -3) + seqkv.add("new", "2")`, "9", "new=2 old=7@5000000"},
		{`seqkv.add("old", "9223372036854775797")`, "", "old=9223372036854775807@5000000"},
		{`return seqkv.append("new", "v")`, "new00007200000000000001", "new00007200000000000001=v"},
		{`return seqkv.get_commit_version() .. " " .. seqkv.get_commit_time()`, "7200000000000001 1800000000000001", ""},
		{"\ufeffreturn 1\r\n\r\n", "1", ""},
	} {
		result := r.Run(newCall(test.source, "x"))
		require.Equal(t, test.result, string(result.Output), test.source)
		require.Equal(t, StatusReturned, result.Status, test.source)
		require.Equal(t, test.writes, describeWrites(result.Writes), test.source)
	}
}

func TestRejectDiscardsWrites(t *testing.T) {
	result := new(Runtime).Run(newCall(`seqkv.put("new", 1) seqkv.reject({price = 5}) seqkv.put("old", 1)`))
	require.Equal(t, StatusRejected, result.Status)
	require.JSONEq(t, `{"price":5}`, string(result.Output))
	require.Empty(t, result.Writes)
}

func TestFailuresNameTheCause(t *testing.T) {
	var r Runtime
	for source, expected := range map[string]string{
		"\nerror('no gold')":                "script:2: no gold",
		"return 1 +":                        "syntax error",
		"return 1e":                         "malformed number",
		"return ('%s'):format()":            "no argument for the directive",
		"for _ = 1, 'x' do end":             "limit must be a number",
		"break":                             "no loop to break",
		"return nil + 1":                    "script:1: cannot perform add",
		"seqkv.get('other')":                `key "other" is not one of the declared keys`,
		"seqkv.get(seqkv.append('new', 1))": "is not one of the declared keys",
		"seqkv.append('new', 1) seqkv.append('new', 2)":    "second append",
		"seqkv.put('new', {})":                             "argument 2 has type table, expected string",
		"seqkv.put('new', 2^53)":                           "outside the exact range",
		"return cjson.decode('[9007199254740993]')":        "outside the exact range",
		"seqkv.put('new', 1, 0)":                           "TTL is 0 ms",
		"seqkv.put('new', ('x'):rep(262145))":              "has 262145 bytes, limit is 262144",
		"seqkv.add('old', 1.5)":                            "is not a 64-bit integer",
		"seqkv.add('old', '9223372036854775807')":          "overflows",
		"return ('x'):rep(65537)":                          "result has 65537 bytes",
		"x = 1":                                            `assignment to global variable "x"`,
		"return os.time()":                                 `global variable "os" does not exist`,
		"string.rep = nil":                                 "read-only",
		"table.insert(math, 1)":                            "read-only",
		"local t = {} t[1] = t return t":                   "nested more than 64",
		"return {'\\255'}":                                 "not UTF-8",
		"cjson.decode('{} x')":                             "data after its value",
		"cjson.decode('[1,')":                              "JSON is invalid",
		"local function f() return 1 + f() end return f()": "stack overflow",
		"return unpack({}, 1, 8000)":                       "too many results",
		"return ('%999d'):format(1)":                       "invalid directive",
		"return ('a'):match('[a')":                         "unmatched '['",
		"local v = ('x'):rep(262144) seqkv.put('new', v) seqkv.put('old', v)": "writes exceed the limit",
	} {
		result := r.Run(newCall("local _ = seqkv.put('old', 1); " + source))
		require.Equal(t, StatusFailed, result.Status, source)
		require.Contains(t, string(result.Output), expected, source)
		require.Empty(t, result.Writes, source)
		require.Equal(t, "2", string(r.Run(newCall("local a = 1 return (function() return a + 1 end)()")).Output))
	}
}

func TestCallsShareNoState(t *testing.T) {
	var r Runtime
	const probe = `local n = 0 for _ in pairs(KEYS) do n = n + 1 end for _ in pairs(ARGV) do n = n + 1 end
		return n .. KEYS[1] .. ARGV[1]`
	for _, source := range []string{
		"KEYS.x = 1 ARGV.y = 2", "KEYS[1] = 'other'", "table.insert(ARGV, 1)", "table.remove(KEYS)",
		"table.sort(ARGV, function() ARGV.z = 1 end)", "KEYS[9] = 1 error('x')", "cjson.null.x = 1", "(''):rep(1).x = 1",
	} {
		r.Run(newCall(source, "b", "c"))
		require.Equal(t, "3newa", string(r.Run(newCall(probe, "a")).Output), source)
	}
}

// The expected values are those of Lua 5.1.
func TestLibraryFollowsLua(t *testing.T) {
	var r Runtime
	for _, test := range [][2]string{
		{`"010" + 1, tonumber("010"), 010, tonumber(" 0x1F "), tonumber("1e2"), tonumber("z", 36), -"2", "7" % -3`,
			`[11,10,10,31,100,35,-2,-2]`},
		{`tonumber("1_0") or 0, tonumber("in") or 0, tonumber("") or 0, tonumber({}) or 0`, `[0,0,0,0]`},
		{`("abc"):sub(-2), ("abc"):sub(2, 9), ("abc"):sub(3, 2), ("aZ\200"):upper():byte(1, -1)`, `["bc","bc","",65,90,200]`},
		{`string.format("%5d|%-3s|%05.1f|%x|%c|%%|%g", 42, "a", 2.25, 255, 65, 0.1)`, `["   42|a  |002.2|ff|A|%|0.1"]`},
		{`("k=12;"):match("^(%a+)=(%d+)()")`, `["k","12",5]`},
		{`("a.b"):find(".", 1, true)`, `[2,2]`},
		{`("xay"):find("(a)")`, `[2,2,"a"]`},
		{`("f(a(b)c)d"):match("%b()"), ("  x y "):match("^%s*(.-)%s*$"), ("abab"):match("(ab)%1")`, `["(a(b)c)","x y","ab"]`},
		{`("THE (q) fox"):gsub("%f[%w]%w+", "<%0>")`, `["<THE> (<q>) <fox>",3]`},
		{`("abc"):gsub("", "-")`, `["-a-b-c-",4]`},
		{`("abc"):gsub("%w*", "x")`, `["xx",2]`},
		{`("a b c"):gsub("%a", {a = 1, b = false}, 2)`, `["1 b c",2]`},
		{`("a]-"):gsub("[]%-]", function(s) return s .. s end)`, `["a]]--",2]`},
		{`("aaa"):gsub("^a", "b")`, `["baa",1]`},
		{`("a1"):match("[^%d]?%D?%d$"), ("5"):match("[0-9a]")`, `["a1","5"]`},
		{`(function() local t = {} for k, v in ("a=1,b=2"):gmatch("(%w)=(%w)") do t[k] = v end return t end)()`,
			`[{"a":"1","b":"2"}]`},
		{`(function() local t = {3, 1} table.insert(t, 1, 5) table.insert(t, 2) table.sort(t)
			return table.remove(t, 1), table.concat(t, ","), #t end)()`, `[1,"2,3,5",3]`},
		{`(function() local t, n = {1, 2, 3, x = 4}, 0 for k, v in pairs(t) do t[k] = nil n = n + v + #t * 0 end
			return n, next(t) == nil end)()`, `[10,true]`},
		{`(function() local a, b = 1, 2 a, b = b, a return a, b end)()`, `[2,1]`},
		{`(function(...) local a, b, t = 7, 8, {} a = t.x and a b = (...) return a == nil, b end)(6)`, `[true,6]`},
		{`(function() local t, i = {}, 1 i, t[i] = 2, 5 return t end)()`, `[[5]]`},
		{`(function() local n = 0 for _, x in ipairs({1, 2}) do n = 1 and n + x end
			while 1 and n < 9 do n = n + 2 end return n end)()`, `[9]`},
		{`select("#", 1, nil), select(-1, 1, 2), math.max(1, "3", 2), math.floor(-1.5), tostring({}), 7 / 2`,
			`[2,2,3,-2,"table: 0x00000001",3.5]`},
		{`cjson.encode(cjson.decode('{"a":[],"b":{},"c":[1.5,null,"\\u00e9"],"d":true}'))`,
			`["{\"a\":[],\"b\":{},\"c\":[1.5,null,\"é\"],\"d\":true}"]`},
	} {
		require.Equal(t, test[1], string(r.Run(newCall("return {"+test[0]+"}")).Output), test[0])
	}
}

// unboundedScripts each repeat one kind of work without end, or request too much of it at once.
var unboundedScripts = map[string]string{
	"loop":          `while true do end`,
	"arithmetic":    `local x = 0 while true do x = x * 1.1 + 1000 end`,
	"remainder":     `local x = 1e308 while true do local _ = x % 3e-300 end`,
	"calls":         `local function f(...) return ... end while true do f(unpack({}, 1, 500)) end`,
	"closures":      `local t = {} for i = 1, 1e9 do t[i] = function() return i, t end end`,
	"doubling":      `local s = "x" while true do s = s .. s end`,
	"concatenation": `while true do local _ = 1000.5 .. "x" .. 77 end`,
	"repetition":    `return #("xx"):rep(2^31)`,
	"repetitions":   `local t = {} for i = 1, 1e9 do t[i] = ("x"):rep(1000) end`,
	"comparison":    `local a, b = ("x"):rep(9999), ("x"):rep(9999) while a == b and a <= b do end`,
	"long key":      `local t, k = {a = 1}, ("x"):rep(99999) while true do t[k] = t[k] or 1 end`,
	"gap":           `local t = {} t[6e7] = 1`,
	"array":         `local t = {} for i = 1, 1e9 do t[#t + 1] = i end`,
	"hash":          `local t = {} for i = 1, 1e9 do t[-i] = i end`,
	"small arrays":  `local t while true do local u = {} u[1] = t t = u end`,
	"small hashes":  `local t = 1 while true do local u = {} u.next = t t = u end`,
	"deleted keys":  `local t = {} for i = 1, 999 do t[-i] = 1 t[-i] = nil end while true do next(t) end`,
	"insertion":     `local t = {} while true do table.insert(t, 1, 1) end`,
	"sort":          `local t = {} for i = 1, 999 do t[i] = -i end while true do table.sort(t, function(a, b) return a < b end) end`,
	"table.concat":  `local s = ("x"):rep(99999) return #table.concat({s, s, s, s, s, s, s, s}, s:rep(9))`,
	"backtracking":  `return ("a"):rep(50):match(("a*"):rep(20) .. "b")`,
	"plain find":    `return ("a"):rep(99999):find(("a"):rep(9999) .. "b", 1, true)`,
	"gsub":          `local s = "xx" while true do s = s:gsub(".", s) end`,
	"format":        `while true do string.format("%99.99f %d %s", 1e308, 1, "x") end`,
	"format string": `while true do string.format("%99d%99d", 1, 2) end`,
	"conversion":    `while true do local _ = "2.2250738585072011e-308" + "1.5" end`,
	"encode":        `local t = {1} for i = 1, 60 do t = {t, t} end return t`,
	"decode":        `local s = "[" .. ('{"a":[1]},'):rep(99) .. "1]" while true do cjson.decode(s) end`,
	"fractions":     `while true do local _ = 5e-324 .. 1e308 .. tostring(0.1) end`,
	"padding":       `while true do string.format("%99s%99c%+x", "a", 1, 1) end`,
	"hexadecimal":   `local s = "0x" .. ("f"):rep(62) while true do for _ = s, 1 do end end`,
	"percent signs": `local s = ("%"):rep(9998) while true do s:format() end`,
	"empty strings": `while true do local _ = (""):rep(2^31) end`,
	"powers":        `local x = 1.0000001 while true do local _ = x ^ 9e15, math.sin(1e308), math.log10(x) end`,
	"gmatch":        `local s = ("a"):rep(9999) while true do for _ in s:gmatch("") do end end`,
	"balance":       `return ("("):rep(99999):find("%b()")`,
	"set":           `return ("a"):rep(9999):find("[" .. ("b"):rep(9999) .. "]")`,
	"escapes":       `local s = ("\1"):rep(9999) while true do cjson.encode(s) end`,
	"JSON numbers":  `while true do cjson.decode("[1.5,2.25,1234567.1234567]") end`,
	"sort strings":  `local s, t = ("x"):rep(999), {} for i = 1, 99 do t[i] = s .. -i end while true do table.sort(t) end`,
	"redis.call":    `while true do redis.pcall("nothing") redis.call("mget", unpack(KEYS)) end`,
	"logarithms":    `local x = 1.5 while true do local _ = math.log(x), math.exp(x), x ^ x end`,
	"angles":        `while true do local _ = math.tan(7), math.acos(0.3) end`,
	"large angles":  `while true do local _ = math.sin(1e308) end`,
	"prices":        `while true do string.format("%.2f%.99g%.30e", 0.1, 1e-5, 1e15 / 7) end`,
	"tiny floats":   `while true do string.format("%.99g", 5e-324) end`,
	"exponents":     `while true do local _ = "9007199254740993e0" + "4.9e-324" + "1.00000000000000011102230246251565e-30" end`,
	"long numerals": `local s = "0." .. ("0"):rep(300) .. ("7"):rep(999) while true do tonumber(s) tonumber(s, 36) end`,
	"identities":    `local t = {} for i = 1, 1e9 do t[i] = tostring({}) end`,
	"arg tables":    `local function f(...) return arg end while true do f(unpack({}, 1, 7000)) end`,
	"shifts":        `table.insert({}, -2e9, 1)`,
	"keys":          `while true do seqkv.add("new", 1) end`,
}

func TestWorkIsBounded(t *testing.T) {
	const maxAllocatedBytes = 8 << 20
	var r Runtime
	for name, source := range unboundedScripts {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		result := r.Run(newCall(source))
		runtime.ReadMemStats(&after)
		require.Contains(t, string(result.Output), "exceeds the limit of 100000 steps", name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocatedBytes), name)

		call := newCall(source)
		call.StepLimit = 1000
		result = r.Run(call)
		require.Equal(t, StatusInterrupted, result.Status, name)
		require.LessOrEqual(t, result.StepCount, call.StepLimit, name)
	}
}

func TestCompiledScriptsAreCachedWithinALimit(t *testing.T) {
	var r Runtime
	call := newCall("return 1")
	call.StepLimit = 1000
	require.Equal(t, StatusInterrupted, r.Run(call).Status)
	require.Greater(t, r.Run(newCall("return 1")).StepCount, getCompileSteps("return 1"))
	require.Equal(t, StatusReturned, r.Run(call).Status)
	for index := range 2 * maxCachedSourceBytes / minCachedSourceBytes {
		require.Equal(t, fmt.Sprint(index), string(r.Run(newCall(fmt.Sprint("return ", index))).Output))
	}
	require.LessOrEqual(t, len(r.programs.bySource), maxCachedSourceBytes/minCachedSourceBytes)
	require.Equal(t, StatusReturned, r.Run(call).Status, "sources with one call must not evict one with several")
	for index := range 4 * maxCachedSourceBytes / minCachedSourceBytes {
		require.Equal(t, fmt.Sprint(index/2), string(r.Run(newCall(fmt.Sprint("return ", index/2))).Output))
		require.LessOrEqual(t, len(r.programs.bySource), maxCachedSourceBytes/minCachedSourceBytes)
	}
}

func FuzzScriptsEndAndLeaveTheRuntimeUsable(f *testing.F) {
	for _, source := range unboundedScripts {
		f.Add(source)
	}
	var r Runtime
	f.Fuzz(func(t *testing.T, source string) {
		if len(source) <= txn.MaxScriptSourceBytes {
			require.NotEqual(t, StatusInterrupted, r.Run(newCall(source)).Status)
			require.Equal(t, "10", string(r.Run(newCall("return seqkv.get(KEYS[#KEYS])")).Output))
		}
	})
}

func runBenchmark(b *testing.B, call Call, expected Status) {
	var r Runtime
	r.Run(call)
	b.ReportAllocs()
	for b.Loop() {
		if result := r.Run(call); result.Status != expected {
			b.Fatalf("status is %d: %s", result.Status, result.Output)
		}
	}
	b.ReportMetric(float64(r.result.StepCount), "steps")
}

func BenchmarkLimits(b *testing.B) {
	for name, source := range unboundedScripts {
		b.Run(name, func(b *testing.B) { runBenchmark(b, newCall(source), StatusFailed) })
	}
}

func BenchmarkCall(b *testing.B) {
	const document = `{"gold":1200,"entries":77,"last":"player/123456"}`
	b.Run("empty", func(b *testing.B) { runBenchmark(b, newCall(`return`), StatusReturned) })
	b.Run("reject", func(b *testing.B) { runBenchmark(b, newCall(`seqkv.reject("low")`), StatusRejected) })
	b.Run("ledger", func(b *testing.B) {
		runBenchmark(b, newCall(`local balance = tonumber(seqkv.get(KEYS[2]) or 0) + ARGV[1]
			if balance < 0 then seqkv.reject(balance) end
			seqkv.put(KEYS[2], balance) return balance`, "1000"), StatusReturned)
	})
	b.Run("json", func(b *testing.B) {
		runBenchmark(b, newCall(`local bank = cjson.decode(ARGV[1]) bank.gold = bank.gold + 5
			seqkv.put(KEYS[1], cjson.encode(bank)) return bank.gold`, document), StatusReturned)
	})
}

func BenchmarkCompile(b *testing.B) {
	fill := func(prefix, unit, suffix string) string {
		return prefix + strings.Repeat(unit, (txn.MaxScriptSourceBytes-len(prefix+suffix))/len(unit)) + suffix
	}
	var constants strings.Builder
	for index := 0; constants.Len() < txn.MaxScriptSourceBytes-20; index++ {
		fmt.Fprintf(&constants, "%d,", index)
	}
	for name, source := range map[string]string{
		"statements": fill("local a ", "a=a+1 ", ""), "sum": fill("local a return ", "a+", "a"),
		"constants": "return {" + constants.String() + "}", "negation": fill("local a return ", "- ", "a"),
		"conjunction": fill("local a return ", "a or ", "a"), "branches": fill("local a if a then ", "elseif a then ", "end"),
		"concatenation": fill("local a return ", "a..", "a"), "functions": fill("local a ", "a=function()end ", ""),
		"blocks": strings.Repeat("do ", 2000) + strings.Repeat("end ", 2000), "calls": fill("local a a", "()", ""),
		"subnormals": fill("return {", "5e-324,", "}"), "powers": fill("return {", "3^.3^.3^.3^.3,", "}"),
		"upvalues": fill("local "+repeatFormat("a%d,", 59)+"a ",
			"a="+strings.Repeat("function()return ", 60)+repeatFormat("a%d,", 59)+"a "+strings.Repeat("end ", 60), ""),
		"remainders": fill("local a ", "a="+strings.Repeat("1e308%3e-300+", 60)+strings.Repeat("a+", 100)+"a ", ""),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = CheckSyntax(source)
			}
		})
	}
}
