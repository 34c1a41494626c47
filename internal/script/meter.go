package script

import (
	"context"
	"math"

	lua "github.com/yuin/gopher-lua"
)

// Costs in steps. BenchmarkLimits shows the time and the memory of a call that spends MaxSteps on each kind of work.
const (
	callSteps = 40
	// functionSteps is the cost of a function call, and conversionSteps that of one between a number and a string.
	functionSteps   = 6
	conversionSteps = 12
	// powerSteps is the cost of the operator ^ if it needs a logarithm, and largeAngleSteps that of reducing an angle above
	// maxSmallAngle. The steps of its call pay for a logarithm or a sine in the library.
	powerSteps      = 8
	largeAngleSteps = 200
	// elementSteps is the cost of a new array element or string, and hashEntrySteps that of any other table entry.
	elementSteps   = 5
	hashEntrySteps = 40
	// tableSteps is the cost of a table. Its first array element and its first other entry each allocate room for 32.
	tableSteps      = 10
	firstArraySteps = 20
	firstHashSteps  = 100
	// valuesPerStep is the number of stack values that are copied, or of nil elements that are skipped, in one step.
	valuesPerStep = 2
	// copiedBytesPerStep applies to bytes that are copied or hashed, and scannedBytesPerStep to those that are
	// processed one by one. storedBytesPerStep applies to writes and results, which every store receives.
	copiedBytesPerStep  = 32
	scannedBytesPerStep = 4
	storedBytesPerStep  = 8
)

// meter is the work that remains for a call.
type meter struct {
	remainingSteps int
	// upvalueCount is an upper bound of the open upvalues, whose list the interpreter walks to open or close one.
	upvalueCount int
}

// charge ends the call unless it has steps left.
func (r *Runtime) charge(steps int) {
	if steps > r.remainingSteps {
		r.haltAtLimit()
	}
	r.remainingSteps -= steps
}

func (r *Runtime) haltAtLimit() {
	if r.call.StepLimit < MaxSteps {
		r.halt(StatusInterrupted)
	}
	r.fail("script exceeds the limit of %d steps", MaxSteps)
}

// instructionHook is a context whose Done the interpreter calls before each instruction.
type instructionHook struct {
	context.Context
	runtime *Runtime
}

// Done charges for the next instruction.
func (h *instructionHook) Done() <-chan struct{} {
	r := h.runtime
	current := getFrame(r.state)
	instruction := current.getInstruction()
	steps := 1
	if opcode := instruction >> 26; variableCostOpcodes>>opcode&1 != 0 {
		steps += r.getExtraSteps(current, instruction)
	}
	r.charge(steps)
	return nil
}

// variableCostOpcodes has a bit for each opcode that getExtraSteps handles.
const variableCostOpcodes uint64 = 1<<lua.OP_NOP | 1<<lua.OP_LOADNIL | 1<<lua.OP_GETGLOBAL | 1<<lua.OP_SETGLOBAL |
	1<<lua.OP_GETTABLE | 1<<lua.OP_GETTABLEKS | 1<<lua.OP_SELF | 1<<lua.OP_SETTABLE | 1<<lua.OP_SETTABLEKS |
	1<<lua.OP_NEWTABLE | 1<<lua.OP_SETLIST | 1<<lua.OP_LEN | 1<<lua.OP_CONCAT |
	1<<lua.OP_EQ | 1<<lua.OP_LT | 1<<lua.OP_LE | 1<<lua.OP_CALL | 1<<lua.OP_TAILCALL | 1<<lua.OP_RETURN |
	1<<lua.OP_TFORLOOP | 1<<lua.OP_CLOSE | 1<<lua.OP_CLOSURE | 1<<lua.OP_VARARG | 1<<lua.OP_FORPREP

// getExtraSteps returns the cost of instruction beyond one step. It ends the call if instruction is not allowed, and
// converts the operands that the interpreter would not convert as Lua does.
func (r *Runtime) getExtraSteps(current frame, instruction uint32) int {
	a, b, c := int(instruction>>18)&0xff, int(instruction&0x1ff), int(instruction>>9)&0x1ff
	wideOperand := int(instruction & 0x3ffff)
	switch opcode := int(instruction >> 26); opcode {
	case lua.OP_NOP:
		r.executeArithmetic(current)
	case lua.OP_LOADNIL:
		return max(b-a, 0) / valuesPerStep
	case lua.OP_GETGLOBAL:
		return 1
	case lua.OP_SETGLOBAL:
		r.fail("assignment to global variable %.64q; declare it with 'local'",
			current.getPrototype().Constants[wideOperand].String())
	case lua.OP_GETTABLE, lua.OP_GETTABLEKS, lua.OP_SELF:
		return 1 + getStringLength(r.getOperand(current, c))/copiedBytesPerStep
	case lua.OP_SETTABLE, lua.OP_SETTABLEKS:
		if table, ok := r.getOperand(current, a).(*lua.LTable); ok {
			r.prepareAssignment(table, r.getOperand(current, b))
		}
	case lua.OP_NEWTABLE:
		return tableSteps + b/valuesPerStep + 2*c
	case lua.OP_SETLIST:
		return firstArraySteps + 2*r.countValues(a, b)
	case lua.OP_LEN:
		if table, ok := r.getOperand(current, b).(*lua.LTable); ok {
			r.getLength(table)
		}
	case lua.OP_CONCAT:
		steps := 2 * elementSteps
		for index := b; index <= c; index++ {
			switch operand := r.getOperand(current, index).(type) {
			case lua.LString:
				steps += 1 + len(operand)/copiedBytesPerStep
			case lua.LNumber:
				r.state.Replace(index+1, lua.LString(r.formatNumber(operand)))
			}
		}
		return steps
	case lua.OP_FORPREP:
		for index := a; index < a+3; index++ {
			if text, ok := r.getOperand(current, index).(lua.LString); ok {
				if number, ok := r.convertToNumber(text); ok {
					r.state.Replace(index+1, lua.LNumber(number))
				}
			}
		}
	case lua.OP_EQ:
		return min(getStringLength(r.getOperand(current, b)), getStringLength(r.getOperand(current, c))) /
			copiedBytesPerStep
	case lua.OP_LT, lua.OP_LE:
		return getStringLength(r.getOperand(current, b)) / scannedBytesPerStep
	case lua.OP_CALL, lua.OP_TAILCALL, lua.OP_TFORLOOP:
		callee := r.getOperand(current, a)
		if opcode == lua.OP_TAILCALL {
			r.checkTailCall(current, callee, r.countValues(a, b))
		}
		return getCallSteps(callee) + (r.countVariableValues(a, b)+c+r.upvalueCount)/valuesPerStep
	case lua.OP_RETURN:
		return 1 + (r.countVariableValues(a, b)+r.upvalueCount)/valuesPerStep
	case lua.OP_CLOSE:
		return r.upvalueCount / valuesPerStep
	case lua.OP_CLOSURE:
		count := int(current.getPrototype().FunctionPrototypes[wideOperand].NumUpvalues)
		// Each open upvalue is a different stack value.
		r.upvalueCount = max(r.upvalueCount, min(r.upvalueCount+count, current.getStackSize()))
		return tableSteps + count*(elementSteps+r.upvalueCount/valuesPerStep)
	case lua.OP_VARARG:
		return max(current.getArgumentCount(), b) / valuesPerStep
	}
	return 0
}

// checkTailCall ends the call unless the stack has room for the frame of callee above current. The interpreter panics
// when it reports an overflow in a tail call. valueCount includes callee and its arguments.
func (r *Runtime) checkTailCall(current frame, callee lua.LValue, valueCount int) {
	if function, ok := callee.(*lua.LFunction); ok && !function.IsG &&
		current.getStackSize()+valueCount+int(function.Proto.NumParameters)+int(function.Proto.NumUsedRegisters) > maxStackValues {
		r.fail("registry overflow: the stack has room for %d values", maxStackValues)
	}
}

// executeArithmetic executes the instruction after a NOP. The interpreter has another remainder and another power than
// Lua, another conversion of strings, and no negative zero.
func (r *Runtime) executeArithmetic(current frame) {
	next := current.takeNextInstruction()
	opcode, left := next.getOpcode(), r.getOperand(current, next.getB())
	right := left
	if opcode != lua.OP_UNM {
		right = r.getOperand(current, next.getC())
	}
	x, isLeftValid := r.convertToNumber(left)
	y, isRightValid := r.convertToNumber(right)
	if !isLeftValid || !isRightValid {
		r.fail("cannot perform %s operation between %s and %s: an operand is not a number",
			arithmeticNames[opcode-lua.OP_ADD], left.Type(), right.Type())
	}
	if opcode == lua.OP_POW {
		r.charge(getPowerSteps(x, y))
	}
	index := next.getA() + 1
	if r.state.GetTop() < index {
		r.state.SetTop(index)
	}
	r.state.Replace(index, lua.LNumber(computeArithmetic(opcode, x, y)))
}

// arithmeticNames has the opcodes from OP_ADD to OP_UNM.
var arithmeticNames = [...]string{"add", "sub", "mul", "div", "mod", "pow", "unm"}

func getPowerSteps(x, y float64) int {
	if y == 2 || isSmallPower(x, y) {
		return 2
	}
	return powerSteps
}

// getOperand returns the register or the constant that an operand of an instruction names.
func (r *Runtime) getOperand(current frame, operand int) lua.LValue {
	if operand&constantFlag != 0 {
		return current.getPrototype().Constants[operand&^constantFlag]
	}
	return r.state.Get(operand + 1)
}

// countValues returns count, or if that is zero, the number of stack values from the register first.
func (r *Runtime) countValues(first, count int) int {
	if count == 0 {
		return max(r.state.GetTop()-first, 0)
	}
	return count
}

// countVariableValues is countValues, but 0 for a fixed count, whose values were each paid for by an instruction.
func (r *Runtime) countVariableValues(first, count int) int {
	return r.countValues(first, count) - count
}

func getCallSteps(callee lua.LValue) int {
	if function, ok := callee.(*lua.LFunction); ok && !function.IsG {
		// The last register is a spare one.
		steps := functionSteps + int(function.Proto.NumUsedRegisters-1)/valuesPerStep
		if function.Proto.IsVarArg&lua.VarArgNeedsArg != 0 {
			steps += tableSteps + firstArraySteps + firstHashSteps
		}
		return steps
	}
	return functionSteps
}

// getRemainderSteps returns the cost of math.Mod, which iterates once per bit of the quotient.
func getRemainderSteps(dividend, divisor float64) int {
	_, xExponent := math.Frexp(dividend)
	_, yExponent := math.Frexp(divisor)
	return 2 + max(xExponent-yExponent, 0)
}

func getStringLength(value lua.LValue) int {
	text, _ := value.(lua.LString)
	return len(text)
}

// getLength returns #table. The interpreter finds it by skipping the trailing nil elements, which this removes.
func (r *Runtime) getLength(table *lua.LTable) int {
	array := getArray(table)
	for len(*array) > 0 && (*array)[len(*array)-1] == lua.LNil {
		*array = (*array)[:len(*array)-1]
	}
	return len(*array)
}

// checkWritable ends the call if table is a library.
func (r *Runtime) checkWritable(table *lua.LTable) {
	if table.Metatable == r.readOnlyMarker {
		r.fail("library tables are read-only")
	}
	if table == r.keysTable || table == r.argumentsTable {
		r.keysTable, r.argumentsTable = nil, nil
	}
}

// getArrayIndex returns key as an index in the array part of a table, or 0.
func getArrayIndex(key lua.LValue) int {
	if number, ok := key.(lua.LNumber); ok && number >= 1 && number < lua.LNumber(lua.MaxArrayIndex) &&
		number == lua.LNumber(int(number)) {
		return int(number)
	}
	return 0
}

// prepareAssignment charges for table[key] = value. An index beyond the array part fills the gap with nil elements.
func (r *Runtime) prepareAssignment(table *lua.LTable, key lua.LValue) {
	r.checkWritable(table)
	steps := 2
	if index := getArrayIndex(key); index > 0 {
		array := *getArray(table)
		if array == nil {
			steps += firstArraySteps
		}
		r.charge(steps + max(index-len(array), 0)*elementSteps)
		return
	}
	r.charge(4*steps + 5*getStringLength(key)/copiedBytesPerStep)
	if getHashKeys(table) == nil {
		r.charge(firstHashSteps)
	} else if _, isFound := findHashKey(table, key); !isFound {
		r.charge(hashEntrySteps)
	}
}

// setElement is table[key] = value with its cost.
func (r *Runtime) setElement(table *lua.LTable, key, value lua.LValue) {
	r.prepareAssignment(table, key)
	table.RawSet(key, value)
}

// newArray returns a table with elements.
func (r *Runtime) newArray(elements []lua.LValue) *lua.LTable {
	r.charge(tableSteps + len(elements)*elementSteps)
	table := r.state.CreateTable(0, 0)
	*getArray(table) = elements
	return table
}
