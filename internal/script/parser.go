package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// The limits of Lua 5.1. The first two apply to each function.
const (
	maxLocals      = 200
	maxUpvalues    = 60
	maxSyntaxDepth = 200
)

// variable is a local variable.
type variable struct {
	name     string
	owner    *functionState
	register int
	// block is nil for the outermost scope of owner, whose variables are closed when it returns.
	block *block
	// shadowed is the variable that has name outside the scope of this one.
	shadowed *variable
	isUsed   bool
}

type block struct {
	parent *block
	// localCount is the number of local variables outside the block.
	localCount  int
	isLoop      bool
	hasUpvalues bool
	breakJumps  []int
}

// functionState belongs to a function that is being compiled.
type functionState struct {
	parent          *functionState
	prototype       *lua.FunctionProto
	code            []instruction
	constantIndexes map[lua.LValue]int
	// locals has the variables in scope, each at the index of its register.
	locals, upvalues            []*variable
	block                       *block
	freeRegister, registerCount int
	usesVarargs                 bool
}

// compiler parses a source and emits its instructions.
type compiler struct {
	lexer lexer
	// token is the first that has not been consumed, and previousLine is the line of the one before it.
	token        token
	previousLine int
	depth        int
	// variables has the innermost variable in scope for each name.
	variables map[string]*variable
	// isWrapped says that the first function is the main chunk of a script from WrapForRedis.
	isWrapped bool
	*functionState
}

func (c *compiler) fail(format string, arguments ...any) {
	c.lexer.failAt(c.token.line, c.token.start, c.token.end, format, arguments...)
}

func (c *compiler) advanceToken() { c.previousLine, c.token = c.token.line, c.lexer.readToken() }

// acceptToken consumes the next token if it has kind.
func (c *compiler) acceptToken(kind string) bool {
	if c.token.kind != kind {
		return false
	}
	c.advanceToken()
	return true
}

func (c *compiler) expectToken(kind string) {
	if !c.acceptToken(kind) {
		c.fail("expected '%s'", kind)
	}
}

func (c *compiler) expectName() string {
	name := c.token.text
	c.expectToken(tokenName)
	return name
}

func (c *compiler) increaseDepth() {
	if c.depth++; c.depth > maxSyntaxDepth {
		c.fail("script has more than %d levels of nested blocks and operators", maxSyntaxDepth)
	}
}

// declareLocals brings variables into scope, whose values are in the registers above the other variables.
func (c *compiler) declareLocals(names ...string) {
	if len(c.locals)+len(names) > maxLocals {
		c.fail("function has more than %d local variables", maxLocals)
	}
	for _, name := range names {
		v := &variable{name: name, owner: c.functionState, register: len(c.locals), block: c.block, shadowed: c.variables[name]}
		c.locals, c.variables[name] = append(c.locals, v), v
	}
}

// removeLocals ends the scope of all variables but the first remainingCount.
func (c *compiler) removeLocals(remainingCount int) {
	for _, v := range slices.Backward(c.locals[remainingCount:]) {
		c.variables[v.name] = v.shadowed
	}
	c.locals, c.freeRegister = c.locals[:remainingCount], remainingCount
}

func (c *compiler) resolveName(name string) expression {
	v := c.variables[name]
	if v == nil {
		return expression{kind: kindGlobal, index: c.addConstant(lua.LString(name))}
	}
	v.isUsed = true
	return c.resolveVariable(v)
}

// resolveVariable makes v an upvalue of the current function unless it belongs to that.
func (c *compiler) resolveVariable(v *variable) expression {
	if v.owner == c.functionState {
		return expression{kind: kindLocal, index: v.register}
	}
	index := slices.Index(c.upvalues, v)
	if index < 0 {
		if index, c.upvalues = len(c.upvalues), append(c.upvalues, v); index == maxUpvalues {
			c.fail("function has more than %d upvalues", maxUpvalues)
		}
		if v.block != nil {
			v.block.hasUpvalues = true
		}
	}
	return expression{kind: kindUpvalue, index: index}
}

func (c *compiler) enterBlock(isLoop bool) {
	c.block = &block{parent: c.block, localCount: len(c.locals), isLoop: isLoop}
}

func (c *compiler) leaveBlock() {
	b := c.block
	c.block = b.parent
	c.removeLocals(b.localCount)
	if b.hasUpvalues {
		c.emit(lua.OP_CLOSE, b.localCount, 0, 0)
	}
	c.patchJumps(b.breakJumps, len(c.code))
}

func (c *compiler) enterFunction() {
	c.functionState = &functionState{
		parent: c.functionState, prototype: &lua.FunctionProto{SourceName: chunkName, LineDefined: c.previousLine},
	}
}

func (c *compiler) leaveFunction() *functionState {
	c.emit(lua.OP_RETURN, 0, 1, 0)
	c.removeLocals(0)
	f, p := c.functionState, c.prototype
	// A tail call of the interpreter drops the last register of the callee, and a call of a vararg function sets the one
	// after the parameters.
	p.NumUsedRegisters, p.NumUpvalues = uint8(max(f.registerCount, int(p.NumParameters)+1)+1), uint8(len(f.upvalues))
	p.Code = make([]uint32, len(f.code))
	for address, encoded := range f.code {
		p.Code[address] = uint32(encoded)
	}
	names := make([]string, len(p.Constants))
	for index, constant := range p.Constants {
		name, _ := constant.(lua.LString)
		names[index] = string(name)
	}
	setStringConstants(p, names)
	c.functionState = f.parent
	return f
}

func (c *compiler) parseChunk() *lua.FunctionProto {
	c.enterFunction()
	c.prototype.IsVarArg = lua.VarArgIsVarArg
	c.advanceToken()
	c.parseStatements()
	c.expectToken(tokenEOF)
	return c.leaveFunction().prototype
}

// parseFunction parses the parameters and the body of a function.
func (c *compiler) parseFunction(isMethod bool) expression {
	c.enterFunction()
	p := c.prototype
	if isMethod {
		c.declareLocals("self")
	}
	c.expectToken("(")
	for hasParameter := c.token.kind != ")"; hasParameter; hasParameter = c.acceptToken(",") {
		if c.acceptToken("...") {
			p.IsVarArg = lua.VarArgIsVarArg
			break
		}
		c.declareLocals(c.expectName())
	}
	c.expectToken(")")
	p.NumParameters = uint8(len(c.locals))
	// As in Lua 5.0, the variable arg has the further arguments, unless the function uses "...".
	hasArgTable := p.IsVarArg != 0 && !c.isWrapped
	if c.isWrapped = false; hasArgTable {
		c.declareLocals("arg")
	}
	c.allocateRegisters(len(c.locals))
	c.parseStatements()
	c.expectToken("end")
	if hasArgTable && !c.usesVarargs && c.locals[p.NumParameters].isUsed {
		p.IsVarArg |= lua.VarArgHasArg | lua.VarArgNeedsArg
	}
	upvalues := c.leaveFunction().upvalues

	address := c.emit(lua.OP_CLOSURE, 0, len(c.prototype.FunctionPrototypes), 0)
	c.prototype.FunctionPrototypes = append(c.prototype.FunctionPrototypes, p)
	for _, v := range upvalues {
		if source := c.resolveVariable(v); source.kind == kindLocal {
			c.emit(lua.OP_MOVE, 0, source.index, 0)
		} else {
			c.emit(lua.OP_GETUPVAL, 0, source.index, 0)
		}
	}
	return expression{kind: kindRelocatable, index: address}
}

func (c *compiler) parseExpression() expression { return c.parseOperators(0) }

// parseOperators parses an expression up to the first operator whose priority is at most minPriority.
func (c *compiler) parseOperators(minPriority int) (e expression) {
	c.increaseDepth()
	if operator := c.token.kind; operator == "not" || operator == "-" || operator == "#" {
		c.advanceToken()
		e = c.parseOperators(unaryPriority)
		c.emitUnary(operator, &e)
	} else {
		e = c.parseOperand()
	}
	for {
		operator := binaryOperators[c.token.kind]
		if operator == nil || operator.leftPriority <= minPriority {
			c.depth--
			return e
		}
		c.advanceToken()
		c.prepareLeftOperand(operator, &e)
		right := c.parseOperators(operator.rightPriority)
		c.emitBinary(operator, &e, &right)
	}
}

func (c *compiler) parseOperand() (e expression) {
	switch c.token.kind {
	case tokenNumber:
		e = expression{kind: kindNumber, number: c.token.number}
	case tokenString:
		e = c.newStringConstant(c.token.text)
	case "nil":
		e.kind = kindNil
	case "true":
		e.kind = kindTrue
	case "false":
		e.kind = kindFalse
	case "...":
		if c.usesVarargs = true; c.prototype.IsVarArg == 0 {
			c.fail("cannot use '...' outside a vararg function")
		}
		e = expression{kind: kindVararg, index: c.emit(lua.OP_VARARG, c.allocateRegisters(1), 2, 0)}
	case "{":
		return c.parseConstructor()
	case "function":
		c.advanceToken()
		return c.parseFunction(false)
	default:
		return c.parseSuffixedExpression()
	}
	c.advanceToken()
	return e
}

// parseSuffixedExpression parses a name or an expression in parentheses, with its fields, indexes and calls.
func (c *compiler) parseSuffixedExpression() (e expression) {
	switch {
	case c.token.kind == tokenName:
		e = c.resolveName(c.expectName())
	case c.acceptToken("("):
		e = c.parseExpression()
		c.expectToken(")")
		c.readVariable(&e)
	default:
		c.fail("unexpected symbol")
	}
	for {
		switch c.token.kind {
		case ".":
			c.parseField(&e)
		case "[":
			table := c.loadAnyRegister(&e)
			e = expression{kind: kindElement, index: table, key: c.parseIndex()}
		case ":":
			c.advanceToken()
			name := c.newStringConstant(c.expectName())
			object := c.loadAnyRegister(&e)
			c.releaseExpression(&e)
			function := c.allocateRegisters(2)
			c.emit(lua.OP_SELF, function, object, c.loadOperand(&name))
			c.releaseExpression(&name)
			e = c.parseArguments(function)
		case "(", "{", tokenString:
			c.loadNextRegister(&e)
			e = c.parseArguments(e.index)
		default:
			return e
		}
	}
}

// parseField parses a separator and a name, and replaces table by that field.
func (c *compiler) parseField(table *expression) {
	register := c.loadAnyRegister(table)
	c.advanceToken()
	name := c.newStringConstant(c.expectName())
	*table = expression{kind: kindElement, index: register, key: c.loadOperand(&name)}
}

// parseIndex parses a key in brackets, and returns its operand.
func (c *compiler) parseIndex() int {
	c.advanceToken()
	key := c.parseExpression()
	operand := c.loadOperand(&key)
	c.expectToken("]")
	return operand
}

// parseArguments returns the call of the value in the register function.
func (c *compiler) parseArguments(function int) expression {
	var last expression
	line := c.token.line
	switch c.token.kind {
	case "(":
		if line != c.previousLine {
			c.fail("a '(' at the start of a line is ambiguous between a call and a new statement")
		}
		if c.advanceToken(); c.token.kind != ")" {
			last, _ = c.parseExpressionList()
		}
		c.expectToken(")")
	case "{", tokenString:
		last = c.parseOperand()
	default:
		c.fail("expected function arguments")
	}
	count := c.completeList(&last, function+1)
	address := c.emit(lua.OP_CALL, function, count+1, 2)
	c.setLastLine(line)
	c.freeRegister = function + 1
	return expression{kind: kindCall, index: address}
}

// parseExpressionList loads all expressions but the last into consecutive registers.
func (c *compiler) parseExpressionList() (last expression, count int) {
	for last, count = c.parseExpression(), 1; c.acceptToken(","); count++ {
		c.loadNextRegister(&last)
		last = c.parseExpression()
	}
	return last, count
}

// completeList loads all values of last, and returns the length of the list from the register first, or multipleValues.
func (c *compiler) completeList(last *expression, first int) int {
	if last.hasMultipleValues() {
		c.setValueCount(last, multipleValues)
		return multipleValues
	}
	if last.kind != kindVoid {
		c.loadNextRegister(last)
	}
	return c.freeRegister - first
}

// adjustList completes a list of count expressions, so that the next expectedCount registers have its values.
func (c *compiler) adjustList(last *expression, count, expectedCount int) {
	missingCount := expectedCount - count
	if last.hasMultipleValues() {
		c.allocateRegisters(missingCount)
		c.setValueCount(last, max(missingCount+1, 0))
		return
	}
	if last.kind != kindVoid {
		c.loadNextRegister(last)
	}
	if first := c.allocateRegisters(missingCount); missingCount > 0 {
		c.emit(lua.OP_LOADNIL, first, c.freeRegister-1, 0)
	}
}

func (c *compiler) parseConstructor() expression {
	table := c.allocateRegisters(1)
	address := c.emit(lua.OP_NEWTABLE, table, 0, 0)
	// last is the element that has not been loaded. storedCount of the elementCount elements are in the table.
	var last expression
	elementCount, storedCount, keyCount := 0, 0, 0
	storeElements := func() {
		c.emit(lua.OP_SETLIST, table, max(c.completeList(&last, table+1), 0), storedCount/lua.FieldsPerFlush+1)
		c.freeRegister, storedCount = table+1, elementCount
	}
	for c.advanceToken(); c.token.kind != "}"; {
		if last.kind != kindVoid {
			c.loadNextRegister(&last)
			if last = (expression{}); elementCount-storedCount == lua.FieldsPerFlush {
				storeElements()
			}
		}
		if c.parseKeyedField(table) {
			keyCount++
		} else if last, elementCount = c.parseExpression(), elementCount+1; elementCount > maxOperand*lua.FieldsPerFlush {
			c.fail("table constructor has more than %d elements", maxOperand*lua.FieldsPerFlush)
		}
		if !c.acceptToken(",") && !c.acceptToken(";") {
			break
		}
	}
	c.expectToken("}")
	if elementCount > storedCount {
		storeElements()
	}
	c.code[address] = newInstruction(lua.OP_NEWTABLE, table, min(elementCount, maxOperand), min(keyCount, maxOperand))
	return expression{kind: kindRegister, index: table}
}

// parseKeyedField parses "name = value" or "[key] = value" if one follows, and stores it in the register table.
func (c *compiler) parseKeyedField(table int) bool {
	freeRegister, target := c.freeRegister, expression{kind: kindElement, index: table}
	switch lookahead := c.lexer; {
	case c.token.kind == "[":
		target.key = c.parseIndex()
	case c.token.kind == tokenName && lookahead.readToken().kind == "=":
		name := c.newStringConstant(c.expectName())
		target.key = c.loadOperand(&name)
	default:
		return false
	}
	c.expectToken("=")
	value := c.parseExpression()
	c.emitStore(&target, &value)
	c.freeRegister = freeRegister
	return true
}

func (c *compiler) isAtBlockEnd() bool {
	switch c.token.kind {
	case "else", "elseif", "end", "until", tokenEOF:
		return true
	}
	return false
}

func (c *compiler) parseStatements() {
	c.increaseDepth()
	for isLast := false; !isLast && !c.isAtBlockEnd(); {
		isLast = c.token.kind == "return" || c.token.kind == "break"
		c.parseStatement()
		c.acceptToken(";")
		c.freeRegister = len(c.locals)
	}
	c.depth--
}

func (c *compiler) parseBlock() {
	c.enterBlock(false)
	c.parseStatements()
	c.leaveBlock()
}

func (c *compiler) parseStatement() {
	switch {
	case c.acceptToken("local"):
		c.parseLocal()
	case c.acceptToken("if"):
		c.parseIf()
	case c.acceptToken("return"):
		c.parseReturn()
	case c.acceptToken("for"):
		c.parseFor()
	case c.acceptToken("while"):
		c.parseWhile()
	case c.acceptToken("repeat"):
		c.parseRepeat()
	case c.acceptToken("break"):
		c.emitBreak()
	case c.acceptToken("do"):
		c.parseBlock()
		c.expectToken("end")
	case c.acceptToken("function"):
		c.parseFunctionStatement()
	default:
		if e := c.parseSuffixedExpression(); e.kind == kindCall {
			c.setValueCount(&e, 0)
		} else {
			c.parseAssignment(e)
		}
	}
}

func (c *compiler) parseNames() []string {
	names := []string{c.expectName()}
	for c.acceptToken(",") {
		names = append(names, c.expectName())
	}
	return names
}

func (c *compiler) parseLocal() {
	if c.acceptToken("function") {
		c.declareLocals(c.expectName())
		register := c.allocateRegisters(1)
		function := c.parseFunction(false)
		c.loadRegister(&function, register)
		return
	}
	names, last, count := c.parseNames(), expression{}, 0
	if c.acceptToken("=") {
		last, count = c.parseExpressionList()
	}
	c.adjustList(&last, count, len(names))
	c.declareLocals(names...)
}

func (c *compiler) parseFunctionStatement() {
	line, target := c.previousLine, c.resolveName(c.expectName())
	for c.token.kind == "." {
		c.parseField(&target)
	}
	isMethod := c.token.kind == ":"
	if isMethod {
		c.parseField(&target)
	}
	function := c.parseFunction(isMethod)
	c.emitStore(&target, &function)
	c.setLastLine(line)
}

// parseAssignment parses the rest of an assignment after its first target.
func (c *compiler) parseAssignment(target expression) {
	var targets []expression
	for ; ; target = c.parseSuffixedExpression() {
		switch target.kind {
		case kindLocal:
			c.preserveOperand(targets, target.index)
		case kindUpvalue, kindGlobal, kindElement:
		default:
			c.fail("expected a variable or a call")
		}
		if targets = append(targets, target); len(targets) > maxLocals {
			c.fail("assignment has more than %d variables", maxLocals)
		}
		if !c.acceptToken(",") {
			break
		}
	}
	c.expectToken("=")
	last, count := c.parseExpressionList()
	if count == len(targets) {
		c.emitStore(&targets[count-1], &last)
		targets = targets[:count-1]
	} else {
		c.adjustList(&last, count, len(targets))
	}
	// The values are stored from right to left, and each store frees the register of its value.
	for _, target := range slices.Backward(targets) {
		c.emitStore(&target, &expression{kind: kindRegister, index: c.freeRegister - 1})
	}
}

// preserveOperand gives the elements among targets a copy of the local variable in register, which is assigned first.
func (c *compiler) preserveOperand(targets []expression, register int) {
	isUsed := false
	for index := range targets {
		if target := &targets[index]; target.kind == kindElement {
			if target.index == register {
				target.index, isUsed = c.freeRegister, true
			}
			if target.key == register {
				target.key, isUsed = c.freeRegister, true
			}
		}
	}
	if isUsed {
		c.emit(lua.OP_MOVE, c.allocateRegisters(1), register, 0)
	}
}

func (c *compiler) parseReturn() {
	if c.isAtBlockEnd() || c.token.kind == ";" {
		c.emit(lua.OP_RETURN, 0, 1, 0)
		return
	}
	last, count := c.parseExpressionList()
	if count == 1 && !last.hasMultipleValues() {
		c.emit(lua.OP_RETURN, c.loadAnyRegister(&last), 2, 0)
		return
	}
	if count == 1 && last.kind == kindCall {
		c.code[last.index].setOpcode(lua.OP_TAILCALL)
	}
	c.emit(lua.OP_RETURN, len(c.locals), c.completeList(&last, len(c.locals))+1, 0)
}

// parseCondition returns the jumps that are taken if the condition is false.
func (c *compiler) parseCondition() []int {
	condition := c.parseExpression()
	c.emitBranch(&condition, false)
	return condition.falseJumps
}

func (c *compiler) parseIf() {
	var endJumps []int
	for hasBranch := true; hasBranch; hasBranch = c.acceptToken("elseif") {
		falseJumps := c.parseCondition()
		c.expectToken("then")
		if c.parseBlock(); c.token.kind != "end" {
			endJumps = append(endJumps, c.emitJump())
		}
		c.patchJumps(falseJumps, len(c.code))
	}
	if c.acceptToken("else") {
		c.parseBlock()
	}
	c.expectToken("end")
	c.patchJumps(endJumps, len(c.code))
}

func (c *compiler) emitBreak() {
	loop, hasUpvalues := c.block, false
	for ; loop != nil && !loop.isLoop; loop = loop.parent {
		hasUpvalues = hasUpvalues || loop.hasUpvalues
	}
	if loop == nil {
		c.fail("no loop to break")
		return
	}
	if hasUpvalues {
		c.emit(lua.OP_CLOSE, loop.localCount, 0, 0)
	}
	loop.breakJumps = append(loop.breakJumps, c.emitJump())
}

func (c *compiler) parseWhile() {
	start := len(c.code)
	c.enterBlock(true)
	c.block.breakJumps = c.parseCondition()
	c.expectToken("do")
	c.parseBlock()
	c.setJumpTarget(c.emitJump(), start)
	c.expectToken("end")
	c.leaveBlock()
}

func (c *compiler) parseRepeat() {
	start := len(c.code)
	c.enterBlock(true)
	c.enterBlock(false)
	c.parseStatements()
	c.expectToken("until")
	// The condition sees the variables of the body, so both of its exits have to close them.
	repeatJumps := c.parseCondition()
	if c.block.hasUpvalues {
		c.emitBreak()
		c.patchJumps(repeatJumps, len(c.code))
		c.leaveBlock()
		repeatJumps = []int{c.emitJump()}
	} else {
		c.leaveBlock()
	}
	c.patchJumps(repeatJumps, start)
	c.leaveBlock()
}

// parseFor parses either kind of loop. Each has three hidden variables before the declared ones.
func (c *compiler) parseFor() {
	c.enterBlock(true)
	base, line, names := c.freeRegister, c.previousLine, c.parseNames()
	isNumeric := len(names) == 1 && c.acceptToken("=")
	if isNumeric {
		c.parseRange()
	} else {
		c.expectToken("in")
		last, count := c.parseExpressionList()
		c.adjustList(&last, count, 3)
		// TFORLOOP copies the hidden variables for its call.
		c.requireRegisters(3)
	}
	c.declareLocals("(hidden)", "(hidden)", "(hidden)")
	c.expectToken("do")
	entry := c.emitJump()
	if isNumeric {
		c.code[entry] = newInstruction(lua.OP_FORPREP, base, 0, 0)
	}
	c.enterBlock(false)
	c.declareLocals(names...)
	c.allocateRegisters(len(names))
	c.parseStatements()
	c.leaveBlock()
	c.setJumpTarget(entry, len(c.code))
	if isNumeric {
		c.setJumpTarget(c.emit(lua.OP_FORLOOP, base, 0, 0), entry+1)
		c.setLastLine(line)
	} else {
		c.emit(lua.OP_TFORLOOP, base, 0, len(names))
		c.setLastLine(line)
		c.setJumpTarget(c.emitJump(), entry+1)
	}
	c.expectToken("end")
	c.leaveBlock()
}

// parseRange loads the start, the limit and the step of a numeric loop.
func (c *compiler) parseRange() {
	start := c.parseExpression()
	c.loadNextRegister(&start)
	c.expectToken(",")
	limit := c.parseExpression()
	c.loadNextRegister(&limit)
	step := expression{kind: kindNumber, number: 1}
	if c.acceptToken(",") {
		step = c.parseExpression()
	}
	c.loadNextRegister(&step)
}
