package script

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"
)

// CheckSyntax returns the error with which every call of source would fail to compile, if any.
func CheckSyntax(source string) error {
	_, err := compile(source)
	return err
}

func compile(source string) (prototype *lua.FunctionProto, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("script cannot be compiled: %v", cause)
		}
	}()
	statements, err := parse.Parse(strings.NewReader(strings.TrimPrefix(source, "\ufeff")), chunkName)
	if err == nil {
		err = new(rewriter).rewriteTree(reflect.ValueOf(statements), 0)
	}
	if err == nil {
		prototype, err = lua.Compile(statements, chunkName)
	}
	if err != nil {
		return nil, errors.New(strings.Join(strings.Fields(err.Error()), " "))
	}
	trimPrototype(prototype)
	return prototype, nil
}

// trimPrototype frees the spare capacity of a compiled function, about 13 KB, and stops its calls from creating the
// table arg of Lua 5.0.
func trimPrototype(p *lua.FunctionProto) {
	p.IsVarArg &^= lua.VarArgNeedsArg
	p.Code, p.DbgSourcePositions = slices.Clone(p.Code), slices.Clone(p.DbgSourcePositions)
	p.Constants, p.FunctionPrototypes = slices.Clone(p.Constants), slices.Clone(p.FunctionPrototypes)
	p.DbgLocals, p.DbgCalls = nil, nil
	for _, nested := range p.FunctionPrototypes {
		trimPrototype(nested)
	}
}

// getCompileSteps returns the cost of compile, which searches the constants of a function linearly.
func getCompileSteps(source string) int { return 2000 + 40*len(source) + len(source)*len(source)/100 }
