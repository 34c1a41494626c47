// Package script runs the Lua scripts of transactions. It does no I/O and reads no clock, and a call leaves nothing
// that another call can observe.
//
// All work is counted in steps before it is done. A step is about 10 ns or up to 64 bytes of memory, so one limit
// bounds both time and memory. See journal/scripts.md.
package script

import (
	"errors"
	"fmt"
	"strings"
	"unsafe"

	lua "github.com/yuin/gopher-lua"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxSteps is the limit of one call.
	MaxSteps = 100_000
	// maxCallDepth and maxStackValues bound the Lua stack.
	maxCallDepth   = 100
	maxStackValues = 16384
	// maxReturnedValues is the limit that Lua has for the arguments and the results of a library function together.
	maxReturnedValues = 8000
	maxErrorBytes     = 512
	chunkName         = "script"
)

// Value is the state of a declared key.
type Value struct {
	Data string
	// Version is 0 if the key is absent.
	Version uint64
	// ExpireTime is the deadline of the key, or 0.
	ExpireTime int64
}

// Call is the input of one execution.
type Call struct {
	Script *txn.Script
	// Values has the state of each of Script.Keys.
	Values []Value
	// Version and CommitTime are those that the transaction gets if it commits.
	Version    uint64
	CommitTime int64
	// ExpiryClock is the time from which a TTL counts.
	ExpiryClock int64
	// StepLimit is at most MaxSteps. Below that, it also limits the compilation.
	StepLimit int
	// CompilesInBackground makes a call whose compilation exceeds MaxSteps only start it, and end with
	// StatusInterrupted and its cost. The next call with MaxSteps and an uncached source waits for that compilation, so
	// the caller should first allow the time for those steps.
	CompilesInBackground bool
}

// Status says how a call ended.
type Status uint8

// Statuses of a Result.
const (
	StatusReturned Status = iota
	StatusRejected
	StatusFailed
	// StatusInterrupted means that the call needs more than its StepLimit, which was below MaxSteps, or that it has
	// started a compilation in the background.
	StatusInterrupted
)

// Result is the output of one execution. It is valid until the next one.
type Result struct {
	Status Status
	// Output is the result of the script, or for StatusFailed the error message.
	Output []byte
	// Writes has at most one put or delete per key. It is empty unless Status is StatusReturned.
	Writes []txn.Mutation
	// StepCount is the work that was done, including any compilation.
	StepCount int
	// NeedsCompilation says that the call was interrupted because its source is not compiled yet.
	NeedsCompilation bool
}

// Runtime runs one script at a time. The zero Runtime is ready to use. It is not safe for concurrent use.
type Runtime struct {
	state   *lua.LState
	globals *lua.LTable
	// readOnlyMarker and arrayMarker are the only metatables of tables. They mark libraries and decoded JSON arrays.
	readOnlyMarker, arrayMarker *lua.LTable
	// null is cjson.null.
	null *lua.LUserData
	// keysTable and argumentsTable are KEYS and ARGV.
	keysTable, argumentsTable *lua.LTable

	programs programCache

	call   Call
	result Result
	meter
	keyspace
	jsonDecoder
	redisTarget redisTarget
	// objectNumbers has the tables and functions that tostring was given in this call, numbered in that order.
	objectNumbers map[lua.LValue]int
	// buffer is scratch memory for a function that calls no Lua code.
	buffer []byte
}

// Run executes call.
func (r *Runtime) Run(call Call) *Result {
	r.call, r.result = call, Result{Output: r.result.Output[:0], Writes: r.result.Writes[:0]}
	if errLayout != nil {
		r.setFailure(errLayout.Error())
		return &r.result
	}
	if r.state == nil {
		r.openState()
	}
	compiled := r.loadProgram()
	if compiled == nil {
		r.result.Status, r.result.NeedsCompilation = StatusInterrupted, true
		return &r.result
	}
	if compiled.err != nil {
		r.setFailure(compiled.err.Error())
		return &r.result
	}
	compiled.function.Env = r.globals
	r.execute(&compiled.function)
	return &r.result
}

func (r *Runtime) execute(function *lua.LFunction) {
	r.meter = meter{remainingSteps: r.call.StepLimit}
	defer func() {
		// PCall can panic itself, while it builds the stack trace of an error.
		if cause := recover(); cause != nil {
			r.setFailure(fmt.Sprint("interpreter failed: ", cause))
			r.state = nil
		}
		r.result.StepCount += r.call.StepLimit - r.remainingSteps
		r.call, r.objectNumbers = Call{}, nil
	}()
	state := r.state
	state.Push(state.G.Registry.RawGetInt(1))
	state.Push(function)
	if failure, ok := errors.AsType[*lua.ApiError](state.PCall(1, 0, nil)); ok && failure != errHalted {
		r.setFailure(failure.Object.String())
		if failure.Type == lua.ApiErrorPanic {
			// A Go panic can leave the interpreter in any state.
			r.state = nil
		}
	}
	restoreStackLimit(state)
}

// runProgram is the outermost function of a call, so that the limits also cover its input and its output.
func (r *Runtime) runProgram(state *lua.LState) int {
	r.loadInput()
	state.Call(0, 1)
	r.setOutput(state.Get(-1))
	r.result.Writes = r.appendWrites(r.result.Writes)
	return 0
}

// loadInput sets KEYS, ARGV and the keyspace. The strings share one allocation.
func (r *Runtime) loadInput() {
	script := r.call.Script
	size := script.GetSize() - len(script.Source)
	r.charge(callSteps + (len(script.Keys)+len(script.Arguments))*elementSteps + size/copiedBytesPerStep)
	buffer := make([]byte, 0, size)
	fill := func(table *lua.LTable, elements [][]byte) {
		array := getArray(table)
		clear(*array)
		*array = (*array)[:0]
		for _, element := range elements {
			buffer = append(buffer, element...)
			*array = append(*array, lua.LString(viewString(buffer[len(buffer)-len(element):])))
		}
	}
	// The tables are reused unless the previous script has modified them.
	if r.keysTable == nil {
		r.keysTable, r.argumentsTable = r.state.CreateTable(1, 0), r.state.CreateTable(1, 0)
		r.globals.RawSetString("KEYS", r.keysTable)
		r.globals.RawSetString("ARGV", r.argumentsTable)
	}
	fill(r.keysTable, script.Keys)
	fill(r.argumentsTable, script.Arguments)
	r.loadKeys()
}

// viewString returns data as a string. data must not change while the string is in use.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// viewBytes returns text as bytes, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (r *Runtime) setOutput(value lua.LValue) {
	output := r.result.Output[:0]
	switch value := value.(type) {
	case *lua.LNilType:
	case lua.LString:
		r.checkResultSize(len(value))
		output = append(output, value...)
	default:
		output = r.appendJSON(output, value, 0)
	}
	r.checkResultSize(len(output))
	r.charge(len(output) / storedBytesPerStep)
	r.result.Output = output
}

func (r *Runtime) checkResultSize(size int) {
	if size > txn.MaxScriptResultBytes {
		r.fail("result has %d bytes, limit is %d", size, txn.MaxScriptResultBytes)
	}
}

func (r *Runtime) setFailure(message string) {
	message = strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "?")
	r.result.Status, r.result.Output = StatusFailed, append(r.result.Output[:0], message...)
	r.result.Writes = r.result.Writes[:0]
}

// errHalted has a stack trace so that the interpreter builds none.
var errHalted = &lua.ApiError{Object: lua.LNil, StackTrace: "-"}

func raiseHalted(*lua.LState) { panic(errHalted) }

// halt ends the call with status. Scripts have no pcall, so nothing can intercept it.
func (r *Runtime) halt(status Status) {
	r.result.Status, r.result.Writes, r.state.Panic = status, r.result.Writes[:0], raiseHalted
	// Unlike a plain panic, Error closes the open upvalues.
	r.state.Error(lua.LTrue, 0)
}

// fail ends the call with an error that names the current line.
func (r *Runtime) fail(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	for level := range maxCallDepth {
		if location := r.state.Where(level); strings.HasPrefix(location, chunkName) {
			message = location + " " + message
			break
		}
	}
	r.setFailure(message)
	r.halt(StatusFailed)
}
