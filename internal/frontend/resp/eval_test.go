package resp_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/seqkvtest"
)

func (c *testClient) callArguments(arguments ...string) string {
	c.write(encodeCommand(arguments...))
	return c.receive()
}

func (p clientPair) compareScript(t *testing.T, arguments ...string) {
	command := append([]string{"EVAL"}, arguments...)
	require.Equal(t, p.valkey.callArguments(command...), p.seqkv.callArguments(command...), "%q", arguments)
}

func TestScriptRepliesEqualValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	g := commandGenerator{rand.New(rand.NewPCG(1, 0)), ""}
	keys := []string{"5", "a", "b", "c", "d\r\n", "\xff"}
	for _, protocol := range []string{"2", "3"} {
		pair.valkey.call("HELLO " + protocol)
		pair.seqkv.call("HELLO " + protocol)
		for _, source := range []string{
			"return", "return false", "return true", "return -3.9", "return 'a\\r\\n'", "return 1, 2",
			"return {1, 'a', {false, true}, nil, 5}", "return {x = 1}", "return {ok = 'fine'}", "return {err = 'BUSY now'}",
			"return redis.error_reply('-LOCKED by a trade')", "return redis.error_reply('word')",
			"return {redis.pcall('set', 'a', false).err ~= nil, redis.pcall().err ~= nil, redis.pcall({}).err ~= nil}",
			"return redis.status_reply('a')", "return redis.error_reply('ERR b')", "return {KEYS[2], #KEYS, #ARGV} -- end",
			"return cjson.decode(cjson.encode({a = {1, 'é'}})).a", "return #redis.call('time')",
			"redis.call('SET', 'a', 1, 'EX', 1000, 'NX') redis.call('pexpire', 'a', 1e7) return redis.call('ttl', 'a')",
			"redis.call('set', 'b', 1, 'PX', 1e7) redis.call('incr', 'b') return {redis.call('persist', 'b'), redis.call('pttl', 'b')}",
		} {
			pair.compareScript(t, append([]string{source}, keys...)...)
		}
		for range 300 {
			command := strings.Split(g.pickDataCommand(), " ")
			// Integers beyond 2^53 are rounded in Valkey and an error in seqkv, and the texts of errors differ.
			const source = `local reply = redis.pcall(unpack(ARGV))
				if type(reply) == "number" then return math.max(math.min(reply, 1e9), -1e9) end
				return type(reply) == "table" and reply.err and "error" or reply`
			if command[0] != "INCR" || len(command) == 2 {
				pair.compareScript(t, append(append([]string{source}, keys...), command...)...)
			}
		}
		pair.compareReplies(t, "MGET "+strings.Join(keys[1:], " "), "DEL a b", "EVAL return x", "EVAL return -1", "EVAL return 1")
	}
}

// programGenerator draws Lua programs that use every statement and operator and raise no error.
type programGenerator struct{ commandGenerator }

// expand replaces E with an expression, L with a list of them, V with a variable, T with a target and B with a block.
func (g programGenerator) expand(template string, depth int) string {
	var text strings.Builder
	for _, symbol := range template {
		switch {
		case symbol == 'E' && (depth <= 0 || g.IntN(5) == 0):
			text.WriteString(g.pick("a", "b", "c", "u", "a", "b", "1", "300", "nil", "false", "true", `"s"`, "t.x", "t[1]"))
		case symbol == 'E':
			text.WriteString(g.expand(g.pick("(E and E)", "(E or E)", "E and E", "E or E", "not (E)", "((E) == (E))",
				"((E) ~= (E))", "(n(E) < n(E))", "(n(E) >= n(E))", "(n(E) + n(E))", "f(L)", "f()", "(s(E) .. s(E) .. 1)",
				"({L})[2]", "({x = E, y = E}).x", "...", "(...)", "o:m(E)", "(function(...) return L end)(L)",
				"k + ((E) and 1 or k)", `t[(E) and 1 or "x"]`, "((E) and t or o).x",
				"({E, E, x = E})[3]", "({x = E, L})[2]", `select("#", L)`, "(n(E) + 7) % 4", "(1 - n(E)) / 7", "#s(E)"), depth-1))
		case symbol == 'L':
			text.WriteString(g.expand(g.pick("E", "E, E", "E, E, E"), depth))
		case symbol == 'V':
			text.WriteString(g.pick("a", "b", "c", "u"))
		case symbol == 'T':
			text.WriteString(g.expand(g.pick("V", "V", "V", "t.x", "t[1]"), depth))
		case symbol == 'B' && depth > 0:
			for range g.IntN(4) {
				text.WriteString(g.expand(g.pick("T = E", "T = E", "T, T = L", "local V", "local V, V = L", "log(L)",
					"k = (E) and k + 1 or k - 1", "if E then B elseif E then B else B end",
					"for i = 1, 2 do B if E then break end B end", "for _, V in ipairs({1, 2}) do B end",
					"do local i = 0 while E do B i = i + 1 if i > 1 then break end end end",
					"do local i = 0 repeat B i = i + 1 until (E) or i > 1 end", "do local function g(...) B end g(L) end",
					"fs[#fs + 1] = function(...) V = E return E end", "for V in next, {1, 2} do B end",
					"for i = 1, 2 do do local V = E; fs[#fs + 1] = function(...) return V end B break end end",
					"repeat local V = E; B if E then local V = E; B break end until true", "if E then return L end",
					"do local a = function(...) return type(a), E end log(a(L)) end")+"; ", depth-1))
			}
		case symbol != 'B':
			text.WriteRune(symbol)
		}
	}
	return text.String()
}

// Valkey embeds the reference interpreter. This finds the statements that the compiler gets wrong.
func TestProgramsEqualValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	g := programGenerator{commandGenerator{Rand: rand.New(rand.NewPCG(1, 0))}}
	const template = `local out, fs, t, k, u = {}, {}, {}, 3, 9
		local function s(x) return type(x) == "function" and "function" or tostring(x) end
		local function f(...) return ... end
		local function n(x) return type(x) == "number" and x or 5 end local o = {m = function(self, x) return x, 4 end}
		local function log(...) for i = 1, select("#", ...) do out[#out + 1] = s((select(i, ...))) end end
		local function main(...) local a, b, c = 7, nil, false; B B log(a, b, c, u, k, t.x, t[1]) end
		main(6, 8) for i = 1, #fs do log(fs[i]()) end return out`
	for range 400 {
		pair.compareScript(t, g.expand(template, 3), "0")
	}
}

func TestScriptCacheAndErrors(t *testing.T) {
	client := connect(t, seqkvtest.StartCluster(t).RESPEndpoint)
	const digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	require.Contains(t, client.call("EVALSHA "+digest+" 0"), "-NOSCRIPT")
	require.Equal(t, "$"+digest, client.callArguments("SCRIPT", "LOAD", "return 1"))
	require.Equal(t, []string{":1", "*2 :1 :0", "+OK", "*1 :0"}, client.callPipeline(
		"EVALSHA "+strings.ToUpper(digest)+" 0", "SCRIPT EXISTS "+digest+" 00", "SCRIPT FLUSH", "SCRIPT EXISTS "+digest))

	for source, expected := range map[string]string{
		"return +":                          "-ERR Error compiling script: script line:1",
		"end)(), (function()":               "-ERR Error compiling script",
		"\nerror('no gold')":                "-ERR script:2: no gold",
		"error({err = 'FULL bag'})":         "-FULL bag",
		"seqkv.reject('low')":               "-REJECTED low",
		"redis.call('get', 'other')":        `-ERR script:1: key "other" is not one of the declared keys`,
		"redis.call('hget', 'k', 'f')":      `-ERR unknown command "hget" in a script`,
		"redis.call('incrby', 'k', 'text')": "-ERR value is not an integer or out of range",
		strings.Repeat(" ", 1<<14):          "-ERR script has",
	} {
		require.Contains(t, client.callArguments("EVAL", "redis.call('set', 'k', 1) "+source, "1", "k"), expected)
		require.Equal(t, "$-1", client.call("GET k"))
	}
	require.Contains(t, client.callPipeline("MULTI", "EVAL return 0", "EXEC")[2], "-EXECABORT")
}

func TestKeyScopeAppliesToScriptsAndTheirResults(t *testing.T) {
	policy, _ := frontendtest.NewPolicy(t, "read-write both-0123456789abcdef prefix=a/ prefix=b/",
		"read-write first-0123456789abcdef prefix=a/", "read-only reader-0123456789abcdef")
	address := startServer(t, policy, seqkvtest.StartCluster(t).DB).address
	clients := map[string]*testClient{}
	for _, name := range []string{"both", "first", "reader"} {
		clients[name] = connect(t, address)
		require.Equal(t, "+OK", clients[name].call("AUTH "+name+"-0123456789abcdef"))
	}
	require.Contains(t, clients["first"].call("EVAL return 2 a/1 b/1"), "-NOPERM script.keys[1]")
	require.Contains(t, clients["reader"].call("EVAL return 0"), "-NOPERM")
	for index, source := range []string{"return'secret'", "seqkv.reject'secret'"} {
		id := clients["both"].call("SEQKV.NEWID")[1:]
		outcome := clients["both"].call(fmt.Sprintf("SEQKV.COMMIT %s SCRIPT %s 2 a/1 b/1 1 x", id, source))
		require.Regexp(t, `^\*8 \$`+[]string{"COMMITTED", "CONDITION_FAILED.*SCRIPT_REJECTED"}[index]+`.* \$secret$`, outcome)
		require.Equal(t, outcome, clients["both"].call("SEQKV.GETOUTCOME "+id))
		require.Equal(t, outcome, clients["reader"].call("SEQKV.LOOKUPOUTCOME "+id))
		redacted := "*7" + strings.TrimSuffix(outcome[2:], " $secret")
		require.Equal(t, redacted, clients["first"].call("SEQKV.GETOUTCOME "+id))
	}
}

// Run "npm ci" in testdata/npm first.
func TestNPMPackages(t *testing.T) {
	_, err := os.Stat("testdata/npm/node_modules")
	skipUnlessRequired(t, err)
	_, port, _ := net.SplitHostPort(seqkvtest.StartCluster(t).RESPEndpoint)
	require.Equal(t, "ok\n", runProgram(t, "", "node", "testdata/npm/packages.js", port))
}
