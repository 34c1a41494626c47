package script

import (
	"fmt"
	"reflect"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// The interpreter has no hook that shows the next instruction or the size of a table, and its compiler alone can create a
// function, so this package uses these private fields.
// They are found by name and type. With a release of the library that lacks one, every script fails.

// errLayout is set if a field is missing.
var errLayout error

var (
	frameField     = findField(reflect.TypeFor[lua.LState](), "currentFrame", nil)
	functionField  = findFrameField("Fn", reflect.TypeFor[*lua.LFunction]())
	counterField   = findFrameField("Pc", reflect.TypeFor[int]())
	argumentsField = findFrameField("NArgs", reflect.TypeFor[int]())
	baseField      = findFrameField("LocalBase", reflect.TypeFor[int]())
	arrayField     = findField(reflect.TypeFor[lua.LTable](), "array", reflect.TypeFor[[]lua.LValue]())
	hashKeysField  = findField(reflect.TypeFor[lua.LTable](), "keys", reflect.TypeFor[[]lua.LValue]())
	keyIndexField  = findField(reflect.TypeFor[lua.LTable](), "k2i", reflect.TypeFor[map[lua.LValue]int]())
	registryField  = findField(reflect.TypeFor[lua.LState](), "reg", nil)
	stackField     = findField(registryField.Type.Elem(), "array", reflect.TypeFor[[]lua.LValue]())
	stringsField   = findField(reflect.TypeFor[lua.FunctionProto](), "stringConstants", reflect.TypeFor[[]string]())
)

// findField returns a field of owner that has the type expected, or any pointer type if that is nil.
func findField(owner reflect.Type, name string, expected reflect.Type) reflect.StructField {
	field, ok := owner.FieldByName(name)
	if !ok || (expected != nil && field.Type != expected) || (expected == nil && field.Type.Kind() != reflect.Pointer) {
		errLayout = fmt.Errorf("this program was built with an unsupported release of gopher-lua: "+
			"%s has no suitable field %s", owner, name)
		return reflect.StructField{Type: reflect.TypeFor[*struct{}]()}
	}
	return field
}

func findFrameField(name string, expected reflect.Type) reflect.StructField {
	return findField(frameField.Type.Elem(), name, expected)
}

func getField[T any](owner unsafe.Pointer, field *reflect.StructField) *T {
	return (*T)(unsafe.Add(owner, field.Offset))
}

// frame is the call frame of a running Lua function.
type frame struct{ pointer unsafe.Pointer }

func getFrame(state *lua.LState) frame {
	return frame{*getField[unsafe.Pointer](unsafe.Pointer(state), &frameField)}
}

func (f frame) getPrototype() *lua.FunctionProto {
	return (*getField[*lua.LFunction](f.pointer, &functionField)).Proto
}

// getInstruction returns the instruction that the interpreter has fetched and is about to execute.
func (f frame) getInstruction() uint32 {
	return f.getPrototype().Code[*getField[int](f.pointer, &counterField)-1]
}

// takeNextInstruction returns the instruction after getInstruction, which the interpreter then skips.
func (f frame) takeNextInstruction() instruction {
	*getField[int](f.pointer, &counterField)++
	return instruction(f.getInstruction())
}

func (f frame) getArgumentCount() int { return *getField[int](f.pointer, &argumentsField) }

// getStackSize returns the number of stack values of f and its callers.
func (f frame) getStackSize() int {
	return *getField[int](f.pointer, &baseField) + int(f.getPrototype().NumUsedRegisters)
}

// restoreStackLimit undoes the growth by which the interpreter makes room for an error on a full stack.
func restoreStackLimit(state *lua.LState) {
	stack := getField[[]lua.LValue](*getField[unsafe.Pointer](unsafe.Pointer(state), &registryField), &stackField)
	*stack = (*stack)[:maxStackValues:maxStackValues]
}

// setStringConstants gives prototype the text of each of its constants, from which the interpreter takes field names.
func setStringConstants(prototype *lua.FunctionProto, texts []string) {
	*getField[[]string](unsafe.Pointer(prototype), &stringsField) = texts
}

// getArray returns the elements of table with the indexes from 1, among which there may be nil values.
func getArray(table *lua.LTable) *[]lua.LValue {
	return getField[[]lua.LValue](unsafe.Pointer(table), &arrayField)
}

// getHashKeys returns the other keys that table has ever had, in the order of their first insertion.
func getHashKeys(table *lua.LTable) []lua.LValue {
	return *getField[[]lua.LValue](unsafe.Pointer(table), &hashKeysField)
}

// findHashKey returns the index of key in getHashKeys.
func findHashKey(table *lua.LTable, key lua.LValue) (index int, isFound bool) {
	index, isFound = (*getField[map[lua.LValue]int](unsafe.Pointer(table), &keyIndexField))[key]
	return index, isFound
}
