// Package textfile decodes the text files that users edit.
package textfile

import (
	"fmt"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEndReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Decode returns content, which is UTF-8, or UTF-16 with a byte-order mark, as UTF-8 without a
// byte-order mark. CRLF and CR line ends become LF.
func Decode(content []byte) (string, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	if err != nil {
		return "", fmt.Errorf("cannot decode text: %w", err)
	}
	return lineEndReplacer.Replace(text), nil
}
