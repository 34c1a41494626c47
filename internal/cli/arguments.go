package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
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
		name, followsFlag := strings.CutPrefix(arguments[index-1], "--")
		flag := command.Flag(name)
		isFlagValue := followsFlag && flag != nil && flag.NoOptDefVal == ""
		if !isFlagValue && negativeNumberPattern.MatchString(arguments[index]) {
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
