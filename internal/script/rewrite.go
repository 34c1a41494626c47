package script

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// maxSyntaxDepth bounds the nesting of a script, in which the time of the compiler is quadratic.
const maxSyntaxDepth = 200

// rewriter replaces or refuses the constructs that the library would compile wrongly. See journal/scripts.md.
type rewriter struct {
	// functionCount is the number of function expressions that were visited.
	functionCount int
}

// rewriteTree rewrites node, a part of a syntax tree, after its children.
func (w *rewriter) rewriteTree(node reflect.Value, depth int) (err error) {
	if depth > maxSyntaxDepth {
		return fmt.Errorf("script has more than %d levels of nested blocks and operators", maxSyntaxDepth)
	}
	switch node.Kind() {
	case reflect.Pointer:
		if node.Type() == reflect.TypeFor[*ast.FunctionExpr]() {
			w.functionCount++
		}
		return w.rewriteTree(node.Elem(), depth+1)
	case reflect.Interface:
		functionCount := w.functionCount
		if err = w.rewriteTree(node.Elem(), depth); err == nil {
			err = rewriteNode(node, w.functionCount > functionCount)
		}
	case reflect.Slice:
		for index := 0; index < node.Len() && err == nil; index++ {
			err = w.rewriteTree(node.Index(index), depth)
		}
	case reflect.Struct:
		for index := 0; index < node.NumField() && err == nil; index++ {
			if field := node.Field(index); field.CanInterface() {
				err = w.rewriteTree(field, depth)
			}
		}
	}
	return err
}

// rewriteNode rewrites a statement or an expression. hasFunction says that it contains a function expression.
func rewriteNode(slot reflect.Value, hasFunction bool) error {
	switch node := slot.Interface().(type) {
	case *ast.AssignStmt:
		slot.Set(reflect.ValueOf(splitAssignment(node)))
	case *ast.LocalAssignStmt:
		// The compiler takes "local f = function" for "local function f", unless another expression follows. The parser
		// sets the last line only for the latter.
		if hasFunction && len(node.Exprs) == 1 && node.LastLine() == 0 {
			if _, ok := node.Exprs[0].(*ast.FunctionExpr); ok {
				node.Exprs = append(node.Exprs, setLine(&ast.NilExpr{}, node.Line()))
			}
		}
	case *ast.NumberForStmt:
		if hasFunction {
			node.Stmts = padLoopStart(node.Stmts, node.Line(), true)
		}
	case *ast.GenericForStmt:
		node.Stmts = padLoopStart(node.Stmts, node.Line(), hasFunction)
		slot.Set(reflect.ValueOf(splitIterator(node)))
	case *ast.RepeatStmt:
		node.Stmts = padLoopStart(node.Stmts, node.Line(), hasFunction)
	case *ast.WhileStmt:
		line := node.Line()
		exit := &ast.IfStmt{Condition: node.Condition, Else: []ast.Stmt{setLine(&ast.BreakStmt{}, line)}}
		node.Condition = setLine(&ast.TrueExpr{}, line)
		node.Stmts = padLoopStart(slices.Insert(node.Stmts, 0, ast.Stmt(setLine(exit, line))), line, hasFunction)
	case *ast.GotoStmt:
		return fmt.Errorf("script:%d: Lua 5.1 has no goto", node.Line())
	case *ast.TableExpr:
		return rewriteConstructor(node)
	case *ast.NumberExpr:
		return rewriteNumber(node)
	case *ast.ArithmeticOpExpr:
		// The compiler would compute a remainder of constants, in up to 2,000 iterations, once per enclosing operator.
		if _, isVariable := node.Lhs.(*ast.IdentExpr); node.Operator == "%" && !isVariable {
			line := node.Line()
			node.Lhs = setLine(&ast.LogicalOpExpr{Operator: "and", Lhs: setLine(&ast.TrueExpr{}, line), Rhs: node.Lhs}, line)
		}
	}
	return nil
}

// findAdjustment returns the flag that limits expression to one value, or nil if it always has one.
func findAdjustment(expression ast.Expr) *bool {
	switch expression := expression.(type) {
	case *ast.FuncCallExpr:
		return &expression.AdjustRet
	case *ast.Comma3Expr:
		return &expression.AdjustRet
	}
	return nil
}

func hasMultipleValues(expression ast.Expr) bool {
	isAdjusted := findAdjustment(expression)
	return isAdjusted != nil && !*isAdjusted
}

// rewriteConstructor keeps the compiler from appending the value of a last field "key = f()" to the elements. It
// refuses the fields with which the compiler would overwrite the preceding group of elements.
func rewriteConstructor(table *ast.TableExpr) error {
	elementCount := 0
	for index, field := range table.Fields {
		if isAdjusted := findAdjustment(field.Value); isAdjusted != nil && field.Key != nil {
			*isAdjusted = true
		}
		if field.Key == nil && (index < len(table.Fields)-1 || !hasMultipleValues(field.Value)) {
			elementCount++
		} else if elementCount > 0 && elementCount%lua.FieldsPerFlush == 0 {
			return fmt.Errorf("script:%d: a field with a key, a call or '...' cannot follow exactly %d elements of a table; "+
				"move the field to the start, or put the call in parentheses", table.Line(), elementCount)
		}
	}
	return nil
}

// rewriteNumber replaces a literal that the compiler would take for an octal number or for NaN.
func rewriteNumber(literal *ast.NumberExpr) error {
	text := strings.ToLower(literal.Value)
	if strings.HasPrefix(text, "0x") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return fmt.Errorf("script:%d: malformed number %.32q", literal.Line(), literal.Value)
	}
	if text[0] == '0' || math.IsInf(number, 0) {
		literal.Value = strconv.FormatFloat(number, 'g', -1, 64)
	}
	return nil
}

// splitIterator returns a block that evaluates the three values of the iterator into temporary variables before loop.
// The compiler initializes only as many of them as loop has variables, and overwrites the result of a leading call.
func splitIterator(loop *ast.GenericForStmt) ast.Stmt {
	line := loop.Line()
	declaration := &ast.LocalAssignStmt{Names: []string{"(iterator)", "(state)", "(control)"}, Exprs: loop.Exprs}
	loop.Exprs = nil
	for _, name := range declaration.Names {
		loop.Exprs = append(loop.Exprs, setLine(&ast.IdentExpr{Value: name}, line))
	}
	return setLine(&ast.DoBlockStmt{Stmts: []ast.Stmt{setLine(declaration, line), loop}}, line)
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
//
// With hasFunction, an unreachable function captures a variable of body itself. Only then does a break close the
// upvalues of nested blocks, which would otherwise refer to the variables that reuse their registers.
func padLoopStart(body []ast.Stmt, line int, hasFunction bool) []ast.Stmt {
	const name = "(padding)"
	padding := setLine(&ast.LocalAssignStmt{Names: []string{name}, Exprs: []ast.Expr{setLine(&ast.TrueExpr{}, line)}}, line)
	if !hasFunction {
		return slices.Insert(body, 0, ast.Stmt(setLine(&ast.DoBlockStmt{Stmts: []ast.Stmt{padding}}, line)))
	}
	newReturn := func(value ast.Expr) []ast.Stmt {
		return []ast.Stmt{setLine(&ast.ReturnStmt{Exprs: []ast.Expr{setLine(value, line)}}, line)}
	}
	function := &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: newReturn(&ast.IdentExpr{Value: name})}
	capture := &ast.IfStmt{Condition: setLine(&ast.FalseExpr{}, line), Then: newReturn(function)}
	return slices.Insert(body, 0, ast.Stmt(padding), ast.Stmt(setLine(capture, line)))
}

func setLine[Node ast.PositionHolder](node Node, line int) Node {
	node.SetLine(line)
	node.SetLastLine(line)
	return node
}
