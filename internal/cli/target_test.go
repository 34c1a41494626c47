package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

// parseCommandLine returns the command of line, with its arguments and variables applied.
func parseCommandLine(t *testing.T, line string) *cobra.Command {
	command, arguments, err := newRootCommand(&application{}).Find(strings.Fields(line))
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(arguments))
	require.NoError(t, applyEnvironmentVariables(command))
	return command
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

func TestArgumentOverridesTheVariablesOfAnotherClusterInEveryCommand(t *testing.T) {
	selectorNames := []string{"endpoint", "stores", "ask-stores"}
	for _, name := range selectorNames {
		t.Setenv(getVariableName(name), "production:1")
	}
	testedCount := 0
	visitCommands(newRootCommand(&application{}), func(command *cobra.Command) {
		if command.Flag("endpoint") == nil {
			return
		}
		line := strings.TrimPrefix(command.CommandPath(), "seqkv ") + " --endpoint staging:1"
		flags := parseCommandLine(t, line).Flags()
		for _, name := range selectorNames {
			if flag := flags.Lookup(name); flag != nil {
				assert.NotContains(t, flag.Value.String(), "production", "%s: --%s", line, name)
				testedCount++
			}
		}
	})
	require.Greater(t, testedCount, 50)
}

func TestVariableAppliesUnlessAnArgumentOverridesIt(t *testing.T) {
	for _, test := range []struct {
		line, flagName, value string
		isApplied             bool
	}{
		{"erase a/ --stores staging:1", "endpoint", "production:1", false},
		{"erase a/", "stores", "production:1", true},
		{"get a --endpoint staging:1", "accept-lag", "true", false},
		{"get a --stores standby:1", "accept-lag", "true", true},
		{"backup --endpoint standby:1", "accept-lag", "true", true},
		{"history a/ --endpoint staging:1", "from", "archive", false},
		{"history a/", "from", "archive", true},
		{"restore --endpoint staging:1", "from", "archive", true},
		{"restore file", "from", "archive", false},
		{"restore --input file", "from", "archive", false},
		{"restore --from archive", "input", "file", false},
		{"restore --from archive --until-version 7", "until-time", "2027-01-08T14:02:00Z", false},
		{"init --stores staging:1", "backend", "postgres", false},
		{"import file", "stores", "production:1", false},
		{"import file --bulk", "stores", "production:1", true},
	} {
		t.Run(test.line, func(t *testing.T) {
			t.Setenv(getVariableName(test.flagName), test.value)
			require.Equal(t, test.isApplied, parseCommandLine(t, test.line).Flags().Changed(test.flagName))
		})
	}
}

func TestCommandActsOnTheClusterThatItWasGiven(t *testing.T) {
	const key = "player/alice/gold"
	production, staging := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t)
	hasKey := func(cluster *seqkvtest.Cluster) bool {
		response, err := cluster.DB.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
		require.NoError(t, err)
		return response.Entries[0].Exists
	}
	requireExit := func(expectedCode int, input string, arguments ...string) string {
		code, stdout, stderr := runWithInput(t.Context(), input, arguments...)
		require.Equal(t, expectedCode, code, "%q: %s", arguments, stderr)
		return stdout + stderr
	}
	status, err := staging.DB.GetStatus(t.Context())
	require.NoError(t, err)
	putKeys(t, production.DB, key)
	productionStores := strings.Join(production.StoreAddresses, ",")
	t.Setenv("SEQKV_STORES", productionStores)

	requireExit(0, `{"key":"`+key+`","value":"100"}`, "import", "--endpoint", staging.Endpoint)
	require.True(t, hasKey(staging))
	requireExit(0, `{"key":"a","value":"1"}`, "import", "--verify-only")
	for _, line := range []string{
		"erase player/alice/ --watch-delay 0s", "cluster status", "cluster split m", "clock advance", "clock advance --json",
		"upgrade finalize", "backup --output " + filepath.Join(t.TempDir(), "backup"),
	} {
		require.Contains(t, requireExit(0, "", append(strings.Fields(line), "--endpoint", staging.Endpoint)...), status.ClusterId, line)
	}
	require.False(t, hasKey(staging))

	require.Contains(t, requireExit(exitUsage, "", "cluster", "recover", "--endpoint", staging.Endpoint), "--stores is required")
	require.Contains(t, requireExit(exitUsage, "", "erase", "player/", "--endpoint", staging.Endpoint, "--stores", productionStores),
		"--stores leads to cluster")
	t.Setenv("SEQKV_ENDPOINT", staging.Endpoint)
	for _, line := range []string{"erase player/", "cluster recover"} {
		require.Contains(t, requireExit(exitUsage, "", strings.Fields(line)...), "but SEQKV_ENDPOINT to cluster")
	}
	require.True(t, hasKey(production))
}
