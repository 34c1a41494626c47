package resp_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	luaSeed  = flag.Uint64("lua-seed", 1, "seed of the generated Lua programs")
	luaScale = flag.Int("lua-scale", 1, "factor for the number of generated Lua programs")
)

// luaComparison runs programs in Valkey and directly in the runtime of scripts, which needs no commit for each.
type luaComparison struct {
	valkey  *testClient
	runtime script.Runtime
	*rand.Rand
}

func newLuaComparison(t *testing.T) *luaComparison {
	return &luaComparison{valkey: startValkey(t)(t), Rand: rand.New(rand.NewPCG(*luaSeed, 0))}
}

// runProgram returns the two replies to source, which returns a string. A reply starts with '-' if it is an error.
func (c *luaComparison) runProgram(source string) (expected, actual string) {
	result := c.runtime.Run(script.Call{Script: &txn.Script{Source: source}, StepLimit: script.MaxSteps})
	if actual = "$" + string(result.Output); result.Status != script.StatusReturned {
		actual = "-" + string(result.Output)
	}
	return c.valkey.callArguments("EVAL", source, "0"), actual
}

// luaGrammar has the alternatives for each symbol, which a template names as <symbol>.
type luaGrammar map[string][]string

var symbolPattern = regexp.MustCompile(`<[a-z]+>`)

// expandTemplate draws an alternative for each symbol in template. Below depth, it takes the first of each.
func (c *luaComparison) expandTemplate(grammar luaGrammar, template string, depth int) string {
	return symbolPattern.ReplaceAllStringFunc(template, func(symbol string) string {
		alternatives := grammar[symbol[1:len(symbol)-1]]
		if depth <= 0 && strings.Contains(alternatives[0], "<") {
			alternatives = alternatives[:1]
		}
		return c.expandTemplate(grammar, alternatives[c.IntN(len(alternatives))], depth-1)
	})
}

// luaPrelude defines log, which records its arguments. tostring would show the documented differences in the text of numbers.
const luaPrelude = `local out = {}
local function log(...)
	for i = 1, select("#", ...) do
		local v = select(i, ...)
		if type(v) == "number" then v = v ~= v and "nan" or ("%.17g"):format(v)
		elseif type(v) ~= "string" and type(v) ~= "boolean" then v = type(v) end
		out[#out + 1] = tostring(v)
	end
	out[#out + 1] = ";"
end
`

// compareGrammar compares count programs from template, and returns the share of them that fail in both.
func (c *luaComparison) compareGrammar(t *testing.T, grammar luaGrammar, template string, depth, count int) float64 {
	count *= *luaScale
	failureCount := 0
	for range count {
		source := luaPrelude + c.expandTemplate(grammar, template, depth) + ` return table.concat(out, " ")`
		expected, actual := c.runProgram(source)
		if expected[0] == '-' && actual[0] == '-' {
			failureCount++
		} else {
			require.Equal(t, expected, actual, source)
		}
	}
	return float64(failureCount) / float64(count)
}

func joinFormatted(format string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(parts, ",")
}

// In languageGrammar, a and b have any value, n is a number, s a string and t a table. The functions that start with
// "set" modify those, which shows the order of evaluation. Every loop has a bound, and every function is vararg.
var languageGrammar = luaGrammar{
	"atom":    {"a", "b", "u", "a", "b", "n", "s", "nil", "true", "false", "7", "0x10", ".5", `"k"`, "[=[]]]=]", "t.x", "t[1]"},
	"numeral": {"n", "n", "1", "2", "0010", "3.", "1e2", "0.1", "setn()"},
	"word":    {"s", "s", `"b,c"`, `'\65\n'`, "[[k]]", "sets()"},
	"any": {
		"<atom>", "<atom>", "<any> and <any>", "<any> or <any>", "(<any>)", "not (<any>)", "not <atom>", "(<any>) == (<any>)",
		"(<any>) ~= <atom>", "(<number>) <order> (<number>)", "(<text>) <order> (<text>)", "(<number>)", "(<text>)", "<multiple>",
		"(<multiple>)", "({<list>})[2]", "({<elements>, x = <any>, <multiple>})[<index>]", "({[<text>] = <any>, k = <any>; <any>,}).k",
		"t[<number>]", "seta(<any>)", "(<any> and t or o).x",
	},
	"order": {"< ", "<= ", ">", ">="},
	"number": {
		"<numeral>", "<numeral>", "<number> + <number>", "<number> - <number>", "<number> * <number>", "(<number>) / 4",
		"(<number>) % 3", "<number> % -0.75", "- <number>", "#(<text>)", `"3" * <number>`, "2 ^ - - 3", "(<number>) ^ 2",
		"((<any>) and <number> or <number>)", "(<text>):len()", `select("#", <list>)`, "math.max(<number>, <number>)",
	},
	"text": {
		"<word>", "<word>", "<text> .. <text>", "<text> .. #<word>", "(<text> .. <text>) .. <text>", "(<text>):upper()",
		"((<any>) and <text> or <text>)", "type((<any>))", "id(<text>, <any>):sub(2)", "string.lower'Q'", "type{}",
		`((<text>):gsub("%a", function(...) return <text> end, 2))`,
	},
	"multiple": {
		"id(<atom>)", "...", "...", "id()", "id(<list>)", "o:m(<list>)", "pack(<list>)", "unpack({<list>}, 1, 3)", `(<text>):byte(1, 2)`,
		"(function(a, ...) <block> return <list> end)(<list>)", "recurse(2, <list>)",
	},
	"list":     {"<atom>", "<any>", "<any>, <any>", "<any>, <any>, <multiple>", "<any>, <multiple>"},
	"elements": {joinFormatted("%d", 49), joinFormatted("%d", 50), joinFormatted("%d", 100), "1"},
	"index":    {"1", "2", "50", "51", "52", "101"},
	"variable": {"a", "b", "u"},
	"target":   {"<variable>", "<variable>", "t.x", "t[1]", "t[s]", "t[a or 1]", "sett().x", "t[setn() % 2]"},
	"iterator": {
		"ipairs({<atom>, 2})", "ipairs({<any>, <any>})", "next, {<number>, 2}", "next, {<number>}, nil", `(<text>):sub(1, 3):gmatch("(.)()")`,
		`(id(<text>) .. ","):gmatch("(.-),", <any>)`, "id(ipairs)({<any>})", "id({x = ipairs}).x({<number>})",
		"function(x, i) if i < 2 then return i + 1, x end end, <any>, 0", `(type((...)) .. <word>):gmatch("^?...")`,
	},
	"block": {"log(<atom>);", "", "<statement>;", "<statement>; <statement>;", "<statement>; <statement>; log(a, b, n);"},
	"statement": {
		"log(<atom>)", "log(<list>)", "<target> = <any>", "<target> = <any>", "<target>, <target> = <list>",
		"<target>, <target>, <target> = <list>", "n = (<number>) % 50", "s = (<text>):sub(-6)", "t[n], n = <any>, 2",
		"t.x, t = <any>, {}", "local <variable>", "local <variable>, <variable> = <list>", "local n = (<number>) % 9", "o:m(<list>)",
		"if <any> then <block> end", "if <any> then <block> elseif <any> then <block> else <block> end", "do <block> end",
		"for n = (<number>) % 2, 2 do <block> end", `for n = "2", (<number>) % 2, -1 do <block> if <any> then break end <block> end`,
		"for <variable> in <iterator> do log(a, b, u); <block> end", "for a, b, u in <iterator> do log(a, b, u); <block> end",
		"do local i = 0 while (<any>) and i < 2 do i = i + 1; <block> end end",
		"do local i = 0 while true do i = i + 1 if i > 2 then break end <block> end end",
		"do local i = 0 repeat local b = <any>; i = i + 1; <capture>; <block> until (<any>) or i > 1 end",
		"repeat if <any> then local a = <any>; <capture> break end <block> until true", "<capture>",
		"for i = 1, 2 do do local a = i; <capture> if <any> then break end end local b = 5 end", "if <any> then return <list> end",
		"do local function g(b, ...) <block> return <multiple> end log(g(<list>)) end",
		"do local p = {q = {}} function p.q:g(...) return type(self), <list> end log(p.q:g(<list>)) end",
		"--[==[ ]] ]==] log(<any>) --[= comment\n",
	},
	"capture": {"fs[#fs + 1] = function(...) a, b = b, <atom> return a, b, n end", "fs[#fs + 1] = function(...) return <list> end"},
	// An operand can name only the first 256 constants, and a function has up to 200 variables.
	"padding": {
		"", "", "", "local _ = {" + joinFormatted("%d.25", 245) + "}", "local _ = {" + joinFormatted("%d.25", 260) + "}",
		"local " + joinFormatted("v%d", 120),
	},
}

func TestGeneratedProgramsEqualValkey(t *testing.T) {
	const template = `local fs, u, o = {}, 9, {m = function(self, ...) return self.x, ... end, x = 4}
		local function id(...) return ... end
		local function pack(...) return arg.n, arg[1] end
		local function recurse(i, ...) if i == 0 then return ... end return recurse(i - 1, i, ...) end
		local function main(...) <padding>
			local a, b, n, s, t = 7, nil, 3, "x y", {}
			local function seta(x) a = x return b end
			local function setn() n = n % 5 + 1 return 2 end
			local function sets() s = s:reverse() return "z" end
			local function sett() t = {x = 1} return t end
			<statement>; <statement>; <statement>; log(a, b, u, n, s, t.x, t[1], t[2], t[s])
		end
		log(main(6, nil, 8)) for i = 1, #fs do log(fs[i](1)) end`
	require.Less(t, newLuaComparison(t).compareGrammar(t, languageGrammar, template, 5, 1500), 0.05)
}

// Each program has one token replaced, which makes most of them invalid.
func TestSyntaxErrorsEqualValkey(t *testing.T) {
	c := newLuaComparison(t)
	tokenPattern := regexp.MustCompile(`\w+|\W`)
	replacements := append(strings.Fields(`; , . .. ... : = == ~ ( ) [ ] { } ' " \ - -- --[[ [= # 1 1. 1e 0x a goto and not end do `+
		`break return local function until else '\256' '\25'`), "", "", "", "\n", "\r", "\xe9")
	validCount, count := 0, 3000**luaScale
	for range count {
		tokens := tokenPattern.FindAllString(c.expandTemplate(languageGrammar, "<statement>", 2), -1)
		tokens[c.IntN(len(tokens))] = replacements[c.IntN(len(replacements))]
		source := " " + strings.Join(tokens, "")
		expected, err := c.valkey.callArguments("SCRIPT", "LOAD", source), script.CheckSyntax(source)
		if expected[0] == '-' {
			require.ErrorContains(t, err, "syntax error", "%q: %s", source, expected)
		} else {
			require.NoError(t, err, "%q", source)
			validCount++
		}
	}
	require.Greater(t, validCount, count/20)
}

var libraryGrammar = luaGrammar{
	"number": {
		"0", "1", "-1", "7", "-7", "255", "2 ^ 31", "123456789012", "0.5", "2.5", "-1.5", "0.1", "0.05", "1e-5", "99.995", "999999.5",
		"1e17", "1e300", "5e-324", "1 / 0", "-1 / 0", `"12"`, `" 0x1f "`,
	},
	"unsigned":  {"0", "1", "8", "255", "2.9", "2 ^ 40"},
	"index":     {"0", "1", "2", "3", "6", "-1", "-2", "-9", "1.5", `"2"`, "nil"},
	"flag":      {"", "", "-", "+", " ", "#", "0"},
	"options":   {"<flag><flag><width><precision>"},
	"width":     {"", "", "1", "6", "24"},
	"precision": {"", "", ".", ".0", ".1", ".3", ".14", ".30"},
	"float":     {"e", "E", "f", "g", "G"},
	"integer":   {"d", "i", "u", "o", "x", "X"},
	"piece":     {"", "a", "b", "A", "1", " ", ",", "(", ")", "]", "%", "-", "^", "$", `\n`, `\200`},
	"text":      {`"<piece><piece><piece><piece>"`},
	"item": {
		"", "a", ".", ".-", "%a+", "%d*", "%W?", "[^,]", "[a-]", "[]]", "[%a-z]", "[+-%%]", "(.)", "(", ")", "()", "%1", "%b()", "%b", "%f[%w]",
		"%f", "^", "$", "%", "[",
	},
	"pattern": {`"<item><item><item>"`},
	"replacement": {
		`"x"`, `"%0%1"`, `"%2"`, `"%%%a"`, "7", `{a = "X", b = false, [1] = 9}`, "string.upper", "function() end", "function() return {} end",
		"nil", "true",
	},
	"sign":    {"", "", " ", "-", "+", "--", `\t-`},
	"numeral": {`"<sign><digits><suffix>"`},
	"digits": {
		"", "0", "007", "1.5", ".5", "5.", ".", "1e3", "1E-2", "1e", "1e999", "1e-999", "0x1F", "0x", "0x1.8p1", "0x1p", "1_0", "0b1", "z", "inf",
		"Infinity", "infi", "nan", "NaN(1)", "nan(", "9007199254740993", "ffffffffffffffffff", strings.Repeat("0", 70) + "1",
	},
	"suffix":   {"", "", "", " ", `\n`, `\0x`, "g"},
	"base":     {"2", "8", "10", "16", "36", "1", "37"},
	"array":    {"{}", "{5}", "{3, 1, 2}", "{[0] = 9, 4, 4.5, -1, 7, 0}"},
	"score":    {"{1, 'a'}", "{1, 'b'}", "{2, 'c'}", "{2, 'd'}", "{3, 'e'}", "{1, 'f'}"},
	"scores":   {"<score>", "<score>, <score>, <score>", "<score>, <score>, <score>, <score>, <score>, <score>, <score>"},
	"value":    {"nil", "false", "1", `"1"`, `"a"`, "{}", "cjson.null"},
	"values":   {"<value>", "", "<value>, <value>", "<value>, <value>, <value>"},
	"operator": {"+", "-", "*", "/", "%"},
	"function": {
		"type", "tonumber", "assert", "select", "unpack", "ipairs", "cjson.encode", "cjson.decode", "math.fmod", "math.pow", "math.min",
		"math.floor", "string.len", "string.rep", "string.sub", "string.char", "string.find", "string.gsub", "table.concat", "table.sort",
		"table.insert", "table.remove", "table.getn",
	},
	"call": {
		`log(("%<options><float>|"):format(<number>))`, `log(("%<options><integer>|"):format(<unsigned>))`,
		`log(("%<options>d|%<options>s|%<flag><width>c"):format(-<unsigned>, <text>, 65))`, `log(("%s"):format(<values>))`,
		"log(tonumber(<numeral>))", "log(tonumber(<numeral>, <base>))", "log(<numeral> * 1)",
		"local x, y = <number>, <number> log(x <operator> y, -x, math.fmod(x, y), math.min(x, y, 0 / 0), math.max(0 / 0, x))",
		"log((<number>) <operator> (<number>))", "log(string.find(<text>, <pattern>, <index>))", "log(string.match(<text>, <pattern>))",
		"log(string.gsub(<text>, <pattern>, <replacement>, <index>))", "for x, y in string.gmatch(<text>, <pattern>) do log(x, y) end",
		"log(string.sub(<text>, <index>, <index>))", "log(string.byte(<text>, <index>, <index>))", "log(<text> < <text>)",
		"local t = <array> table.insert(t, <index>, 8) log(unpack(t, -9, 7))", "local t = <array> log(table.remove(t, <index>)) log(unpack(t))",
		"log(table.concat(<array>, <text>, <index>, <index>))", "log(unpack(<array>, <index>, <index>))", "log(select(<index>, <values>))",
		"local t = {<scores>, <scores>} table.sort(t, function(x, y) return x[1] <comparison> y[1] end) " +
			"local payloads = {} for i = 1, #t do log(t[i][1]) payloads[i] = t[i][1] .. ':' .. t[i][2] end " +
			"table.sort(payloads) log(table.concat(payloads, ','))",
		"local t = {1} t[<unsigned> % 99 + 1] = 2 log(cjson.encode(t))", "log(<function>(<values>))", "log(<function>(<values>))",
	},
	"comparison": {"< ", ">"},
}

func TestGeneratedLibraryCallsEqualValkey(t *testing.T) {
	require.Less(t, newLuaComparison(t).compareGrammar(t, libraryGrammar, "<call>", 9, 6000), 0.4)
}

// The C library of Valkey is itself off by up to 2 units in the last place.
func TestMathFunctionsAreWithinTwoUnitsOfValkey(t *testing.T) {
	c := newLuaComparison(t)
	special := []float64{0, 1, -1, 2, 3, -3, 0.5, 10, 64, 709.78, -745, math.Pi, math.Pi / 2, 1 << 20, 1e22, 1e308, 5e-324, math.Inf(1)}
	drawNumber := func() string {
		sign := float64(1 - 2*c.IntN(2))
		number := []float64{
			special[c.IntN(len(special))], c.Float64() * sign, 1 + sign*math.Ldexp(c.Float64(), -c.IntN(50)), 800 * c.Float64() * sign,
			math.Ldexp(c.Float64(), c.IntN(2100)-1075) * sign, float64(c.IntN(100)), float64(c.IntN(1e6)),
		}[c.IntN(7)]
		return fmt.Sprintf("tonumber'%v'", number)
	}
	for _, function := range []string{"pow", "pow", "pow", "exp", "log", "log10", "sin", "cos", "tan", "asin", "acos", "atan"} {
		for range 200 * *luaScale {
			source := fmt.Sprintf(`local x = math.%s(%s, %s) return x ~= x and "nan" or ("%%.17g"):format(x)`, function, drawNumber(), drawNumber())
			expected, actual := c.runProgram(source)
			expectedNumber, err := strconv.ParseFloat(expected[1:], 64)
			require.NoError(t, err, source)
			actualNumber, err := strconv.ParseFloat(actual[1:], 64)
			require.NoError(t, err, source)
			distance := int64(math.Float64bits(expectedNumber) - math.Float64bits(actualNumber))
			require.True(t, distance >= -2 && distance <= 2, "%s: expected %s, got %s", source, expected, actual)
		}
	}
}
