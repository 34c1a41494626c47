package script

import (
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (r *Runtime) listStringFunctions() map[string]lua.LGFunction {
	return map[string]lua.LGFunction{
		"len": func(*lua.LState) int { return r.returnNumber(float64(len(r.checkString(1)))) },
		"sub": func(*lua.LState) int {
			return r.returnString(getSubstring(r.checkString(1), r.checkInteger(2), r.checkOptionalInteger(3, -1)))
		},
		"byte": func(*lua.LState) int {
			first := r.checkOptionalInteger(2, 1)
			text := getSubstring(r.checkString(1), first, r.checkOptionalInteger(3, first))
			r.checkReturnCount(len(text))
			r.charge(2 * len(text))
			for _, character := range viewBytes(text) {
				r.returnNumber(float64(character))
			}
			return len(text)
		},
		"char": func(state *lua.LState) int {
			r.charge(elementSteps + state.GetTop())
			r.buffer = r.buffer[:0]
			for index := 1; index <= state.GetTop(); index++ {
				code := r.checkInteger(index)
				if code < 0 || code > 255 {
					r.fail("argument %d of string.char is %d, expected 0 to 255", index, code)
				}
				r.buffer = append(r.buffer, byte(code))
			}
			return r.returnString(string(r.buffer))
		},
		"rep": func(*lua.LState) int {
			text, count := r.checkString(1), max(r.checkInteger(2), 0)
			r.charge(elementSteps + len(text)*count/copiedBytesPerStep)
			return r.returnString(strings.Repeat(text, count))
		},
		"lower":   r.newTransformation(func(text []byte) { shiftLetters(text, 'A', 'a') }),
		"upper":   r.newTransformation(func(text []byte) { shiftLetters(text, 'a', 'A') }),
		"reverse": r.newTransformation(slices.Reverse),
		"format":  r.formatString,
		"find":    func(*lua.LState) int { return r.findPattern(true) },
		"match":   func(*lua.LState) int { return r.findPattern(false) },
		"gmatch":  r.iterateMatches,
		"gsub":    r.replaceMatches,
	}
}

// resolvePosition returns the position from 1 that position names in text. A negative one counts from the end.
func resolvePosition(text string, position int) int {
	if position < 0 {
		return max(len(text)+position+1, 0)
	}
	return position
}

func getSubstring(text string, first, last int) string {
	first, last = max(resolvePosition(text, first), 1), min(resolvePosition(text, last), len(text))
	if first > last {
		return ""
	}
	return text[first-1 : last]
}

// newTransformation returns a function that applies transform to a copy of its argument.
func (r *Runtime) newTransformation(transform func([]byte)) lua.LGFunction {
	return func(*lua.LState) int {
		text := r.checkString(1)
		r.charge(elementSteps + len(text)/scannedBytesPerStep)
		result := []byte(text)
		transform(result)
		return r.returnString(viewString(result))
	}
}

// shiftLetters replaces the ASCII alphabet that starts with from by the one that starts with to.
func shiftLetters(text []byte, from, to byte) {
	for index, character := range text {
		if character-from < 26 {
			text[index] = character - from + to
		}
	}
}

// cutDirective returns the directive at the start of format, or "" if it is invalid. As in Lua, the width and the
// precision have at most two digits.
func cutDirective(format string) string {
	length := 1
	accept := func(characters string, maxCount int) bool {
		start := length
		for length < min(len(format), start+maxCount) && strings.IndexByte(characters, format[length]) >= 0 {
			length++
		}
		return length > start
	}
	const digits = "0123456789"
	accept("-+ #0", 5)
	if accept(digits, 2); accept(".", 1) {
		accept(digits, 2)
	}
	if !accept("cdiouxXeEfgGs", 1) {
		return ""
	}
	return format[:length]
}

// directiveSteps is the cost of a directive of string.format.
const directiveSteps = 60

// getFloatSteps returns the cost of formatting number. That can need arbitrary precision, which takes quadratic time in
// the exponent.
func getFloatSteps(number float64) int {
	_, exponent := math.Frexp(number)
	return conversionSteps + max(exponent, -exponent) + exponent*exponent/1000
}

func (r *Runtime) formatString(*lua.LState) int {
	format, argumentIndex := r.checkString(1), 1
	r.buffer = r.buffer[:0]
	for {
		literal, _, hasDirective := strings.Cut(format, "%")
		if r.buffer, format = r.appendString(r.buffer, literal), format[len(literal):]; !hasDirective {
			return r.returnString(string(r.buffer))
		}
		if strings.HasPrefix(format, "%%") {
			r.buffer, format = append(r.buffer, '%'), format[2:]
			continue
		}
		r.charge(directiveSteps)
		directive := cutDirective(format)
		if directive == "" {
			r.fail("string.format has an invalid directive at %.12q", format)
		}
		if argumentIndex++; argumentIndex > r.state.GetTop() {
			r.fail("string.format has no argument for the directive %q", directive)
		}
		r.appendDirective(directive, argumentIndex)
		format = format[len(directive):]
	}
}

// directiveOptions is the part of a directive between '%' and the verb. precision is -1 if there is none.
type directiveOptions struct {
	flags            string
	width, precision int
}

func parseDirectiveOptions(text string) directiveOptions {
	sizes := strings.TrimLeft(text, "-+ #0")
	widthText, precisionText, hasPrecision := strings.Cut(sizes, ".")
	options := directiveOptions{flags: text[:len(text)-len(sizes)], precision: -1}
	if options.width, _ = strconv.Atoi("0" + widthText); hasPrecision {
		options.precision, _ = strconv.Atoi("0" + precisionText)
	}
	return options
}

func (o directiveOptions) hasFlag(flag byte) bool { return strings.IndexByte(o.flags, flag) >= 0 }

func (o directiveOptions) getSign(isNegative bool) string {
	switch {
	case isNegative:
		return "-"
	case o.hasFlag('+'):
		return "+"
	case o.hasFlag(' '):
		return " "
	}
	return ""
}

// appendDirective follows printf of C. Package fmt has other rules for the flags, and counts runes instead of bytes.
func (r *Runtime) appendDirective(directive string, argumentIndex int) {
	options, verb := parseDirectiveOptions(directive[1:len(directive)-1]), directive[len(directive)-1]
	var prefix, text string
	allowsZeroPadding := false
	switch verb {
	case 's':
		if text = r.checkString(argumentIndex); options.precision >= 0 {
			text = text[:min(len(text), options.precision)]
		}
		r.charge(len(text) / scannedBytesPerStep)
	case 'c':
		text = string([]byte{byte(r.checkInteger(argumentIndex))})
	case 'd', 'i', 'u', 'o', 'x', 'X':
		number := r.checkNumber(argumentIndex)
		r.checkExact(lua.LNumber(number))
		prefix, text = options.formatInteger(int64(number), verb)
		allowsZeroPadding = options.precision < 0
	default:
		number := r.checkNumber(argumentIndex)
		r.charge(getFloatSteps(number))
		prefix = options.getSign(math.Signbit(number) && !math.IsNaN(number))
		var isNonFinite bool
		if text, isNonFinite = formatNonFinite(math.Abs(number)); !isNonFinite {
			text, allowsZeroPadding = options.formatFloat(math.Abs(number), verb|0x20), true
		}
	}
	if verb == 'X' || verb == 'E' || verb == 'G' {
		prefix, text = strings.ToUpper(prefix), strings.ToUpper(text)
	}
	switch count := max(options.width-len(prefix)-len(text), 0); {
	case options.hasFlag('-'):
		text += strings.Repeat(" ", count)
	case options.hasFlag('0') && allowsZeroPadding:
		prefix += strings.Repeat("0", count)
	default:
		prefix = strings.Repeat(" ", count) + prefix
	}
	r.buffer = append(append(r.buffer, prefix...), text...)
}

func (o directiveOptions) formatInteger(integer int64, verb byte) (prefix, digits string) {
	base := 10
	switch verb {
	case 'd', 'i':
		prefix, integer = o.getSign(integer < 0), max(integer, -integer)
	case 'o':
		base = 8
	case 'x', 'X':
		if base = 16; o.hasFlag('#') && integer != 0 {
			prefix = "0x"
		}
	}
	if integer != 0 || o.precision != 0 {
		digits = strconv.FormatUint(uint64(integer), base)
	}
	digits = strings.Repeat("0", max(o.precision-len(digits), 0)) + digits
	if verb == 'o' && o.hasFlag('#') && !strings.HasPrefix(digits, "0") {
		digits = "0" + digits
	}
	return prefix, digits
}

// formatFloat formats a finite number without a sign. verb is 'e', 'f' or 'g'.
func (o directiveOptions) formatFloat(number float64, verb byte) string {
	precision, trimsZeros := o.precision, verb == 'g' && !o.hasFlag('#')
	if precision < 0 {
		precision = 6
	}
	if verb == 'g' {
		verb, precision = 'e', max(precision-1, 0)
		_, exponentText, _ := strings.Cut(strconv.FormatFloat(number, verb, precision, 64), "e")
		if exponent, _ := strconv.Atoi(exponentText); exponent >= -4 && exponent <= precision {
			verb, precision = 'f', precision-exponent
		} else if exponent == precision+1 && number < math.Pow10(exponent) {
			// If only the rounding has reached this exponent, glibc omits the zeros even with the flag '#'.
			precision = 0
		}
	}
	text := strconv.FormatFloat(number, verb, precision, 64)
	mantissa, _, _ := strings.Cut(text, "e")
	exponentText := text[len(mantissa):]
	if precision == 0 && o.hasFlag('#') {
		mantissa += "."
	} else if precision > 0 && trimsZeros {
		mantissa = strings.TrimSuffix(strings.TrimRight(mantissa, "0"), ".")
	}
	return mantissa + exponentText
}
