package resp_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

// compareValues compares all values that the function body returns.
func (p clientPair) compareValues(t *testing.T, body string, arguments ...string) {
	source := `local function format(...) local t = {} for i = 1, select("#", ...) do t[i] = tostring((select(i, ...))) end
		return table.concat(t, " ") end return format((function() ` + body + "\nend)())"
	command := append([]string{"EVAL", source, "0"}, arguments...)
	assert.Equal(t, p.valkey.callArguments(command...), p.seqkv.callArguments(command...), "%s %q", body, arguments)
}

func TestConstructsEqualValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	text, err := os.ReadFile("testdata/constructs.lua")
	require.NoError(t, err)
	for body := range strings.SplitSeq(string(text), "\n\n") {
		pair.compareValues(t, body, "3", "0.1")
	}
	pair.compareScript(t, `redis.call("set", KEYS[1], 1234567.5) return redis.call("get", KEYS[1])`, "1", "price")
	// The compiler stores the elements of a constructor in groups of 50, and an operand can name 256 constants.
	for _, count := range []int{49, 50, 51, 100, 300} {
		var elements strings.Builder
		for index := range count {
			fmt.Fprintf(&elements, "%d,", 1000+index)
		}
		for _, ending := range []string{"", "7", "x = {}", "x = f(), y = -#ARGV", "f()", "x = {}, f()", "unpack({})"} {
			body := "local function f() return 8, 9 end local t = {" + elements.String() + ending + `}
				function t:get() return self.z end t.z = 0.5 return table.concat(t, ","), type(t.x), t:get() + 0.25`
			pair.compareValues(t, body)
		}
	}
}

func TestPatternsEqualValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	g := commandGenerator{Rand: rand.New(rand.NewPCG(1, 0))}
	for range 500 {
		pattern, text := g.pick("", "", "^"), ""
		for range 1 + g.IntN(3) {
			item := g.pick("a", ".", "%a", "%d", "%s", "%p", "%W", "%u", "%x", "%c", "%z", "[a-c]", "[^%d,]", "[]a]", "[a-]", "%.") +
				g.pick("", "", "*", "+", "-", "?")
			pattern += g.pick(item, item, item, "("+item+")", "("+item+")%1", "%b()", "%f[%w]")
		}
		for range g.IntN(8) {
			text += g.pick("a", "a", "b", "Z", "1", " ", ",", ".", "(", ")", "-", "]", "\x00", "\xe9", "$")
		}
		pair.compareValues(t, `local s, p, t = ARGV[1], ARGV[2], {} for a, b in s:gmatch(p) do t[#t + 1] = a .. tostring(b) end
			return table.concat(t, "|"), s:match(p, -3), s:gsub(p, "<%1>"), s:find(p)`, text, pattern+g.pick("", "", "$", "()"))
	}
}
