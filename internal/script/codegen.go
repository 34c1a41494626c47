package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// The compiler makes one pass and allocates registers as the reference implementation of Lua 5.1 does, because that
// decides the order of evaluation where the manual leaves it open. The compiler of gopher-lua is not used, because it
// miscompiles valid programs. See journal/scripts.md.

const (
	maxRegisters = 250
	// constantFlag marks an operand as the index of a constant, which is then below it.
	constantFlag = 1 << 8
	// maxOperand is the limit of the operands B and C.
	maxOperand = 1<<9 - 1
	// jumpBias is added to the distance of a jump in the operand Bx.
	jumpBias = 1<<17 - 1
	// noRegister is the operand A of a TESTSET whose destination is not known yet.
	noRegister = 255
	// multipleValues is the count of all values of a call or of "...".
	multipleValues = -1
)

// instruction has the encoding of gopher-lua: the opcode, A, C and B from the highest bit. Bx consists of C and B.
type instruction uint32

func newInstruction(opcode, a, b, c int) instruction {
	return instruction(opcode<<26 | a<<18 | c<<9 | b)
}

func (i instruction) getOpcode() int { return int(i >> 26) }
func (i instruction) getA() int      { return int(i>>18) & 0xff }
func (i instruction) getB() int      { return int(i) & maxOperand }
func (i instruction) getC() int      { return int(i>>9) & maxOperand }

func (i *instruction) setOpcode(opcode int) {
	*i = newInstruction(opcode, i.getA(), i.getB(), i.getC())
}
func (i *instruction) setA(a int) { *i = newInstruction(i.getOpcode(), a, i.getB(), i.getC()) }
func (i *instruction) setB(b int) { *i = newInstruction(i.getOpcode(), i.getA(), b, i.getC()) }
func (i *instruction) setC(c int) { *i = newInstruction(i.getOpcode(), i.getA(), i.getB(), c) }

// expressionKind says where the value of an expression is, and what its index means.
type expressionKind uint8

const (
	// kindVoid is an empty list.
	kindVoid expressionKind = iota
	kindNil
	kindTrue
	kindFalse
	// kindNumber is a number that is not among the constants yet.
	kindNumber
	// kindConstant and kindGlobal have the index of a constant.
	kindConstant
	kindGlobal
	// kindLocal and kindRegister have a register, and kindUpvalue the index of an upvalue.
	kindLocal
	kindRegister
	kindUpvalue
	// kindElement has the register of a table.
	kindElement
	// kindComparison has the address of the jump that is taken if it is true.
	kindComparison
	// kindRelocatable has the address of an instruction whose destination is not set.
	kindRelocatable
	// kindCall and kindVararg have the address of an instruction whose number of values is still 1.
	kindCall
	kindVararg
)

// expression is one whose last instruction may not have been emitted.
type expression struct {
	kind  expressionKind
	index int
	// key is the operand with the key of a kindElement.
	key    int
	number float64
	// trueJumps and falseJumps have the addresses of the jumps that leave an "or" and an "and" early.
	trueJumps, falseJumps []int
}

func (e *expression) hasJumps() bool          { return len(e.trueJumps)+len(e.falseJumps) > 0 }
func (e *expression) isNumber() bool          { return e.kind == kindNumber && !e.hasJumps() }
func (e *expression) hasMultipleValues() bool { return e.kind == kindCall || e.kind == kindVararg }

// emit appends an instruction and returns its address. The operand b may be a Bx.
func (c *compiler) emit(opcode, a, b, operandC int) int {
	c.code = append(c.code, newInstruction(opcode, a, b, operandC))
	c.prototype.DbgSourcePositions = append(c.prototype.DbgSourcePositions, c.previousLine)
	return len(c.code) - 1
}

// setLastLine sets the line that an error of the last instruction names.
func (c *compiler) setLastLine(line int) { c.prototype.DbgSourcePositions[len(c.code)-1] = line }

func (c *compiler) addConstant(value lua.LValue) int {
	index, isFound := c.constantIndexes[value]
	if !isFound {
		if c.constantIndexes == nil {
			c.constantIndexes = map[lua.LValue]int{}
		}
		index = len(c.prototype.Constants)
		c.constantIndexes[value], c.prototype.Constants = index, append(c.prototype.Constants, value)
	}
	return index
}

func (c *compiler) newStringConstant(text string) expression {
	return expression{kind: kindConstant, index: c.addConstant(lua.LString(text))}
}

// requireRegisters makes the frame large enough for count registers beyond the allocated ones.
func (c *compiler) requireRegisters(count int) {
	if c.freeRegister+count >= maxRegisters {
		c.fail("function or expression needs %d registers or more", maxRegisters)
	}
	c.registerCount = max(c.registerCount, c.freeRegister+count)
}

// allocateRegisters returns the first of count registers.
func (c *compiler) allocateRegisters(count int) int {
	c.requireRegisters(count)
	c.freeRegister += count
	return c.freeRegister - count
}

// releaseOperand frees operand if it is a temporary register. Those are allocated and freed as a stack.
func (c *compiler) releaseOperand(operand int) {
	if operand < constantFlag && operand >= len(c.locals) {
		c.freeRegister--
	}
}

func (c *compiler) releaseExpression(e *expression) {
	if e.kind == kindRegister {
		c.releaseOperand(e.index)
	}
}

func (c *compiler) emitJump() int { return c.emit(lua.OP_JMP, 0, 0, 0) }

func (c *compiler) setJumpTarget(jump, target int) {
	c.code[jump] = newInstruction(c.code[jump].getOpcode(), c.code[jump].getA(), target-jump-1+jumpBias, 0)
}

// getJumpCondition returns the test that precedes jump, or jump itself if it is unconditional.
func (c *compiler) getJumpCondition(jump int) *instruction {
	if jump > 0 {
		switch c.code[jump-1].getOpcode() {
		case lua.OP_EQ, lua.OP_LT, lua.OP_LE, lua.OP_TEST, lua.OP_TESTSET:
			return &c.code[jump-1]
		}
	}
	return &c.code[jump]
}

// setJumpDestination makes jump copy the value that it has tested to register, which may be noRegister. It returns false
// if jump has no such value.
func (c *compiler) setJumpDestination(jump, register int) bool {
	condition := c.getJumpCondition(jump)
	switch {
	case condition.getOpcode() != lua.OP_TESTSET:
		return false
	case register == noRegister || register == condition.getB():
		*condition = newInstruction(lua.OP_TEST, condition.getB(), 0, condition.getC())
	default:
		condition.setA(register)
	}
	return true
}

// patchJumps sets the target of jumps, and discards their values.
func (c *compiler) patchJumps(jumps []int, target int) {
	for _, jump := range jumps {
		c.setJumpDestination(jump, noRegister)
		c.setJumpTarget(jump, target)
	}
}

// mergeJumps copies the shorter list, so that a long chain of operators takes linear time.
func mergeJumps(first, second []int) []int {
	if len(first) < len(second) {
		return append(second, first...)
	}
	return append(first, second...)
}

// setValueCount makes a call or "..." yield count values from its register.
func (c *compiler) setValueCount(e *expression, count int) {
	if e.kind == kindCall {
		c.code[e.index].setC(count + 1)
	} else {
		c.code[e.index].setB(count + 1)
	}
}

// readVariable emits the read of e if that is a variable, and limits it to one value.
func (c *compiler) readVariable(e *expression) {
	switch e.kind {
	case kindLocal:
		e.kind = kindRegister
	case kindUpvalue:
		e.kind, e.index = kindRelocatable, c.emit(lua.OP_GETUPVAL, 0, e.index, 0)
	case kindGlobal:
		e.kind, e.index = kindRelocatable, c.emit(lua.OP_GETGLOBAL, 0, e.index, 0)
	case kindElement:
		c.releaseOperand(e.key)
		c.releaseOperand(e.index)
		opcode := lua.OP_GETTABLE
		if c.isStringConstant(e.key) {
			opcode = lua.OP_GETTABLEKS
		}
		e.kind, e.index = kindRelocatable, c.emit(opcode, 0, e.index, e.key)
	case kindCall, kindVararg:
		// VARARG is not relocatable, because the interpreter clears all registers above its values.
		e.kind, e.index = kindRegister, c.code[e.index].getA()
	}
}

func (c *compiler) isStringConstant(operand int) bool {
	return operand >= constantFlag && c.prototype.Constants[operand-constantFlag].Type() == lua.LTString
}

// loadLastValue puts the value that e has if it takes none of its jumps into register.
func (c *compiler) loadLastValue(e *expression, register int) {
	c.readVariable(e)
	switch e.kind {
	case kindNil:
		c.emit(lua.OP_LOADNIL, register, register, 0)
	case kindTrue:
		c.emit(lua.OP_LOADBOOL, register, 1, 0)
	case kindFalse:
		c.emit(lua.OP_LOADBOOL, register, 0, 0)
	case kindNumber:
		c.emit(lua.OP_LOADK, register, c.addConstant(lua.LNumber(e.number)), 0)
	case kindConstant:
		c.emit(lua.OP_LOADK, register, e.index, 0)
	case kindRelocatable:
		c.code[e.index].setA(register)
	case kindRegister:
		if e.index != register {
			c.emit(lua.OP_MOVE, register, e.index, 0)
		}
	default:
		return
	}
	e.kind, e.index = kindRegister, register
}

// consumeLastValue is loadLastValue for any register, which it returns and frees.
func (c *compiler) consumeLastValue(e *expression) int {
	if e.kind != kindRegister {
		c.loadLastValue(e, c.allocateRegisters(1))
	}
	c.releaseExpression(e)
	return e.index
}

// loadRegister completes e, with its value in register.
func (c *compiler) loadRegister(e *expression, register int) {
	c.loadLastValue(e, register)
	if e.kind == kindComparison {
		e.trueJumps = append(e.trueJumps, e.index)
	}
	// A jump either copies its value and goes to the end, or goes to an instruction that loads its boolean.
	var endJumps []int
	var booleanJumps [2][]int
	for boolean, jumps := range [][]int{e.falseJumps, e.trueJumps} {
		for _, jump := range jumps {
			if c.setJumpDestination(jump, register) {
				endJumps = append(endJumps, jump)
			} else {
				booleanJumps[boolean] = append(booleanJumps[boolean], jump)
			}
		}
	}
	if len(booleanJumps[0])+len(booleanJumps[1]) > 0 {
		if e.kind != kindComparison {
			endJumps = append(endJumps, c.emitJump())
		}
		c.patchJumps(booleanJumps[0], c.emit(lua.OP_LOADBOOL, register, 0, 1))
		c.patchJumps(booleanJumps[1], c.emit(lua.OP_LOADBOOL, register, 1, 0))
	}
	for _, jump := range endJumps {
		c.setJumpTarget(jump, len(c.code))
	}
	*e = expression{kind: kindRegister, index: register}
}

// loadNextRegister completes e in a new register.
func (c *compiler) loadNextRegister(e *expression) {
	c.readVariable(e)
	c.releaseExpression(e)
	c.loadRegister(e, c.allocateRegisters(1))
}

// loadAnyRegister completes e and returns its register. It does not copy a local variable.
func (c *compiler) loadAnyRegister(e *expression) int {
	if c.readVariable(e); e.kind != kindRegister || e.hasJumps() {
		c.loadNextRegister(e)
	}
	return e.index
}

// loadOperand completes e and returns the operand that names its register or its constant.
func (c *compiler) loadOperand(e *expression) int {
	if !e.hasJumps() && len(c.prototype.Constants) < constantFlag {
		switch e.kind {
		case kindNil:
			*e = expression{kind: kindConstant, index: c.addConstant(lua.LNil)}
		case kindTrue, kindFalse:
			*e = expression{kind: kindConstant, index: c.addConstant(lua.LBool(e.kind == kindTrue))}
		case kindNumber:
			*e = expression{kind: kindConstant, index: c.addConstant(lua.LNumber(e.number))}
		}
	}
	if !e.hasJumps() && e.kind == kindConstant && e.index < constantFlag {
		return e.index | constantFlag
	}
	return c.loadAnyRegister(e)
}

func (c *compiler) emitStore(target, value *expression) {
	switch target.kind {
	case kindLocal:
		c.readVariable(value)
		c.releaseExpression(value)
		c.loadRegister(value, target.index)
		return
	case kindUpvalue:
		c.emit(lua.OP_SETUPVAL, c.loadAnyRegister(value), target.index, 0)
	case kindGlobal:
		c.emit(lua.OP_SETGLOBAL, c.loadAnyRegister(value), target.index, 0)
	default:
		opcode := lua.OP_SETTABLE
		if c.isStringConstant(target.key) {
			opcode = lua.OP_SETTABLEKS
		}
		c.emit(opcode, target.index, target.key, c.loadOperand(value))
	}
	c.releaseExpression(value)
}

func (c *compiler) negateComparison(e *expression) {
	condition := c.getJumpCondition(e.index)
	condition.setA(1 - condition.getA())
}

// emitBranch emits a jump that is taken if the truth of e is exitsIfTrue, and adds it to the jumps of e. The opposite
// jumps of e continue after it.
func (c *compiler) emitBranch(e *expression, exitsIfTrue bool) {
	exits, others, condition := &e.falseJumps, &e.trueJumps, 0
	if exitsIfTrue {
		exits, others, condition = others, exits, 1
	}
	c.readVariable(e)
	switch isTrue, isConstant := e.getConstantTruth(); {
	case isConstant && isTrue != exitsIfTrue:
	case e.kind == kindComparison:
		if !exitsIfTrue {
			c.negateComparison(e)
		}
		*exits = append(*exits, e.index)
	case e.kind == kindRelocatable && c.code[e.index].getOpcode() == lua.OP_NOT:
		c.code[e.index] = newInstruction(lua.OP_TEST, c.code[e.index].getB(), 0, 1-condition)
		*exits = append(*exits, c.emitJump())
	default:
		c.emit(lua.OP_TESTSET, noRegister, c.consumeLastValue(e), condition)
		*exits = append(*exits, c.emitJump())
	}
	c.patchJumps(*others, len(c.code))
	*others = nil
}

func (e *expression) getConstantTruth() (isTrue, isConstant bool) {
	isTrue = e.kind == kindTrue || e.kind == kindNumber || e.kind == kindConstant
	return isTrue, isTrue || e.kind == kindNil || e.kind == kindFalse
}

func (c *compiler) emitNot(e *expression) {
	c.readVariable(e)
	switch isTrue, isConstant := e.getConstantTruth(); {
	case isTrue:
		e.kind = kindFalse
	case isConstant:
		e.kind = kindTrue
	case e.kind == kindComparison:
		c.negateComparison(e)
	default:
		register := c.consumeLastValue(e)
		e.kind, e.index = kindRelocatable, c.emit(lua.OP_NOT, 0, register, 0)
	}
	e.trueJumps, e.falseJumps = e.falseJumps, e.trueJumps
	for _, jumps := range [][]int{e.trueJumps, e.falseJumps} {
		for _, jump := range jumps {
			c.setJumpDestination(jump, noRegister)
		}
	}
}

func (c *compiler) emitUnary(operator string, e *expression) {
	switch {
	case operator == "not":
		c.emitNot(e)
	case operator == "-" && e.isNumber():
		e.number = -e.number
	default:
		register, opcode := c.loadAnyRegister(e), lua.OP_LEN
		c.releaseExpression(e)
		if operator == "-" {
			opcode = lua.OP_UNM
			c.emitArithmeticPrefix()
		}
		e.kind, e.index = kindRelocatable, c.emit(opcode, 0, register, 0)
	}
}

// emitArithmeticPrefix makes Runtime.executeArithmetic execute the next instruction in place of the interpreter.
func (c *compiler) emitArithmeticPrefix() { c.emit(lua.OP_NOP, 0, 0, 0) }

// prepareLeftOperand precedes the code of the right operand of operator.
func (c *compiler) prepareLeftOperand(operator *binaryOperator, left *expression) {
	switch {
	case operator.opcode == lua.OP_TESTSET:
		c.emitBranch(left, operator.isInverted)
	case operator.opcode == lua.OP_CONCAT:
		c.loadNextRegister(left)
	case !operator.isArithmetic() || !left.isNumber():
		c.loadOperand(left)
	}
}

// emitBinary replaces left by the result of operator.
func (c *compiler) emitBinary(operator *binaryOperator, left, right *expression) {
	c.readVariable(right)
	switch opcode := operator.opcode; {
	case opcode == lua.OP_TESTSET:
		right.trueJumps = mergeJumps(right.trueJumps, left.trueJumps)
		right.falseJumps = mergeJumps(right.falseJumps, left.falseJumps)
		*left = *right
	case opcode == lua.OP_CONCAT:
		if right.kind == kindRelocatable && !right.hasJumps() && c.code[right.index].getOpcode() == lua.OP_CONCAT {
			c.code[right.index].setB(left.index)
		} else {
			c.loadNextRegister(right)
			c.releaseExpression(right)
			right.kind, right.index = kindRelocatable, c.emit(opcode, 0, left.index, right.index)
		}
		c.releaseExpression(left)
		*left = *right
	case operator.isArithmetic():
		c.emitArithmetic(opcode, left, right)
	default:
		first, second, expected := c.loadOperand(left), c.loadOperand(right), 1
		c.releaseExpression(right)
		c.releaseExpression(left)
		if operator.isInverted && opcode == lua.OP_EQ {
			expected = 0
		} else if operator.isInverted {
			first, second = second, first
		}
		c.emit(opcode, expected, first, second)
		*left = expression{kind: kindComparison, index: c.emitJump()}
	}
}

func (c *compiler) emitArithmetic(opcode int, left, right *expression) {
	if left.isNumber() && right.isNumber() && (right.number != 0 || opcode != lua.OP_DIV) {
		if result := computeArithmetic(opcode, left.number, right.number); !math.IsNaN(result) {
			left.number = result
			return
		}
	}
	second, first := c.loadOperand(right), c.loadOperand(left)
	c.releaseExpression(right)
	c.releaseExpression(left)
	c.emitArithmeticPrefix()
	*left = expression{kind: kindRelocatable, index: c.emit(opcode, 0, first, second)}
}

// binaryOperator describes an infix operator. The opcode of "and" and "or" is TESTSET.
type binaryOperator struct {
	opcode int
	// leftPriority is above rightPriority if the operator is right-associative.
	leftPriority, rightPriority int
	// isInverted distinguishes "or" from "and", "~=" from "==", ">" from "<" and ">=" from "<=".
	isInverted bool
}

const unaryPriority = 7

var binaryOperators = map[string]*binaryOperator{
	"or": {lua.OP_TESTSET, 1, 1, true}, "and": {lua.OP_TESTSET, 2, 2, false},
	"==": {lua.OP_EQ, 3, 3, false}, "<": {lua.OP_LT, 3, 3, false}, "<=": {lua.OP_LE, 3, 3, false},
	"~=": {lua.OP_EQ, 3, 3, true}, ">": {lua.OP_LT, 3, 3, true}, ">=": {lua.OP_LE, 3, 3, true},
	"..": {lua.OP_CONCAT, 4, 3, false},
	"+":  {lua.OP_ADD, 5, 5, false}, "-": {lua.OP_SUB, 5, 5, false},
	"*": {lua.OP_MUL, 6, 6, false}, "/": {lua.OP_DIV, 6, 6, false}, "%": {lua.OP_MOD, 6, 6, false},
	"^": {lua.OP_POW, 8, 7, false},
}

func (o *binaryOperator) isArithmetic() bool { return o.opcode >= lua.OP_ADD && o.opcode <= lua.OP_POW }
