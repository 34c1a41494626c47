package resp_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/seqkvtest"
)

// startValkey returns a function that connects to a new valkey-server.
func startValkey(t *testing.T) func(*testing.T) *testClient {
	program := findProgram(t, "valkey-server")
	directory := t.TempDir()
	socketPath := filepath.Join(directory, "socket")
	server := exec.Command(program, "--port", "0", "--unixsocket", socketPath, "--dir", directory, "--save", "")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(os.Kill)
		_ = server.Wait()
	})
	return func(t *testing.T) *testClient {
		var conn net.Conn
		require.Eventually(t, func() bool {
			var err error
			conn, err = net.Dial("unix", socketPath)
			return err == nil
		}, testTimeout, 5*time.Millisecond)
		return newTestClient(t, conn)
	}
}

type commandGenerator struct {
	*rand.Rand
	prefix string
}

func (g commandGenerator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g commandGenerator) pickKey() string { return g.prefix + g.pick("a", "b", "c", "d\r\n", "\xff") }

func (g commandGenerator) pickKeys() string {
	keys := g.pickKey()
	for g.IntN(2) == 0 {
		keys += " " + g.pickKey()
	}
	return keys
}

func (g commandGenerator) pickValue() string {
	return g.pick("", "0", "7", "-3", "text", "1.5", "9223372036854775807", "-9223372036854775808",
		"9223372036854775808", strings.Repeat("long", 30))
}

func (g commandGenerator) pickDataCommand() string {
	switch choice := g.IntN(100); {
	case choice < 15:
		return g.pick("GET ", "get ") + g.pickKey()
	case choice < 19:
		return "DELIFEQ " + g.pickKey() + " " + g.pick(g.pickValue(), "1", "1 1")
	case choice < 25:
		return "SET " + g.pickKey() + " " + g.pickValue() + g.pick("", "", "", " NX", " XX", " GET") + " IFEQ" +
			g.pick(" "+g.pickValue(), " "+g.pickValue(), " 1", "") + g.pick("", "", "", " GET", " NX", " IFEQ 7")
	case choice < 38:
		return g.pick("MGET ", "EXISTS ", "DEL ", "DEL ", "UNLINK ") + g.pickKeys()
	case choice < 58:
		return "SET " + g.pickKey() + " " + g.pickValue() +
			g.pick("", "", "", " NX", " xx", " GET", " NX GET", " GET XX", " NX XX", " OTHER")
	case choice < 61:
		return "SETNX " + g.pickKey() + " " + g.pickValue()
	case choice < 68:
		return "MSET " + g.pickKey() + " " + g.pickValue() + g.pick("", " "+g.pickKey(), " "+g.pickKey()+" 1")
	case choice < 82:
		return g.pick("INCR ", "DECR ") + g.pickKey()
	case choice < 94:
		return g.pick("INCRBY ", "DECRBY ") + g.pickKey() + " " + g.pick(g.pickValue(), "5", "+5", "05")
	case choice < 98:
		return g.pick("PING", "PING text", "ECHO text")
	default:
		return g.pick("GET", "SET "+g.pickKey(), "INCR a b", "NOSUCHCOMMAND a")
	}
}

// generateSequence returns the commands of one connection. Between WATCH commands nothing is written,
// because that can abort an EXEC in seqkv alone (see docs/resp.md).
func (g commandGenerator) generateSequence() (watches, commands []string) {
	addDataCommands := func(maxCount int) {
		for range g.IntN(maxCount + 1) {
			commands = append(commands, g.pickDataCommand())
		}
	}
	for g.IntN(2) == 0 {
		watches = append(watches, "WATCH "+g.pickKeys(), "MGET "+g.pickKeys())
	}
	addDataCommands(g.IntN(8))
	if g.IntN(10) == 0 {
		commands = append(commands, g.pick("UNWATCH", "EXEC", "DISCARD"))
	}
	commands = append(commands, "MULTI")
	addDataCommands(8)
	if g.IntN(10) == 0 {
		commands = append(commands, g.pick("UNWATCH", "MULTI", "WATCH "+g.pickKey()))
	}
	return watches, append(commands, g.pick("EXEC", "EXEC", "EXEC", "EXEC", "DISCARD"), "UNWATCH")
}

// variableErrorText matches the errors whose wording differs between releases of Valkey.
var variableErrorText = regexp.MustCompile(`^-ERR (unknown command|.*(not allowed|can not be nested)).*`)

// clientPair sends the same commands to Valkey and to seqkv.
type clientPair struct{ valkey, seqkv *testClient }

func (p clientPair) compareReplies(t *testing.T, commands ...string) []string {
	expected, actual := p.valkey.callPipeline(commands...), p.seqkv.callPipeline(commands...)
	for index := range commands {
		require.Equal(t, variableErrorText.ReplaceAllString(expected[index], "-ERR"),
			variableErrorText.ReplaceAllString(actual[index], "-ERR"), "command %d of %q", index, commands)
	}
	return actual
}

func TestRepliesEqualValkey(t *testing.T) {
	connectToValkey, cluster := startValkey(t), seqkvtest.StartCluster(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := commandGenerator{rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed, "/")}
			first := clientPair{connectToValkey(t), connect(t, cluster.RESPEndpoint)}
			second := clientPair{connectToValkey(t), connect(t, cluster.RESPEndpoint)}
			if seed%2 == 1 {
				first.valkey.call("HELLO 3")
				require.Contains(t, first.seqkv.call("HELLO 3"), "$proto :3")
			}
			abortCount := 0
			for range 150 {
				watches, commands := g.generateSequence()
				first.compareReplies(t, watches...)
				for len(commands) > 0 {
					for g.IntN(4) == 0 {
						second.compareReplies(t, g.pickDataCommand())
					}
					count := 1 + g.IntN(len(commands))
					for index, reply := range first.compareReplies(t, commands[:count]...) {
						if commands[index] == "EXEC" && (reply == "*-1" || reply == "_") {
							abortCount++
						}
					}
					commands = commands[count:]
				}
			}
			require.Positive(t, abortCount)
		})
	}
}

func scanAll(client *testClient, options string) (keys []string) {
	for cursor := "0"; ; {
		parts := strings.Split(client.call("SCAN "+cursor+options), " ")
		require.Equal(client.t, "*2", parts[0], parts)
		cursor, keys = parts[1][1:], append(keys, parts[3:]...)
		if cursor == "0" {
			slices.Sort(keys)
			return slices.Compact(keys)
		}
	}
}

func TestScanEqualsValkey(t *testing.T) {
	pair := clientPair{startValkey(t)(t), connect(t, seqkvtest.StartCluster(t).RESPEndpoint)}
	g := commandGenerator{Rand: rand.New(rand.NewPCG(1, 0))}
	generateText := func(parts ...string) (text string) {
		for range 1 + g.IntN(4) {
			text += g.pick(parts...)
		}
		return text
	}
	var commands []string
	for range 200 {
		commands = append(commands, "SET "+generateText("a", "b", "c", "*", "]", "-", `\`, "^")+" 1")
	}
	pair.compareReplies(t, commands...)
	for range 400 {
		pattern := generateText("a", "b", "*", "*", "?", "[ab]", "[^a]", "[c-a]", `\*`, `[\]]`, "[", "]", "-", `\`, "^")
		options := " MATCH " + pattern + g.pick("", " COUNT 37", " count 1000 TYPE string", " TYPE list")
		require.Equal(t, scanAll(pair.valkey, options), scanAll(pair.seqkv, options), options)
	}
	pair.compareReplies(t, "SCAN x", "SCAN 0 COUNT 0", "SCAN 0 COUNT x", "SCAN 0 MATCH", "SCAN 0 OTHER 1")
	require.Contains(t, pair.seqkv.call("SCAN 12345"), "-ERR invalid cursor")
}
