package script

import (
	"slices"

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

func (r *Runtime) sortTable(state *lua.LState) int {
	s := sorter{runtime: r, table: r.checkTable(1), comparator: state.Get(2)}
	if s.comparator != lua.LNil && s.comparator.Type() != lua.LTFunction {
		r.failArgument(2, "function")
	}
	r.checkWritable(s.table)
	s.sortRange(1, r.getLength(s.table))
	return 0
}

// sorter makes the comparisons that the quicksort of Lua 5.1 makes, so equal elements get the same order. The comparator
// may read and modify the table.
type sorter struct {
	runtime    *Runtime
	table      *lua.LTable
	comparator lua.LValue
}

func (s *sorter) isLess(x, y lua.LValue) bool {
	r, state := s.runtime, s.runtime.state
	if s.comparator == lua.LNil {
		r.charge(3 + getStringLength(x)/scannedBytesPerStep)
		return state.LessThan(x, y)
	}
	r.charge(functionSteps + getCallSteps(s.comparator))
	state.Push(s.comparator)
	state.Push(x)
	state.Push(y)
	state.Call(2, 1)
	isLess := lua.LVAsBool(state.Get(-1))
	state.Pop(1)
	return isLess
}

func (s *sorter) swapElements(i, j int) {
	// The comparator may have shortened the table.
	s.runtime.charge(max(max(i, j)-len(*getArray(s.table)), 0) * elementSteps)
	first, second := s.table.RawGetInt(i), s.table.RawGetInt(j)
	s.table.RawSetInt(i, second)
	s.table.RawSetInt(j, first)
}

// orderElements swaps the elements i and j if j is less than i, and reports whether it did.
func (s *sorter) orderElements(i, j int) bool {
	isLess := s.isLess(s.table.RawGetInt(j), s.table.RawGetInt(i))
	if isLess {
		s.swapElements(i, j)
	}
	return isLess
}

func (s *sorter) sortRange(first, last int) {
	for first < last {
		if s.orderElements(first, last); last-first == 1 {
			return
		}
		middle := (first + last) / 2
		if !s.orderElements(first, middle) {
			s.orderElements(middle, last)
		}
		if last-first == 2 {
			return
		}
		// The recursion takes the shorter part, which bounds its depth.
		if middle = s.partitionRange(first, middle, last); middle-first < last-middle {
			s.sortRange(first, middle-1)
			first = middle + 1
		} else {
			s.sortRange(middle+1, last)
			last = middle - 1
		}
	}
}

// partitionRange moves the element middle to its final index, which it returns. The elements first, middle and last are
// in order.
func (s *sorter) partitionRange(first, middle, last int) int {
	pivot := s.table.RawGetInt(middle)
	s.swapElements(middle, last-1)
	for low, high := first, last-1; ; s.swapElements(low, high) {
		for low++; s.isLess(s.table.RawGetInt(low), pivot); low++ {
			s.checkScanIndex(low, first, last)
		}
		for high--; s.isLess(pivot, s.table.RawGetInt(high)); high-- {
			s.checkScanIndex(high, first, last)
		}
		if high < low {
			s.swapElements(last-1, low)
			return low
		}
	}
}

func (s *sorter) checkScanIndex(index, first, last int) {
	if index < first || index > last {
		s.runtime.fail("invalid order function for table.sort")
	}
}
