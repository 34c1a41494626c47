package cli

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

var (
	// keyArgumentPattern matches the Use of a command whose arguments are keys.
	keyArgumentPattern = regexp.MustCompile(`^\S+ \[?(KEY|PREFIX)\b`)
	keyFlagNames       = []string{"prefix", "start", "end", "idempotency-key"}
)

// addQuotedFlag gives a command that takes keys the flag --quoted, with which it reads them as
// formatBytes prints them. No process argument can contain a zero byte, and many keys do.
func addQuotedFlag(command *cobra.Command) {
	run := command.RunE
	if run == nil || !keyArgumentPattern.MatchString(command.Use) {
		return
	}
	isQuoted := command.Flags().Bool("quoted", false,
		"read a key or value that starts with a double quote as output prints it, with Go escapes")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if !*isQuoted {
			return run(command, arguments)
		}
		for index := range arguments {
			if arguments[index], err = parseQuoted(arguments[index]); err != nil {
				return err
			}
		}
		for _, name := range keyFlagNames {
			if flag := command.Flags().Lookup(name); flag != nil && flag.Changed {
				text, err := parseQuoted(flag.Value.String())
				if err = errors.Join(err, flag.Value.Set(text)); err != nil {
					return err
				}
			}
		}
		return run(command, arguments)
	}
}

// parseQuoted is the inverse of formatBytes.
func parseQuoted(text string) (string, error) {
	if !strings.HasPrefix(text, `"`) {
		return text, nil
	}
	unquoted, err := strconv.Unquote(text)
	if err != nil {
		return "", newUsageError("--quoted: argument %.64q has no closing quote or an invalid escape", text)
	}
	return unquoted, nil
}
