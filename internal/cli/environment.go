package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// startsClusterAnnotation marks a command that starts its own cluster.
	startsClusterAnnotation = "seqkv_starts_cluster"
	// fromEnvironmentAnnotation marks a flag whose value came from its variable.
	fromEnvironmentAnnotation = "seqkv_from_environment"
	// guardAnnotation marks a flag that is treated like guardFlagNames in its own command only.
	guardAnnotation = "seqkv_guard"
)

var (
	// clusterFlagNames select an existing cluster. Operators export their variables for the live one.
	clusterFlagNames = []string{"stores", "api-nodes", "backend", "postgres-url"}
	// guardFlagNames restrict a write, so an empty variable is an error for them and not "unset".
	guardFlagNames = []string{"idempotency-key", "if-version", "min", "max", "ttl"}
)

func getVariableName(flagName string) string {
	return devcluster.VariablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironmentVariables sets each flag of command that is not on the command line from SEQKV_<FLAG>.
func applyEnvironmentVariables(command *cobra.Command) (err error) {
	_, startsCluster := command.Annotations[startsClusterAnnotation]
	flags := command.Flags()
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		switch value, isSet := os.LookupEnv(variable); {
		case !isSet || flag.Changed:
		case value == "":
			if _, isGuard := flag.Annotations[guardAnnotation]; isGuard || slices.Contains(guardFlagNames, flag.Name) {
				err = errors.Join(err, fmt.Errorf("%s is empty; give it a value or unset it", variable))
			}
		case startsCluster && slices.Contains(clusterFlagNames, flag.Name):
			fmt.Fprintf(command.ErrOrStderr(), "%s: ignoring %s; only the flag --%s selects a cluster here\n",
				command.CommandPath(), variable, flag.Name)
		default:
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
			}
			_ = flags.SetAnnotation(flag.Name, fromEnvironmentAnnotation, nil)
		}
	})
	return err
}

// isOnCommandLine reports whether the flag called name was given as an argument.
func isOnCommandLine(flags *pflag.FlagSet, name string) bool {
	_, isFromEnvironment := flags.Lookup(name).Annotations[fromEnvironmentAnnotation]
	return flags.Changed(name) && !isFromEnvironment
}
