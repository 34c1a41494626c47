package script

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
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
		err = rewriteTree(reflect.ValueOf(statements), 0)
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

// maxSyntaxDepth bounds the nesting of a script, in which the time of the compiler is quadratic.
const maxSyntaxDepth = 200

// rewriteTree replaces the statements that the library would compile wrongly in node, a part of a syntax tree. See
// journal/scripts.md.
func rewriteTree(node reflect.Value, depth int) (err error) {
	if depth > maxSyntaxDepth {
		return fmt.Errorf("script has more than %d levels of nested blocks and operators", maxSyntaxDepth)
	}
	switch node.Kind() {
	case reflect.Pointer:
		return rewriteTree(node.Elem(), depth+1)
	case reflect.Interface:
		err = rewriteTree(node.Elem(), depth)
		switch statement := node.Interface().(type) {
		case *ast.AssignStmt:
			node.Set(reflect.ValueOf(splitAssignment(statement)))
		case *ast.GenericForStmt:
			statement.Stmts = padLoopStart(statement.Stmts, statement.Line())
		case *ast.RepeatStmt:
			statement.Stmts = padLoopStart(statement.Stmts, statement.Line())
		case *ast.WhileStmt:
			line := statement.Line()
			exit := &ast.IfStmt{Condition: statement.Condition, Else: []ast.Stmt{setLine(&ast.BreakStmt{}, line)}}
			statement.Condition = setLine(&ast.TrueExpr{}, line)
			statement.Stmts = padLoopStart(slices.Insert(statement.Stmts, 0, ast.Stmt(setLine(exit, line))), line)
		case *ast.GotoStmt:
			return fmt.Errorf("script:%d: Lua 5.1 has no goto", statement.Line())
		}
	case reflect.Slice:
		for index := 0; index < node.Len() && err == nil; index++ {
			err = rewriteTree(node.Index(index), depth)
		}
	case reflect.Struct:
		for index := 0; index < node.NumField() && err == nil; index++ {
			if field := node.Field(index); field.CanInterface() {
				err = rewriteTree(field, depth)
			}
		}
	}
	return err
}

// splitAssignment returns a block that evaluates all operands of assignment into temporary variables, and then assigns
// them one by one. The compiler writes a local variable before it has evaluated the other operands, so that
// "a, b = b, a" would not swap, and "a = b and a" would keep a.
func splitAssignment(assignment *ast.AssignStmt) ast.Stmt {
	if _, isElement := assignment.Lhs[0].(*ast.AttrGetExpr); isElement && len(assignment.Lhs)+len(assignment.Rhs) == 2 {
		return assignment
	}
	declaration := &ast.LocalAssignStmt{}
	line := assignment.Line()
	declare := func() ast.Expr {
		name := fmt.Sprintf("(temporary %d)", len(declaration.Names))
		declaration.Names = append(declaration.Names, name)
		return setLine(&ast.IdentExpr{Value: name}, line)
	}
	for _, target := range assignment.Lhs {
		if element, ok := target.(*ast.AttrGetExpr); ok {
			declaration.Exprs = append(declaration.Exprs, element.Object, element.Key)
			element.Object, element.Key = declare(), declare()
		}
	}
	declaration.Exprs = append(declaration.Exprs, assignment.Rhs...)
	statements := make([]ast.Stmt, 1+len(assignment.Lhs))
	statements[0] = setLine(declaration, line)
	for index, target := range assignment.Lhs {
		// Lua assigns from right to left.
		statements[len(statements)-1-index] = setLine(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{declare()}}, line)
	}
	return setLine(&ast.DoBlockStmt{Stmts: statements}, line)
}

// padLoopStart returns body with an instruction before it. The compiler miscalculates a backward jump to another jump.
func padLoopStart(body []ast.Stmt, line int) []ast.Stmt {
	padding := &ast.LocalAssignStmt{Names: []string{"(padding)"}, Exprs: []ast.Expr{setLine(&ast.TrueExpr{}, line)}}
	return slices.Insert(body, 0, ast.Stmt(setLine(&ast.DoBlockStmt{Stmts: []ast.Stmt{setLine(padding, line)}}, line)))
}

func setLine[Node ast.PositionHolder](node Node, line int) Node {
	node.SetLine(line)
	node.SetLastLine(line)
	return node
}
