package consumer

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// The state of a consumer is ordinary keys, so backups, standbys and both backends have it:
//
//	KeyPrefix NAME /                  its definition, and the positions of the partitions without a member
//	KeyPrefix NAME / MEMBER / PREFIX  the lease of a member, and the positions of its partitions
//
// Each value is a record in JSON, and each partition is in exactly one. A record is written only on the condition
// that its version is unchanged. That is the fence: no safety property depends on a lease.

// KeyPrefix starts the keys that have the state of consumers.
const KeyPrefix = "\xffconsumer/"

const partitionCount = txn.MaxConsumerMembers

// partitionSet has one bit for each partition.
type partitionSet uint64

const allPartitions partitionSet = math.MaxUint64

func (s partitionSet) hasPartition(partition int) bool { return s>>partition&1 != 0 }

func (s partitionSet) countPartitions() int { return bits.OnesCount64(uint64(s)) }

func (s partitionSet) listPartitions() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
		}
	}
}

// selectFirst returns the count lowest partitions of s, or all.
func (s partitionSet) selectFirst(count int) partitionSet {
	rest := s
	for range count {
		rest &= rest - 1
	}
	return s &^ rest
}

// position says that the changes of a partition through Version are committed. Time is a cluster time at which Version
// was about current.
type position struct {
	Version uint64 `json:"version"`
	Time    int64  `json:"time"`
}

// positionTable has the position of each partition.
type positionTable [partitionCount]position

// findMinimum returns the lowest position among partitions. Without any, that follows every version.
func (t *positionTable) findMinimum(partitions partitionSet) position {
	minimum := position{Version: math.MaxUint64}
	for partition := range partitions.listPartitions() {
		if t[partition].Version < minimum.Version {
			minimum = t[partition]
		}
	}
	return minimum
}

// advancePartitions raises the positions of partitions to next. A zero next.Time is unknown.
func (t *positionTable) advancePartitions(partitions partitionSet, next position) {
	for partition := range partitions.listPartitions() {
		if current := &t[partition]; current.Version <= next.Version {
			if current.Version = next.Version; next.Time != 0 {
				current.Time = next.Time
			}
		}
	}
}

type positionGroup struct {
	position
	Partitions partitionSet `json:"partitions"`
}

type record struct {
	// Prefix and PreviousValues are set in a definition.
	Prefix         []byte `json:"prefix,omitempty"`
	PreviousValues bool   `json:"previous_values,omitempty"`
	// RenewTime and ExpireTime bound the lease of a member. IsIdle says that it had no changes left at RenewTime.
	RenewTime  int64 `json:"renew_time,omitempty"`
	ExpireTime int64 `json:"expire_time,omitempty"`
	IsIdle     bool  `json:"is_idle,omitempty"`
	// Positions is valid only during encoding and decoding.
	Positions []positionGroup `json:"positions"`

	key []byte
	// version is that of key, which is 0 for a new record.
	version    uint64
	member     string
	partitions partitionSet
}

// newCheckpoint returns the write of r with positions.
func (r record) newCheckpoint(positions *positionTable) txn.Checkpoint {
	r.Positions = nil
	for partition := range r.partitions.listPartitions() {
		index := slices.IndexFunc(r.Positions, func(group positionGroup) bool { return group.position == positions[partition] })
		if index < 0 {
			index, r.Positions = len(r.Positions), append(r.Positions, positionGroup{position: positions[partition]})
		}
		r.Positions[index].Partitions |= 1 << partition
	}
	// No field has a type that can fail.
	value, _ := json.Marshal(r)
	return txn.Checkpoint{Key: r.key, Value: value, Version: r.version}
}

// state is one consumer in one snapshot.
type state struct {
	name       string
	definition *record
	// members are in key order.
	members   []*record
	positions positionTable
	// head is the snapshot.
	head position
	// err is set if a client has overwritten or deleted a part of the records.
	err error
}

func getDefinitionKey(name string) []byte { return []byte(KeyPrefix + name + "/") }

func (s *state) getMemberKey(member string) []byte {
	return slices.Concat(s.definition.key, []byte(member+"/"), s.definition.Prefix)
}

// GetConsumedPrefix returns the prefix whose position is stored at key, if that has the form of the key of a member.
// Whoever may read the prefix and write may commit a checkpoint there.
func GetConsumedPrefix(key []byte) (prefix []byte, isMemberKey bool) {
	rest, isStateKey := bytes.CutPrefix(key, []byte(KeyPrefix))
	if fields := bytes.SplitN(rest, []byte("/"), 3); isStateKey && len(fields) == 3 {
		return fields[2], true
	}
	return nil, false
}

// addRow decodes a row whose key continues with suffix after that of the definition. It ignores the rows that only a
// token for another prefix can have written.
func (s *state) addRow(row txn.Item, suffix []byte) {
	member, _, _ := bytes.Cut(suffix, []byte("/"))
	r := &record{key: row.Key, version: row.Version, member: string(member)}
	if len(suffix) == 0 {
		s.definition = r
	} else if bytes.Equal(row.Key, s.getMemberKey(r.member)) {
		s.members = append(s.members, r)
	} else {
		return
	}
	if err := json.Unmarshal(row.Value, r); err != nil {
		s.err = newDamageError(s.name, err.Error())
	}
	for _, group := range r.Positions {
		if group.Version >= row.Version {
			s.err = newDamageError(s.name, "its position is not a version of this cluster, as after an import")
		}
		r.partitions |= group.Partitions
		s.positions.advancePartitions(group.Partitions, group.position)
	}
}

func newDamageError(name, cause string) error {
	return txn.ErrMalformed.Withf("the stored state of consumer %q is invalid: %s; delete and create it", name, cause)
}

func (s *state) checkPartitions() error {
	partitions, count := s.definition.partitions, s.definition.partitions.countPartitions()
	for _, member := range s.members {
		partitions, count = partitions|member.partitions, count+member.partitions.countPartitions()
	}
	if s.err == nil && (partitions != allPartitions || count != partitionCount) {
		return newDamageError(s.name, "a partition has no position or several")
	}
	return s.err
}

// loadStates returns the consumer with name, if it exists, or all for an empty name, and the snapshot that it has read.
func loadStates(ctx context.Context, scan ScanFunction, name string) (states []*state, head position, err error) {
	keyRange := txn.PrefixRange([]byte(KeyPrefix))
	if name != "" {
		keyRange = txn.PrefixRange(getDefinitionKey(name))
	}
	request := txn.ScanRequest{Start: keyRange.Start, End: keyRange.End}
	for hasMore := true; hasMore; {
		page, err := scan(ctx, request)
		if err != nil {
			return nil, head, err
		}
		head = position{Version: page.ReadVersion, Time: page.TransactionID.Time()}
		for _, row := range page.Entries {
			rowName, suffix, hasName := bytes.Cut(row.Key[len(KeyPrefix):], []byte("/"))
			if hasName && len(suffix) == 0 && txn.ValidateConsumerName("name", string(rowName)) == nil {
				states = append(states, &state{name: string(rowName), head: head})
			}
			if last := len(states) - 1; hasName && last >= 0 && states[last].name == string(rowName) {
				states[last].addRow(row, suffix)
			}
		}
		request.Start, request.ReadVersion, request.HasReadVersion, hasMore = page.ContinueKey, page.ReadVersion, true, page.More
	}
	return states, head, nil
}
