package script

import (
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// CheckSyntax returns the error with which every call of source would fail to compile, if any.
func CheckSyntax(source string) error {
	_, err := compile(source)
	return err
}

func compile(source string) (prototype *lua.FunctionProto, err error) {
	if errLayout != nil {
		return nil, errLayout
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case syntaxError:
			err = cause
		default:
			err = fmt.Errorf("script cannot be compiled: %v", cause)
		}
	}()
	c := compiler{
		lexer: lexer{source: strings.TrimPrefix(source, "\ufeff"), line: 1}, token: token{line: 1},
		variables: map[string]*variable{}, isWrapped: strings.HasPrefix(source, redisPrefix),
	}
	return c.parseChunk(), nil
}

// getCompileSteps returns the cost of compile for the slowest source of that length. See BenchmarkCompile.
func getCompileSteps(source string) int {
	// Only a numeral with an exponent can cost more than its bytes. Words in strings and comments count too, so the sum
	// has a limit, which lets any source wait for the share. Only a source above 6 KB can really cost more.
	const maxNumeralSteps = 2_600_000
	numeralSteps := 0
	for start, end := 0, 0; start < len(source); start = max(end, start+1) {
		exponentCount, isNumeral := 0, isDecimalDigit(source[start]) || source[start] == '.'
		for end = start; end < len(source) && (isNameCharacter(source[end]) || source[end] == '.'); end++ {
			if character := source[end]; character|0x20 == 'e' {
				exponentCount++
			} else if !isDecimalDigit(character) && character != '.' {
				isNumeral = false
			}
		}
		if isNumeral && exponentCount == 1 {
			numeralSteps += getParseSteps(source[start:])
		}
	}
	return 2000 + 20*len(source) + min(numeralSteps, maxNumeralSteps)
}
