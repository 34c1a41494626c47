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

// positionalArgument stands for any argument that is not a flag.
const positionalArgument = ""

// overrideRule makes the flag argumentName, if it is on the command line, override the variables of the flags in
// overriddenNames. Those select the same thing in another way.
type overrideRule struct {
	// commandNames restricts the rule, unless it is empty.
	commandNames    []string
	argumentName    string
	overriddenNames []string
}

var overrideRules = []overrideRule{
	{nil, "endpoint", []string{"stores", "ask-stores"}},
	{nil, "stores", []string{"endpoint"}},
	{[]string{"get", "scan", "export"}, "endpoint", []string{"accept-lag"}},
	{[]string{"history"}, "endpoint", []string{"from"}},
	{[]string{"init"}, "stores", []string{"backend"}},
	{[]string{"restore"}, positionalArgument, []string{"from", "input"}},
	{[]string{"restore"}, "input", []string{"from"}},
	{[]string{"restore"}, "from", []string{"input"}},
	{[]string{"restore"}, "until-version", []string{"until-time"}},
	{[]string{"restore"}, "until-time", []string{"until-version"}},
}

// isVariableUnused reports whether command ignores the variable of the flag called name because of its other flags.
func isVariableUnused(command *cobra.Command, name string) bool {
	flags := command.Flags()
	if command.Name() == "import" && name == "stores" && flags.Lookup("bulk").Value.String() != "true" {
		return true
	}
	return slices.ContainsFunc(overrideRules, func(rule overrideRule) bool {
		if !slices.Contains(rule.overriddenNames, name) ||
			(len(rule.commandNames) > 0 && !slices.Contains(rule.commandNames, command.Name())) {
			return false
		} else if rule.argumentName == positionalArgument {
			return flags.NArg() > 0
		}
		return flags.Changed(rule.argumentName) && isOnCommandLine(flags, rule.argumentName)
	})
}

// applyEnvironmentVariables sets each flag of command that is not on the command line from SEQKV_<FLAG>.
func applyEnvironmentVariables(command *cobra.Command) (err error) {
	_, startsCluster := command.Annotations[startsClusterAnnotation]
	flags := command.Flags()
	applyVariable := func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		switch value, isSet := os.LookupEnv(variable); {
		case !isSet || flag.Changed || isVariableUnused(command, flag.Name):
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
	}
	// isVariableUnused depends on the value of --bulk.
	bulkFlag := flags.Lookup("bulk")
	if bulkFlag != nil {
		applyVariable(bulkFlag)
	}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag != bulkFlag {
			applyVariable(flag)
		}
	})
	return err
}

// isOnCommandLine reports whether the flag called name was given as an argument.
func isOnCommandLine(flags *pflag.FlagSet, name string) bool {
	_, isFromEnvironment := flags.Lookup(name).Annotations[fromEnvironmentAnnotation]
	return flags.Changed(name) && !isFromEnvironment
}
