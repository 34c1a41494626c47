package script

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// numberPadding has the characters that may surround a number in a string.
const numberPadding = " \t\n\v\f\r"

// trimNumeral returns the part of text that Lua converts to a number. That ends at a zero byte.
func trimNumeral(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return strings.Trim(text, numberPadding)
}

// hasNumeralPrefix reports whether the first byte of text can start a numeral or its padding.
func hasNumeralPrefix(text string) bool {
	return text != "" && (isDecimalDigit(text[0]) || strings.IndexByte("-+.iInN"+numberPadding, text[0]) >= 0)
}

func cutSign(text string) (rest string, isNegative bool) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

func hasHexadecimalPrefix(text string) bool {
	return len(text) > 2 && text[0] == '0' && text[1]|0x20 == 'x'
}

// parseNumeral accepts what strtod of C does. The interpreter's own conversion would take "010" for an octal number.
func parseNumeral(text string) (float64, bool) {
	digits, _ := cutSign(text)
	if len(digits) >= 3 && strings.EqualFold(digits[:3], "nan") {
		payload := strings.TrimFunc(digits[min(4, len(digits)):], func(character rune) bool {
			return character < 0x80 && isNameCharacter(byte(character))
		})
		return math.NaN(), len(digits) == 3 || (digits[3] == '(' && payload == ")" && strings.HasSuffix(digits, ")"))
	}
	if hasHexadecimalPrefix(digits) && !strings.ContainsAny(digits, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, !errors.Is(err, strconv.ErrSyntax) && !strings.Contains(text, "_")
}

// parseUnsigned accepts what strtoul of C does for 64 bits: it saturates, and a minus sign wraps around.
func parseUnsigned(text string, base int) (float64, bool) {
	digits, isNegative := cutSign(text)
	if base == 16 && hasHexadecimalPrefix(digits) {
		digits = digits[2:]
	}
	// ParseUint stops at an overflow, and so may not see an invalid digit.
	for _, character := range viewBytes(digits) {
		digit := character - '0'
		if digit >= 10 {
			digit = 10 + min((character|0x20)-'a', 26)
		}
		if int(digit) >= base {
			return 0, false
		}
	}
	integer, err := strconv.ParseUint(digits, base, 64)
	if isNegative && err == nil {
		integer = -integer
	}
	return float64(integer), digits != ""
}

// getParseSteps returns the cost of parseNumeral, apart from scanning text. A decimal numeral can need arbitrary
// precision, which takes quadratic time in its digits and its exponent.
func getParseSteps(text string) int {
	digits, _ := cutSign(text)
	length := 0
	for length < len(digits) && (isDecimalDigit(digits[length]) || digits[length] == '.') {
		length++
	}
	exponent := 0
	if length < len(digits) && digits[length]|0x20 == 'e' {
		exponentText, _ := cutSign(digits[length+1:])
		for index := 0; index < len(exponentText) && isDecimalDigit(exponentText[index]) && exponent < 1000; index++ {
			exponent = 10*exponent + int(exponentText[index]-'0')
		}
	}
	magnitude := min(length+exponent, 500)
	return conversionSteps + magnitude + magnitude*magnitude/40
}
