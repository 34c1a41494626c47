package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// A Lua pattern can backtrack for exponential time, and the interpreter's matcher cannot be interrupted. This one
// charges for each character that it tests.

const (
	maxCaptures = 32
	// maxMatchDepth bounds the recursion, which grows with the captures and the repetitions of a pattern.
	maxMatchDepth = 200
	noMatch       = -1
	// openCapture and positionCapture are values of capture.end.
	openCapture     = -1
	positionCapture = -2
)

type capture struct{ start, end int }

type matcher struct {
	runtime       *Runtime
	text, pattern string
	captures      []capture
	depth         int
}

func (r *Runtime) newMatcher() *matcher {
	r.charge(tableSteps)
	return &matcher{runtime: r, text: r.checkString(1), pattern: r.checkString(2)}
}

// cutAnchor removes a leading ^ from the pattern, and reports whether there was one.
func (m *matcher) cutAnchor() (isAnchored bool) {
	m.pattern, isAnchored = strings.CutPrefix(m.pattern, "^")
	return isAnchored
}

// isLiteral reports whether string.find searches for the pattern as plain text, which lets it contain a ')'.
func (m *matcher) isLiteral() bool {
	m.runtime.charge(len(m.pattern) / scannedBytesPerStep)
	return !strings.ContainsAny(m.pattern, "^$*+?.([%-")
}

// search returns the bounds of the first match at or after start. end is noMatch if there is none.
func (m *matcher) search(start int, isAnchored bool) (_, end int) {
	for ; start <= len(m.text); start++ {
		m.captures = m.captures[:0]
		if end = m.match(start, m.pattern); end != noMatch || isAnchored {
			return start, end
		}
	}
	return start, noMatch
}

// match returns the end of the match of pattern that starts at position, or noMatch.
func (m *matcher) match(position int, pattern string) int {
	if m.depth++; m.depth > maxMatchDepth {
		m.runtime.fail("pattern is too complex")
	}
	end := m.matchSequence(position, pattern)
	m.depth--
	return end
}

func (m *matcher) matchSequence(position int, pattern string) int {
	for position != noMatch {
		m.runtime.charge(2)
		switch {
		case pattern == "":
			return position
		case pattern[0] == '(':
			return m.matchCaptureStart(position, pattern[1:])
		case pattern[0] == ')':
			return m.matchCaptureEnd(position, pattern[1:])
		case pattern == "$" && position == len(m.text):
			return position
		case pattern == "$":
			return noMatch
		case strings.HasPrefix(pattern, "%b"):
			if len(pattern) < 4 {
				m.runtime.fail("pattern lacks the two characters after '%%b'")
			}
			position, pattern = m.matchBalanced(position, pattern[2], pattern[3]), pattern[4:]
		case strings.HasPrefix(pattern, "%f"):
			if !strings.HasPrefix(pattern, "%f[") {
				m.runtime.fail("pattern lacks a '[' after '%%f'")
			}
			set := m.cutClass(pattern[2:])
			if m.matchesByte(set, m.getByte(position-1)) || !m.matchesByte(set, m.getByte(position)) {
				return noMatch
			}
			pattern = pattern[2+len(set):]
		case len(pattern) >= 2 && pattern[0] == '%' && pattern[1]-'0' < 10:
			position, pattern = m.matchReference(position, int(pattern[1])-'1'), pattern[2:]
		default:
			class := m.cutClass(pattern)
			if pattern = pattern[len(class):]; pattern != "" && strings.IndexByte("?*+-", pattern[0]) >= 0 {
				return m.matchRepetition(position, class, pattern[0], pattern[1:])
			}
			if !m.matchesAt(class, position) {
				return noMatch
			}
			position++
		}
	}
	return noMatch
}

func (m *matcher) matchRepetition(position int, class string, quantifier byte, rest string) int {
	if quantifier == '-' {
		for ; ; position++ {
			if end := m.match(position, rest); end != noMatch || !m.matchesAt(class, position) {
				return end
			}
		}
	}
	count, minCount := 0, 0
	if quantifier == '+' {
		minCount = 1
	}
	for (quantifier != '?' || count == 0) && m.matchesAt(class, position+count) {
		count++
	}
	for ; count >= minCount; count-- {
		if end := m.match(position+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) matchCaptureStart(position int, rest string) int {
	if len(m.captures) == maxCaptures {
		m.runtime.fail("pattern has more than %d captures", maxCaptures)
	}
	opened := capture{start: position, end: openCapture}
	if strings.HasPrefix(rest, ")") {
		opened.end, rest = positionCapture, rest[1:]
	}
	m.captures = append(m.captures, opened)
	end := m.match(position, rest)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) matchCaptureEnd(position int, rest string) int {
	index := len(m.captures) - 1
	for index >= 0 && m.captures[index].end != openCapture {
		index--
	}
	if index < 0 {
		m.runtime.fail("pattern has an unmatched ')'")
	}
	m.captures[index].end = position
	end := m.match(position, rest)
	if end == noMatch {
		m.captures[index].end = openCapture
	}
	return end
}

func (m *matcher) matchBalanced(position int, opening, closing byte) int {
	if position == len(m.text) || m.text[position] != opening {
		return noMatch
	}
	for depth := 1; position+1 < len(m.text); {
		m.runtime.charge(1)
		switch position++; m.text[position] {
		case closing:
			if depth--; depth == 0 {
				return position + 1
			}
		case opening:
			depth++
		}
	}
	return noMatch
}

func (m *matcher) matchReference(position, index int) int {
	if index < 0 || index >= len(m.captures) || m.captures[index].end == openCapture {
		m.runtime.fail("pattern has an invalid capture index %%%d", index+1)
	}
	if m.captures[index].end == positionCapture {
		return noMatch
	}
	captured := m.text[m.captures[index].start:m.captures[index].end]
	if m.runtime.charge(len(captured) / copiedBytesPerStep); !strings.HasPrefix(m.text[position:], captured) {
		return noMatch
	}
	return position + len(captured)
}

// cutClass returns the start of pattern that matches one byte: a literal, '.', an escape or a set.
func (m *matcher) cutClass(pattern string) string {
	switch pattern[0] {
	case '%':
		if len(pattern) < 2 {
			m.runtime.fail("pattern ends with '%%'")
		}
		return pattern[:2]
	case '[':
		first := 1
		if strings.HasPrefix(pattern, "[^") {
			first++
		}
		for index := first; index < len(pattern); index++ {
			if m.runtime.charge(1); pattern[index] == ']' && index > first {
				return pattern[:index+1]
			} else if pattern[index] == '%' {
				index++
			}
		}
		m.runtime.fail("pattern has an unmatched '['")
	}
	return pattern[:1]
}

// getByte returns the byte at position, or 0 outside the text.
func (m *matcher) getByte(position int) byte {
	if position < 0 || position >= len(m.text) {
		return 0
	}
	return m.text[position]
}

func (m *matcher) matchesAt(class string, position int) bool {
	return position < len(m.text) && m.matchesByte(class, m.text[position])
}

func (m *matcher) matchesByte(class string, character byte) bool {
	m.runtime.charge(1 + len(class)/scannedBytesPerStep)
	switch class[0] {
	case '.':
		return true
	case '%':
		return matchesEscape(class[1], character)
	case '[':
		set, isNegated := strings.CutPrefix(class[1:len(class)-1], "^")
		return matchesSet(set, character) != isNegated
	}
	return class[0] == character
}

func matchesSet(set string, character byte) bool {
	for set != "" {
		isMatch, length := set[0] == character, 1
		if set[0] == '%' && len(set) >= 2 {
			isMatch, length = matchesEscape(set[1], character), 2
		} else if set == "%" {
			// A range has ended with the first half of "%%". Lua lets the second half escape the closing bracket.
			isMatch = character == ']'
		} else if len(set) >= 3 && set[1] == '-' {
			isMatch, length = set[0] <= character && character <= set[2], 3
		}
		if isMatch {
			return true
		}
		set = set[length:]
	}
	return false
}

// matchesEscape reports whether character matches '%' followed by escape. An uppercase class is the complement.
func matchesEscape(escape, character byte) bool {
	const lowercaseBit = 0x20
	isLetter, isDigit := (character|lowercaseBit)-'a' < 26, character-'0' < 10
	var isMatch bool
	switch escape | lowercaseBit {
	case 'a':
		isMatch = isLetter
	case 'c':
		isMatch = character < ' ' || character == 0x7f
	case 'd':
		isMatch = isDigit
	case 'l':
		isMatch = character-'a' < 26
	case 'p':
		isMatch = character > ' ' && character < 0x7f && !isLetter && !isDigit
	case 's':
		isMatch = character == ' ' || character-'\t' < 5
	case 'u':
		isMatch = character-'A' < 26
	case 'w':
		isMatch = isLetter || isDigit
	case 'x':
		isMatch = isDigit || (character|lowercaseBit)-'a' < 6
	case 'z':
		isMatch = character == 0
	default:
		return escape == character
	}
	return isMatch == (escape&lowercaseBit != 0)
}

// getCapture returns a capture of the match from start to end. Without captures, the first is the whole match.
func (m *matcher) getCapture(index, start, end int) lua.LValue {
	m.runtime.charge(elementSteps)
	switch {
	case index == 0 && len(m.captures) == 0:
		return lua.LString(m.text[start:end])
	case index >= len(m.captures) || m.captures[index].end == openCapture:
		m.runtime.fail("capture %d does not exist or is not closed", index+1)
	case m.captures[index].end == positionCapture:
		return lua.LNumber(m.captures[index].start + 1)
	}
	return lua.LString(m.text[m.captures[index].start:m.captures[index].end])
}

// pushCaptures pushes all captures, and at least minCount values. It returns their number.
func (m *matcher) pushCaptures(start, end, minCount int) int {
	count := max(len(m.captures), minCount)
	for index := range count {
		m.runtime.state.Push(m.getCapture(index, start, end))
	}
	return count
}

// findPattern is string.find if returnsBounds is set, and otherwise string.match.
func (r *Runtime) findPattern(returnsBounds bool) int {
	m := r.newMatcher()
	start, end := min(max(resolvePosition(m.text, r.checkOptionalInteger(3, 1))-1, 0), len(m.text)), noMatch
	if returnsBounds && (lua.LVAsBool(r.state.Get(4)) || m.isLiteral()) {
		for ; start+len(m.pattern) <= len(m.text); start++ {
			if r.charge(1 + len(m.pattern)/copiedBytesPerStep); strings.HasPrefix(m.text[start:], m.pattern) {
				end = start + len(m.pattern)
				break
			}
		}
	} else {
		start, end = m.search(start, m.cutAnchor())
	}
	switch {
	case end == noMatch:
		return r.returnValue(lua.LNil)
	case returnsBounds:
		return r.returnNumber(float64(start+1)) + r.returnNumber(float64(end)) + m.pushCaptures(start, end, 0)
	}
	return m.pushCaptures(start, end, 1)
}

// iterateMatches is string.gmatch.
func (r *Runtime) iterateMatches(state *lua.LState) int {
	m, position := r.newMatcher(), 0
	return r.returnValue(state.NewFunction(func(*lua.LState) int {
		start, end := m.search(position, false)
		if end == noMatch {
			return 0
		}
		position = max(end, start+1)
		return m.pushCaptures(start, end, 1)
	}))
}

// replaceMatches is string.gsub.
func (r *Runtime) replaceMatches(*lua.LState) int {
	m := r.newMatcher()
	isAnchored, maxCount := m.cutAnchor(), r.checkOptionalInteger(4, len(m.text)+1)
	if kind := r.state.Get(3).Type(); kind != lua.LTString && kind != lua.LTNumber && kind != lua.LTTable && kind != lua.LTFunction {
		r.failArgument(3, "string, table or function")
	}
	var result []byte
	count, position, copiedEnd := 0, 0, 0
	for ; count < maxCount && (count == 0 || !isAnchored); count++ {
		start, end := m.search(position, isAnchored)
		if end == noMatch {
			break
		}
		result = m.appendReplacement(r.appendString(result, m.text[copiedEnd:start]), start, end)
		position, copiedEnd = max(end, start+1), end
	}
	return r.returnString(viewString(r.appendString(result, m.text[copiedEnd:]))) + r.returnNumber(float64(count))
}

func (m *matcher) appendReplacement(result []byte, start, end int) []byte {
	r := m.runtime
	var value lua.LValue
	switch replacement := r.state.Get(3).(type) {
	case *lua.LTable:
		r.charge((end - start) / copiedBytesPerStep)
		value = replacement.RawGet(m.getCapture(0, start, end))
	case *lua.LFunction:
		r.charge(functionSteps + getCallSteps(replacement))
		r.state.Push(replacement)
		r.state.Call(m.pushCaptures(start, end, 1), 1)
		value = r.state.Get(-1)
		r.state.Pop(1)
	default:
		return m.appendTemplate(result, r.checkString(3), start, end)
	}
	if lua.LVIsFalse(value) {
		return r.appendString(result, m.text[start:end])
	}
	text, ok := r.convertToString(value)
	if !ok {
		r.fail("replacement has type %s, expected string", value.Type())
	}
	return r.appendString(result, text)
}

func (m *matcher) appendTemplate(result []byte, template string, start, end int) []byte {
	r := m.runtime
	for {
		literal, rest, hasEscape := strings.Cut(template, "%")
		if result = r.appendString(result, literal); !hasEscape {
			return result
		}
		if rest == "" {
			// Lua 5.1 would append the zero byte that ends the string.
			r.fail("replacement ends with '%%'; write '%%%%' for a percent sign")
		}
		text := rest[:1]
		if rest[0] == '0' {
			text = m.text[start:end]
		} else if rest[0]-'0' < 10 {
			text, _ = r.convertToString(m.getCapture(int(rest[0]-'1'), start, end))
		}
		result, template = r.appendString(result, text), rest[1:]
	}
}
