package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// numberEscape cannot occur in a process argument.
const numberEscape = "\x00"

var negativeNumberPattern = regexp.MustCompile(`^-[0-9]`)

// escapeNegativeNumbers keeps the flag parser from reading the -50 of "seqkv add gold -50" as a flag.
func escapeNegativeNumbers(root *cobra.Command, arguments []string) []string {
	escaped := append([]string{}, arguments...)
	command, _, err := root.Find(arguments)
	if err != nil || command.GroupID != groupData {
		return escaped
	}
	for index := 1; index < len(arguments); index++ {
		if !isFlagWithValue(command, arguments[index-1]) && negativeNumberPattern.MatchString(arguments[index]) {
			escaped[index] = numberEscape + arguments[index]
		}
	}
	return escaped
}

func unescapeNegativeNumbers(arguments []string) []string {
	for index, argument := range arguments {
		arguments[index] = strings.TrimPrefix(argument, numberEscape)
	}
	return arguments
}

// explainFlagError says how to pass a key or a value that the parser has taken for a flag.
func explainFlagError(command *cobra.Command, err error) error {
	_, isUnknown := errors.AsType[*pflag.NotExistError](err)
	_, isMalformed := errors.AsType[*pflag.InvalidSyntaxError](err)
	if (isUnknown || isMalformed) && (command.ValidateArgs([]string{""}) == nil || command.GroupID == groupData) {
		return fmt.Errorf("%w; if it is an argument, write -- before the arguments and after all flags", err)
	}
	return err
}

// checkMissingFlagValues refuses a flag that would take the next flag as its value, as it does after an empty, unquoted
// shell variable.
func checkMissingFlagValues(command *cobra.Command, arguments []string) error {
	for index := 0; index+1 < len(arguments) && arguments[index] != "--"; index++ {
		if !isFlagWithValue(command, arguments[index]) {
			continue
		}
		flag, value := arguments[index], arguments[index+1]
		name, _, _ := strings.Cut(value, "=")
		// The value of --store-flag is a flag of another process.
		if findFlag(command, name) != nil && !strings.HasSuffix(flag, "-flag") {
			return fmt.Errorf("%s has no value before %.64s; if that is its value, write %[1]s=%.64[2]s", flag, value)
		}
		index++
	}
	return nil
}

// findFlag returns the flag of command that argument names, or nil.
func findFlag(command *cobra.Command, argument string) *pflag.Flag {
	if name, isFlag := strings.CutPrefix(argument, "--"); isFlag {
		return command.Flag(name)
	}
	return nil
}

// isFlagWithValue reports whether argument is a flag of command that takes the next argument as its value.
func isFlagWithValue(command *cobra.Command, argument string) bool {
	flag := findFlag(command, argument)
	return flag != nil && flag.NoOptDefVal == ""
}
