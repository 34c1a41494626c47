package history

import (
	"maps"
	"math/big"
	"slices"
	"sort"
	"time"
)

// cell is the content of a key from version on.
type cell struct {
	version uint64
	value   string
	exists  bool
	// expireTime is the deadline or 0. ttl is set instead until the commit time is known.
	expireTime int64
	ttl        time.Duration
}

// model is a multi-version store to which transactions are applied one at a time.
type model struct {
	// keys is sorted and has every key that any transaction writes.
	keys  []string
	cells map[string][]cell
}

func newModel(transactions []*Transaction) *model {
	cells := make(map[string][]cell)
	for _, transaction := range transactions {
		if transaction.IdempotencyKey != "" {
			cells[transaction.IdempotencyKey] = nil
		}
		for _, mutation := range transaction.Mutations {
			cells[mutation.Key] = nil
		}
	}
	return &model{keys: slices.Sorted(maps.Keys(cells)), cells: cells}
}

func (m *model) getKeys(keyRange Range) []string {
	keys := m.keys[sort.SearchStrings(m.keys, keyRange.Start):]
	if keyRange.End != "" {
		keys = keys[:sort.SearchStrings(keys, keyRange.End)]
	}
	return keys
}

// splitCells returns the writes to key up to and including version, and those after it.
func (m *model) splitCells(key string, version uint64) (earlier, later []cell) {
	cells := m.cells[key]
	index := sort.Search(len(cells), func(index int) bool { return cells[index].version > version })
	return cells[:index], cells[index:]
}

func (m *model) getItem(key string, version uint64) Item {
	earlier, _ := m.splitCells(key, version)
	if len(earlier) == 0 || !earlier[len(earlier)-1].exists {
		return Item{Key: key}
	}
	last := earlier[len(earlier)-1]
	return Item{Key: key, Value: last.value, Version: last.version, Exists: true, ExpireTime: last.expireTime}
}

func (m *model) scanItems(keyRange Range, version uint64) (items []Item) {
	for _, key := range m.getKeys(keyRange) {
		if item := m.getItem(key, version); item.Exists {
			items = append(items, item)
		}
	}
	return items
}

// findOverwrite returns a key in the read set of transaction that was written after its read
// version and no later than version.
func (m *model) findOverwrite(transaction *Transaction, version uint64) (key string, writeVersion uint64, found bool) {
	if transaction.ReadVersion == nil {
		return "", 0, false
	}
	keys := slices.Clone(transaction.ReadKeys)
	for _, keyRange := range transaction.ReadRanges {
		keys = append(keys, m.getKeys(keyRange)...)
	}
	for _, key := range keys {
		if _, later := m.splitCells(key, *transaction.ReadVersion); len(later) > 0 && later[0].version <= version {
			return key, later[0].version, true
		}
	}
	return "", 0, false
}

// evaluation is the result of the conditions and mutations of one transaction.
type evaluation struct {
	failures   []Failure
	addResults []AddResult
	writes     map[string]cell
}

// evaluate runs transaction on the state at version and leaves m unchanged.
func (m *model) evaluate(transaction *Transaction, version uint64) evaluation {
	result := evaluation{writes: make(map[string]cell)}
	for index, condition := range transaction.Conditions {
		item := m.getItem(condition.Key, version)
		if reason := evaluateCondition(condition, item); reason != "" {
			result.failures = append(result.failures,
				Failure{Reason: reason, Index: index, Key: item.Key, Version: item.Version})
		}
	}
	getCurrent := func(key string) cell {
		if written, ok := result.writes[key]; ok {
			return written
		}
		item := m.getItem(key, version)
		return cell{value: item.Value, exists: item.Exists, expireTime: item.ExpireTime}
	}
	for index, mutation := range transaction.Mutations {
		switch mutation.Kind {
		case Put:
			result.writes[mutation.Key] = cell{value: mutation.Value, exists: true, ttl: mutation.TTL}
		case Delete:
			result.writes[mutation.Key] = cell{}
		case DeleteRange:
			for _, key := range m.getKeys(Range{mutation.Key, mutation.End}) {
				if getCurrent(key).exists {
					result.writes[key] = cell{}
				}
			}
		case Add:
			number, reason := evaluateAdd(mutation, getCurrent(mutation.Key))
			if reason != "" {
				result.failures = append(result.failures, Failure{
					Reason: reason, Index: index, Key: mutation.Key, Version: m.getItem(mutation.Key, version).Version,
					Number: number.Int64(),
				})
				continue
			}
			sum := getCurrent(mutation.Key)
			sum.value, sum.exists = number.String(), true
			result.writes[mutation.Key] = sum
			result.addResults = append(result.addResults, AddResult{Index: index, Number: number.Int64()})
		}
	}
	return result
}

func (m *model) applyWrites(writes map[string]cell, version uint64, expiryClock int64) {
	for key, written := range writes {
		written.version = version
		if written.ttl != 0 {
			written.expireTime = expiryClock + written.ttl.Microseconds()
		}
		m.cells[key] = append(m.cells[key], written)
	}
}

func evaluateCondition(condition Condition, item Item) FailureReason {
	switch {
	case condition.Kind == RequireVersion && item.Version != condition.Version:
		return VersionMismatch
	case condition.Kind == RequireAbsent && item.Exists:
		return KeyExists
	case (condition.Kind == RequireExists || condition.Kind == RequireValue) && !item.Exists:
		return KeyAbsent
	case condition.Kind == RequireValue && item.Value != condition.Value:
		return ValueMismatch
	}
	return ""
}

// evaluateAdd returns the new number, or the current number and the reason for the failure.
func evaluateAdd(mutation Mutation, current cell) (*big.Int, FailureReason) {
	number := new(big.Int)
	if current.exists {
		if _, ok := number.SetString(current.value, 10); !ok || !number.IsInt64() {
			return new(big.Int), NotInteger
		}
	}
	sum := new(big.Int).Add(number, big.NewInt(mutation.Delta))
	isBelowMin := mutation.Min != nil && sum.Cmp(big.NewInt(*mutation.Min)) < 0
	isAboveMax := mutation.Max != nil && sum.Cmp(big.NewInt(*mutation.Max)) > 0
	switch {
	case isBelowMin && mutation.Clamp:
		return big.NewInt(*mutation.Min), ""
	case isAboveMax && mutation.Clamp:
		return big.NewInt(*mutation.Max), ""
	case !sum.IsInt64():
		return number, Overflow
	case isBelowMin:
		return number, BelowMin
	case isAboveMax:
		return number, AboveMax
	}
	return sum, ""
}
