package storetest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Row is a key with its value and version, in a form that prints readably in a test failure.
type Row struct {
	Key, Value string
	Version    uint64
}

// Model is the expected content of a snapshot, by key.
type Model map[string]Row

// apply runs the mutations of transaction and returns the results of its adds.
func (m Model) apply(transaction *txn.Transaction, version uint64) (addResults []txn.AddResult) {
	for index, mutation := range transaction.Mutations {
		key := string(mutation.Key)
		switch mutation.Kind {
		case txn.MutationPut:
			m[key] = Row{key, string(mutation.Value), version}
		case txn.MutationDelete:
			delete(m, key)
		case txn.MutationDeleteRange:
			maps.DeleteFunc(m, func(other string, _ Row) bool { return other >= key && other < string(mutation.End) })
		case txn.MutationAdd:
			current, _ := strconv.ParseInt(m[key].Value, 10, 64)
			m[key] = Row{key, fmt.Sprint(current + mutation.Delta), version}
			addResults = append(addResults, txn.AddResult{Index: index, Number: current + mutation.Delta})
		}
	}
	if key := string(transaction.IdempotencyKey); key != "" {
		m[key] = Row{key, transaction.ID.String(), version}
	}
	return addResults
}

// Scan returns the rows from start up to end, which is empty for no bound, in scan order.
func (m Model) Scan(start, end string, reverse bool) []Row {
	var rows []Row
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= start && (end == "" || key < end) {
			rows = append(rows, m[key])
		}
	}
	if reverse {
		slices.Reverse(rows)
	}
	return rows
}

// Get returns one row per key. An absent key has version 0.
func (m Model) Get(keys ...string) []Row {
	rows := make([]Row, len(keys))
	for index, key := range keys {
		rows[index] = Row{key, m[key].Value, m[key].Version}
	}
	return rows
}

// ConvertRows converts the rows of a scan or a backup.
func ConvertRows(rows []*pb.Row) (converted []Row) {
	for _, row := range rows {
		converted = append(converted, Row{string(row.Key), string(row.Value), row.Version})
	}
	return converted
}

// Put returns a put mutation.
func Put(key, value string) txn.Mutation {
	return txn.Mutation{Kind: txn.MutationPut, Key: []byte(key), Value: []byte(value)}
}

// Delete returns a delete mutation.
func Delete(key string) txn.Mutation {
	return txn.Mutation{Kind: txn.MutationDelete, Key: []byte(key)}
}

// DeleteRange returns a range delete mutation.
func DeleteRange(start, end string) txn.Mutation {
	return txn.Mutation{Kind: txn.MutationDeleteRange, Key: []byte(start), End: []byte(end)}
}

// Add returns an unbounded add mutation.
func Add(key string, delta int64) txn.Mutation {
	return txn.Mutation{Kind: txn.MutationAdd, Key: []byte(key), Delta: delta}
}
