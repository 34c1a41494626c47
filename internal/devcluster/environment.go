package devcluster

import (
	"os"
	"slices"
	"strings"
)

// VariablePrefix starts the name of each environment variable that sets a flag of seqkv.
const VariablePrefix = "SEQKV_"

// getChildEnvironment returns the environment of this process, plus additions. It leaves out the
// flag variables other than those for logging, because they may describe another cluster.
func getChildEnvironment(additions []string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		flagName, isFlag := strings.CutPrefix(name, VariablePrefix)
		return isFlag && flagName != "LOG_LEVEL" && flagName != "LOG_FORMAT"
	})
	return append(inherited, additions...)
}
