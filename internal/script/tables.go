package script

import (
	"slices"
	"sort"

	lua "github.com/yuin/gopher-lua"
)

func (r *Runtime) listTableFunctions() map[string]lua.LGFunction {
	return map[string]lua.LGFunction{
		"concat": r.concatenateTable, "insert": r.insertElement, "remove": r.removeElement, "sort": r.sortTable,
		"getn":   func(*lua.LState) int { return r.returnNumber(float64(r.getLength(r.checkTable(1)))) },
		"unpack": r.unpackTable,
	}
}

// findNext returns the first entry of table at or after position, and the position after it. Positions count the array
// part and then getHashKeys. The key is nil if there is no such entry.
func (r *Runtime) findNext(table *lua.LTable, position int) (key, value lua.LValue, nextPosition int) {
	array, hashKeys := *getArray(table), getHashKeys(table)
	for ; position < len(array); position++ {
		if r.charge(1); array[position] != lua.LNil {
			return lua.LNumber(position + 1), array[position], position + 1
		}
	}
	for ; position < len(array)+len(hashKeys); position++ {
		key := hashKeys[position-len(array)]
		r.charge(3 + getStringLength(key)/copiedBytesPerStep)
		if value := table.RawGet(key); value != lua.LNil {
			return key, value, position + 1
		}
	}
	return lua.LNil, lua.LNil, position
}

// advancePairs is next.
func (r *Runtime) advancePairs(state *lua.LState) int {
	table, key := r.checkTable(1), state.Get(2)
	position := getArrayIndex(key)
	if arrayLength := len(*getArray(table)); position > 0 || key == lua.LNil {
		position = min(position, arrayLength)
	} else {
		r.charge(4 + getStringLength(key)/copiedBytesPerStep)
		index, isFound := findHashKey(table, key)
		if !isFound {
			r.fail("key for next is not in the table")
		}
		position = arrayLength + index + 1
	}
	key, value, _ := r.findNext(table, position)
	if key == lua.LNil {
		return r.returnValue(key)
	}
	return r.returnValue(key) + r.returnValue(value)
}

func (r *Runtime) unpackTable(state *lua.LState) int {
	table := r.checkTable(1)
	first, last := r.checkOptionalIndex(2, 1), r.checkOptionalIndex(3, r.getLength(table))
	count := max(last-first+1, 0)
	r.checkReturnCount(count)
	r.charge(count)
	for index := range count {
		state.Push(table.RawGet(lua.LNumber(first + index)))
	}
	return count
}

func (r *Runtime) concatenateTable(state *lua.LState) int {
	table, separator := r.checkTable(1), ""
	if state.Get(2) != lua.LNil {
		separator = r.checkString(2)
	}
	first, last := r.checkOptionalIndex(3, 1), r.checkOptionalIndex(4, r.getLength(table))
	r.buffer = r.buffer[:0]
	for index := first; index <= last; index++ {
		text, ok := r.convertToString(table.RawGet(lua.LNumber(index)))
		if !ok {
			r.fail("element %d for table.concat is not a string or a number", index)
		}
		if index > first {
			r.buffer = r.appendString(r.buffer, separator)
		}
		r.buffer = r.appendString(r.buffer, text)
	}
	return r.returnString(string(r.buffer))
}

// appendString also charges for the copies of text when buffer grows.
func (r *Runtime) appendString(buffer []byte, text string) []byte {
	r.charge(2 + 4*len(text)/copiedBytesPerStep)
	return append(buffer, text...)
}

func (r *Runtime) insertElement(state *lua.LState) int {
	table := r.checkTable(1)
	length := r.getLength(table)
	index := length + 1
	if state.GetTop() == 3 {
		index = r.checkOptionalIndex(2, r.checkInteger(2))
	} else if state.GetTop() != 2 {
		r.fail("table.insert has %d arguments, expected 2 or 3", state.GetTop())
	}
	if index < 1 || index > length+1 {
		for target := length + 1; target > index; target-- {
			r.setElement(table, lua.LNumber(target), table.RawGet(lua.LNumber(target-1)))
		}
		r.setElement(table, lua.LNumber(index), state.Get(-1))
		return 0
	}
	r.prepareAssignment(table, lua.LNumber(length+1))
	r.charge((length + 1 - index) / valuesPerStep)
	array := getArray(table)
	*array = slices.Insert(*array, index-1, state.Get(-1))
	return 0
}

func (r *Runtime) removeElement(*lua.LState) int {
	table := r.checkTable(1)
	r.checkWritable(table)
	length := r.getLength(table)
	index := r.checkOptionalInteger(2, length)
	if index < 1 || index > length {
		return 0
	}
	r.charge((length - index) / valuesPerStep)
	array := getArray(table)
	element := (*array)[index-1]
	*array = slices.Delete(*array, index-1, index)
	return r.returnValue(element)
}

// sortTable needs only linear work for a table that is nearly in order, unlike the quicksort of Lua.
func (r *Runtime) sortTable(state *lua.LState) int {
	table, comparator := r.checkTable(1), state.Get(2)
	if comparator != lua.LNil && comparator.Type() != lua.LTFunction {
		r.failArgument(2, "function")
	}
	r.checkWritable(table)
	r.charge(r.getLength(table))
	// The comparator may modify the table.
	elements := slices.Clone(*getArray(table))
	sort.Slice(elements, func(i, j int) bool {
		if comparator == lua.LNil {
			r.charge(3 + getStringLength(elements[i])/scannedBytesPerStep)
			return state.LessThan(elements[i], elements[j])
		}
		r.charge(functionSteps + getCallSteps(comparator))
		state.Push(comparator)
		state.Push(elements[i])
		state.Push(elements[j])
		state.Call(2, 1)
		isLess := lua.LVAsBool(state.Get(-1))
		state.Pop(1)
		return isLess
	})
	*getArray(table) = elements
	return 0
}
