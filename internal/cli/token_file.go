package cli

import (
	"bytes"
	"errors"
	"io"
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

// appendOrRollBack appends all of text to the file at path, or nothing. A part of a line would make a token file
// invalid, or lack the token's prefixes.
func appendOrRollBack(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	writtenBytes, err := file.WriteString(text)
	if err != nil && writtenBytes > 0 {
		size, rollbackErr := file.Seek(-int64(writtenBytes), io.SeekCurrent)
		if rollbackErr == nil {
			rollbackErr = os.Truncate(path, size)
		}
		err = errors.Join(err, rollbackErr)
	}
	return errors.Join(err, file.Close())
}
