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
	steps := 2000 + 20*len(source)
	// Only a numeral with an exponent can cost more than its bytes.
	for offset := 0; offset < len(source)-1; offset++ {
		if source[offset+1]|0x20 == 'e' && (isDecimalDigit(source[offset]) || source[offset] == '.') {
			steps += getParseSteps(source[offset:])
		}
	}
	return steps
}
