package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// visitFlags calls visit for each flag of command and its subcommands.
func visitFlags(command *cobra.Command, visit func(name string, flag *pflag.Flag)) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(command.CommandPath()+" --"+flag.Name, flag) })
	for _, subcommand := range command.Commands() {
		visitFlags(subcommand, visit)
	}
}

func TestEveryFlagIsReadAsWrittenOrRefused(t *testing.T) {
	type examples struct {
		text, expected string
		refused        []string
	}
	integer := examples{"0100", "100", []string{"0x10", "0b1", "0o7", "1_000", "1,000", "1.5", "1e3", " 1", ""}}
	decimal := []string{"0x1p4", "NaN", "Inf", "-1", "1_0", "60,000"}
	examplesByType := map[string]examples{
		"int": integer, "int32": integer, "int64": integer, "uint": integer, "uint32": integer, "uint64": integer,
		"float64":       {"010.5", "10.5", decimal},
		"float64Slice":  {"010,200", "[10.000000,200.000000]", decimal},
		"duration":      {"010s", "10s", []string{"10", "-1s", "3d", "1,5s"}},
		"durationSlice": {"010s,1m", "[10s,1m0s]", []string{"10", "-1s", "3d", "1,5s", "1s, 2s"}},
		"size":          {"0100MiB", "100MiB", []string{"0x1p30", "1,5GiB", "16G", "-1GiB", "InfB", "1e30"}},
		"stringSlice":   {"a:1,b:2\r\n", "[a:1,b:2]", []string{"a:1\nb:2", "a:1\rb:2", "a:1, b:2"}},
	}
	testedCount := 0
	visitFlags(newRootCommand(&application{}), func(name string, flag *pflag.Flag) {
		example, ok := examplesByType[flag.Value.Type()]
		if !ok {
			require.NotRegexp(t, `^(u?int|float|duration)`, flag.Value.Type(), "%s has no examples", name)
			return
		}
		for _, text := range example.refused {
			require.Error(t, flag.Value.Set(text), "%s=%q", name, text)
		}
		require.NoError(t, flag.Value.Set(example.text), name)
		require.Equal(t, example.expected, flag.Value.String(), name)
		if strings.HasSuffix(flag.Name, "-mib") {
			require.Error(t, flag.Value.Set("17592186044672"), "%s overflows to 256 MiB", name)
		}
		testedCount++
	})
	require.Greater(t, testedCount, 50)
}

func TestUnknownOrMissingSubcommandIsAUsageError(t *testing.T) {
	for _, line := range []string{"cluster can_stop store-1", "upgrade finalze", "clock advanc", "cluster"} {
		exitCode := RunCommand(t.Context(), Environment{}, strings.Fields(line), nil, io.Discard, io.Discard)
		assert.Equal(t, exitUsage, exitCode, line)
	}
	require.Zero(t, RunCommand(t.Context(), Environment{}, []string{"cluster", "--help"}, nil, io.Discard, io.Discard))
}

func TestFlagIsNotTakenForTheValueOfAnother(t *testing.T) {
	run := func(line string) string {
		var output strings.Builder
		// The invalid log level ends a command that has passed the check before it dials.
		arguments := append([]string{"--log-level=none"}, strings.Fields(line)...)
		assert.Equal(t, exitUsage, RunCommand(t.Context(), Environment{}, arguments, nil, io.Discard, &output), line)
		return output.String()
	}
	assert.Contains(t, run("put k v --idempotency-key --ttl=30s"),
		"--idempotency-key has no value before --ttl=30s; if that is its value, write --idempotency-key=--ttl=30s")
	assert.Contains(t, run("scan --end --json"), "--end has no value")
	assert.Contains(t, run("cluster status --tls-dir --insecure"), "--tls-dir has no value")
	for _, line := range []string{
		"put k v --idempotency-key=--ttl=30s", "put k v --idempotency-key --other", "put -- --idempotency-key --ttl=30s",
		"put k v --json --ttl=30s", "dev --store-flag --log-level=debug",
	} {
		assert.Contains(t, run(line), "--log-level is")
	}
}
