package script

import (
	"fmt"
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

// directiveSteps is the cost of a directive of string.format. One for a float can need arbitrary precision.
const (
	directiveSteps      = 60
	floatDirectiveSteps = 2000
)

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

func (r *Runtime) appendDirective(directive string, argumentIndex int) {
	options, verb := directive[:len(directive)-1], directive[len(directive)-1]
	var argument any
	switch verb {
	case 's':
		text := r.formatValue(r.state.Get(argumentIndex))
		r.charge(len(text) / scannedBytesPerStep)
		r.appendPadded(options, text)
		return
	case 'c':
		options, _, _ = strings.Cut(options, ".")
		r.appendPadded(options, string([]byte{byte(r.checkInteger(argumentIndex))}))
		return
	case 'd', 'i', 'u', 'o', 'x', 'X':
		number := r.checkNumber(argumentIndex)
		r.checkExact(lua.LNumber(number))
		if argument = uint64(int64(number)); verb == 'd' || verb == 'i' {
			argument = int64(number)
		} else {
			options = signRemover.Replace(options)
		}
		if verb == 'i' || verb == 'u' {
			verb = 'd'
		}
	default:
		r.charge(floatDirectiveSteps)
		number := r.checkNumber(argumentIndex)
		if text, ok := formatNonFinite(number); ok {
			options, _, _ = strings.Cut(options, ".")
			r.appendPadded(options, text)
			return
		}
		if argument = number; !strings.Contains(options, ".") {
			options += ".6"
		}
	}
	r.buffer = fmt.Appendf(r.buffer, options+string(rune(verb)), argument)
}

// signRemover deletes the flags that have no effect on an unsigned directive.
var signRemover = strings.NewReplacer("+", "", " ", "")

// appendPadded appends text with the width and the precision in options. These count bytes, while fmt counts runes.
func (r *Runtime) appendPadded(options, text string) {
	widthText, precisionText, hasPrecision := strings.Cut(strings.TrimLeft(options, "%-+ #0"), ".")
	if hasPrecision {
		precision, _ := strconv.Atoi("0" + precisionText)
		text = text[:min(len(text), precision)]
	}
	width, _ := strconv.Atoi("0" + widthText)
	padding := strings.Repeat(" ", max(width-len(text), 0))
	if strings.Contains(options, "-") {
		text, padding = padding, text
	}
	r.buffer = append(append(r.buffer, padding...), text...)
}
