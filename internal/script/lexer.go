package script

import (
	"fmt"
	"strings"
)

// Kinds of a token. The kind of a keyword or a symbol is its text.
const (
	tokenName   = "<name>"
	tokenNumber = "<number>"
	tokenString = "<string>"
	tokenEOF    = "<eof>"
)

type token struct {
	kind string
	// text is the name, or the value of a string.
	text   string
	number float64
	// start and end are offsets in the source, and line is that of end.
	start, end, line int
}

// syntaxError is the panic with which the lexer and the compiler stop.
type syntaxError string

func (e syntaxError) Error() string { return string(e) }

// lexer splits a source into the tokens of Lua 5.1.
type lexer struct {
	source       string
	offset, line int
}

func (l *lexer) failAt(line, start, end int, format string, arguments ...any) {
	excerpt := tokenEOF
	if start < len(l.source) {
		excerpt = l.source[start:min(end, start+32, len(l.source))]
	}
	panic(syntaxError(fmt.Sprintf("%s line:%d: syntax error near %q: %s", chunkName, line, excerpt,
		fmt.Sprintf(format, arguments...))))
}

// peekByte returns the byte at distance from the offset, or 0 after the end.
func (l *lexer) peekByte(distance int) byte {
	if l.offset+distance >= len(l.source) {
		return 0
	}
	return l.source[l.offset+distance]
}

func isDecimalDigit(character byte) bool { return character-'0' < 10 }
func isLineBreak(character byte) bool    { return character == '\n' || character == '\r' }

func isNameCharacter(character byte) bool {
	return (character|0x20)-'a' < 26 || character == '_' || isDecimalDigit(character)
}

func isKeyword(name string) bool {
	switch name {
	case "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in", "local", "nil", "not", "or",
		"repeat", "return", "then", "true", "until", "while":
		return true
	}
	return false
}

// skipLineBreak consumes LF, CR, CR LF or LF CR, and reports whether there was one.
func (l *lexer) skipLineBreak() bool {
	first := l.peekByte(0)
	if !isLineBreak(first) {
		return false
	}
	if l.offset++; isLineBreak(l.peekByte(0)) && l.peekByte(0) != first {
		l.offset++
	}
	l.line++
	return true
}

func (l *lexer) skipWhile(matches func(byte) bool) {
	for l.offset < len(l.source) && matches(l.source[l.offset]) {
		l.offset++
	}
}

func (l *lexer) skipSpaceAndComments() {
	for l.offset < len(l.source) {
		switch character := l.source[l.offset]; {
		case l.skipLineBreak():
		case character == ' ' || character-'\t' < 5:
			l.offset++
		case character == '-' && l.peekByte(1) == '-':
			l.offset += 2
			if level := l.getBracketLevel('['); level >= 0 {
				l.readLongString(level)
			} else {
				l.skipWhile(func(character byte) bool { return !isLineBreak(character) })
			}
		default:
			return
		}
	}
}

// getBracketLevel returns the number of '=' in the long bracket at the offset, or -1 if there is none.
func (l *lexer) getBracketLevel(bracket byte) int {
	if l.peekByte(0) != bracket {
		return -1
	}
	level := 0
	for l.peekByte(1+level) == '=' {
		level++
	}
	if l.peekByte(1+level) != bracket {
		return -1
	}
	return level
}

func (l *lexer) readToken() token {
	l.skipSpaceAndComments()
	t := token{start: l.offset}
	switch character := l.peekByte(0); {
	case l.offset == len(l.source):
		t.kind = tokenEOF
	case isDecimalDigit(character) || (character == '.' && isDecimalDigit(l.peekByte(1))):
		t.kind, t.number = tokenNumber, l.readNumber()
	case isNameCharacter(character):
		l.skipWhile(isNameCharacter)
		if t.kind, t.text = tokenName, l.source[t.start:l.offset]; isKeyword(t.text) {
			t.kind = t.text
		}
	case character == '"' || character == '\'':
		t.kind, t.text = tokenString, l.readQuotedString()
	case l.getBracketLevel('[') >= 0:
		t.kind, t.text = tokenString, l.readLongString(l.getBracketLevel('['))
	default:
		l.offset++
		if strings.IndexByte("=~<>", character) >= 0 && l.peekByte(0) == '=' {
			l.offset++
		}
		for character == '.' && l.peekByte(0) == '.' && l.offset < t.start+len("...") {
			l.offset++
		}
		t.kind = l.source[t.start:l.offset]
	}
	t.end, t.line = l.offset, l.line
	return t
}

func (l *lexer) readNumber() float64 {
	start := l.offset
	l.skipWhile(func(character byte) bool { return isDecimalDigit(character) || character == '.' })
	if l.peekByte(0)|0x20 == 'e' && (l.peekByte(1) == '+' || l.peekByte(1) == '-') {
		l.offset += 2
	}
	l.skipWhile(isNameCharacter)
	number, ok := parseNumeral(l.source[start:l.offset])
	if !ok {
		l.failAt(l.line, start, l.offset, "malformed number")
	}
	return number
}

func (l *lexer) readLongString(level int) string {
	start, line := l.offset, l.line
	l.offset += level + 2
	l.skipLineBreak()
	var text []byte
	for l.getBracketLevel(']') != level {
		switch {
		case l.offset == len(l.source):
			l.failAt(line, start, l.offset, "unfinished long string or comment")
		case l.skipLineBreak():
			text = append(text, '\n')
		default:
			text = append(text, l.source[l.offset])
			l.offset++
		}
	}
	l.offset += level + 2
	return string(text)
}

func (l *lexer) readQuotedString() string {
	start := l.offset
	var text []byte
	for l.offset++; l.peekByte(0) != l.source[start]; {
		character := l.peekByte(0)
		if l.offset >= len(l.source) || isLineBreak(character) {
			l.failAt(l.line, start, l.offset, "unfinished string")
		}
		if l.offset++; character == '\\' {
			character = l.readEscape()
		}
		text = append(text, character)
	}
	l.offset++
	return string(text)
}

// readEscape returns the byte for the escape sequence whose backslash precedes the offset.
func (l *lexer) readEscape() byte {
	if l.skipLineBreak() {
		return '\n'
	}
	start, character := l.offset, l.peekByte(0)
	if !isDecimalDigit(character) {
		l.offset++
		if index := strings.IndexByte("abfnrtv", character); index >= 0 {
			return "\a\b\f\n\r\t\v"[index]
		}
		return character
	}
	code := 0
	for ; l.offset < start+3 && isDecimalDigit(l.peekByte(0)); l.offset++ {
		code = 10*code + int(l.peekByte(0)-'0')
	}
	if code > 255 {
		l.failAt(l.line, start-1, l.offset, "decimal escape sequence is %d, limit is 255", code)
	}
	return byte(code)
}
