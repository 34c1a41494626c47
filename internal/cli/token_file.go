package cli

import (
	"bytes"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/textfile"
)

// loadToken returns the bearer token. --token-file wins, unless only --token is on the command line.
func (f *clientFlags) loadToken(flags *pflag.FlagSet) (string, error) {
	switch hasTokenArgument := isOnCommandLine(flags, "token"); {
	case hasTokenArgument && isOnCommandLine(flags, "token-file"):
		return "", newUsageError("expected either --token or --token-file")
	case hasTokenArgument || f.tokenFile == "":
		return f.token, nil
	}
	content, err := os.ReadFile(f.tokenFile)
	if err != nil {
		return "", newUsageError("--token-file: %w", err)
	}
	text, err := textfile.Decode(content)
	if err != nil {
		return "", newUsageError("--token-file: %w", err)
	}
	words := strings.Fields(text)
	if len(words) != 1 {
		return "", newUsageError("--token-file: %s has %d words, expected only the token", f.tokenFile, len(words))
	}
	return words[0], nil
}

// checkAppendable refuses a token file that a line of UTF-8 would corrupt. In UTF-16, every ASCII
// character has a zero byte.
func checkAppendable(path string) error {
	if content, _ := os.ReadFile(path); bytes.IndexByte(content, 0) >= 0 {
		return newUsageError("--tokens: %s is not UTF-8; save it as UTF-8 to add a token", path)
	}
	return nil
}
